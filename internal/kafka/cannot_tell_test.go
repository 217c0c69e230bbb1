package kafka_test

// In each of these, another client that must be answered otherwise sends the same requests.

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// The client had the first answer, and sends what it would if it had not.
func TestEqualOfAnAcknowledgedRecordIsStoredInANewEpochOnAnotherConnection(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		wantOffset(t, r.dial("p").append(inEpoch(0, 0, 0, "pay 10")), 0)
		wantOffset(t, r.dial("p").append(inEpoch(1, 0, 0, "pay 10")), 1)
	})
}

// The program commits from an answer that it had kept. One that has handled the second copy sends the same.
func TestCommitIsNotCreditedToAnEpochInWhichTheProgramHandledNothing(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{})
		c := r.join("c", group)
		c.one(0)
		must(r.cluster.TakeLane(t.Context(), group, 0))(t)
		eventually(t, "it is asked to rejoin", func() bool { return c.heartbeat() == kerr.RebalanceInProgress.Code })
		c.lanes = nil
		c.awaitLanes()
		c.one(0)
		c.commit(1)
		r.wantCommitted(0)
	})
}

func TestAReaderInAConsumersOwnProgramWithItsClientIDLetsItSkipNothing(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 2)...)
		c := r.join("same", group)
		r.dial("same").one(0)
		r.dial("same").one(1)
		c.commit(2)
		r.wantCommitted(0)
	})
}

func TestANewPaymentThatEqualsTheLastFromBeforeASplitIsStored(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.dial("p").append(likeKafkaJS(inEpoch(0, 0, 0, keyIn(1, 2)+"fee 5")))
		r.propose(tallylog.SplitTopic(topic, 2))
		wantOffset(t, r.dial("p").insist(likeKafkaJS(dated(5, inEpoch(0, 1, 0, keyIn(1, 2)+"fee 5")))), 0)
	})
}

func TestAGroupWithAnEndHoldsUpNoOtherGroupOfItsClientID(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := endedRig(t)
		r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: "live", Topic: topic, Members: []string{"*"}}, []uint64{3}))
		r.join("same", group)
		live := r.join("same", "live")
		records, _ := live.fetch(3, 1, fetchWait)
		live.only(3, records)
	})
}

// The first connection may be a reader's, and the second that of a consumer which leaps.
func TestAConsumerThatGoesBackOnANewConnectionHasNoCommitRefused(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 3)...)
		c, broken := r.join("c", group), r.dial("c")
		for offset := range int64(3) {
			broken.one(offset)
		}
		r.dial("c").one(1)
		wantCode(t, c.commit(2), nil)
	})
}

// The library asks just so as it starts.
func TestEndsThatASaramaProgramAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged(t *testing.T) {
	known.Bug(t)
	askEndsOfNewLanes(t, "sarama")
}

// An owner that stalls on purpose sends the same.
func TestAConsumerWhosePollOutlastsTheStallAgeHasNoRecordRepeated(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		c := r.join("slow", group)
		r.standBy()
		r.fill(0, make([]tallylog.Event, 500)...)
		records, _ := c.fetch(0, 1<<20, patience)
		time.Sleep(time.Duration(len(records)) * 200 * time.Millisecond)
		wantCode(t, c.commit(int64(len(records))), nil)
	})
}

func TestGatewayThatMayNotReadRefusesNoNewRecordInANewEpochAfterARestart(t *testing.T) {
	known.Bug(t)
	openEpochWithoutReading(t, (*rig).crash)
}

// In a private topic, an id that is not random has no notes.
func TestGatewayThatMayNotReadRefusesNoNewRecordInANewEpochOfAnIDThatIsNotRandom(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, writeOnly(1), quietly)
		wantOffset(t, r.dial("p").append(dated(10, inEpoch(0, 0, 0, "a", "b"))), 0)
		wantOffset(t, r.dial("p").append(dated(10, inEpoch(1, 0, 0, "new"))), 2)
	})
}

func TestFetchesCountOnAnyConnectionAndThroughAnEagerRebalance(t *testing.T) {
	known.Bug(t)
	fetchThroughAnEagerRebalance(t, func(_ *rig, c *classic) *wire { return c.wire })
}

// Its commitOffsets stops the consumer at any error that is not to be retried.
func TestKafkaJSGetsNoFatalRefusalAfterASlowHandlerOrManyRetries(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		w := newRig(t, tallytest.Config{Lanes: 2}, quietly).dial("c")
		for try, pause := range []time.Duration{0, 6 * time.Second, 3 * time.Minute} {
			time.Sleep(pause)
			if err := kerr.ErrorForCode(w.commitLikeKafkaJS(int32(try % 2))); !kerr.IsRetriable(err) {
				t.Errorf("after %v it got %v", pause, err)
			}
		}
	})
}

func TestEndsThatAClientWithNoNameAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged(t *testing.T) {
	known.Bug(t)
	askEndsOfNewLanes(t, "")
}

// The other group's fetches look like a leap of this one's.
func TestAGroupThatIsAheadCostsNoOtherGroupOfItsClientIDACommit(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 4)...)
		r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: "ahead", Topic: topic, Members: []string{"*"}}, []uint64{3}))
		behind := r.join("same", group)
		r.join("same", "ahead").one(3)
		for offset := range int64(4) {
			behind.one(offset)
		}
		wantCode(t, behind.commit(4), nil)
	})
}

func TestARejectionStopsNoOtherGroupOfItsClientID(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 2)...)
		r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: "other", Topic: topic, Members: []string{"*"}}, []uint64{0}))
		r.propose(tallylog.RejectEvent(group, tallylog.Position{}, "fraud"))
		r.join("same", group)
		eventually(t, "the group has passed it", func() bool { return r.group().Lanes[0].Committed == 1 })
		other := r.join("same", "other")
		records, code := other.fetch(0, 1, fetchWait)
		wantCode(t, code, nil)
		other.only(0, records)
	})
}
