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

func TestANewPaymentThatEqualsTheLastFromBeforeASplitIsStored(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.dial("p").append(likeKafkaJS(inEpoch(0, 0, 0, keyIn(1, 2)+"fee 5")))
		r.propose(tallylog.SplitTopic(topic, 2))
		wantOffset(t, r.dial("p").insist(likeKafkaJS(dated(5, inEpoch(0, 1, 0, keyIn(1, 2)+"fee 5")))), 0)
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
