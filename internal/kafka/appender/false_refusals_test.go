package appender

// Each of these batches is refused, since the gateway cannot tell it from one that must be.

import (
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// afterItsRecordIsTrimmed returns a gateway that has started since producer 1's record of time 20 was stored and trimmed.
func afterItsRecordIsTrimmed(t *testing.T) *Appender {
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}},
	}})
	wantTold(t, newAppender(t, cluster, 8, 8), sentOn(1, 0, 0, 20), 0)
	trimAll(t, cluster)
	return newAppender(t, cluster, 8, 8)
}

func TestRetryLearnsItsOffsetThoughItsRecordIsOutOfReach(t *testing.T) {
	known.Bug(t)
	wantStored(t, afterItsRecordIsTrimmed(t), sentOn(2, 0, 0, 20), 0, nil)
}

func TestBackdatedRecordIsStoredInANewEpochThoughEarlierOnesAreOutOfReach(t *testing.T) {
	known.Bug(t)
	wantStored(t, afterItsRecordIsTrimmed(t), paying("new", sentOn(2, 1, 0, 10)), 1, nil)
}

func TestGatewayThatMayNotReadRefusesNoNewRecordInANewEpoch(t *testing.T) {
	known.Bug(t)
	if got := refusalsOfAWriteOnlyGateway(t, false); got > 0 {
		t.Errorf("%d payments were refused", got)
	}
}

func TestAnotherProducersEqualOfAnAbandonedRecordIsStored(t *testing.T) {
	known.Bug(t)
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	abandon(t, a, batchOf(1, 0, 10))
	wantStored(t, a, batchOf(2, 0, 10), 1, nil)
}

// KafkaJS gives a failed send's sequences to its next records.
func TestPaymentThatFollowsAFailedOneUnderItsSequenceIsStored(t *testing.T) {
	known.Bug(t)
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	abandon(t, a, paying("1", batchOf(1, 0, 10)))
	wantStored(t, a, paying("2", batchOf(1, 0, 11)), 1, nil)
}

// For all that the cursor says, the producer has stored 16,777,216 records in the second lane.
func TestBackdatedRecordOfAReleasedGatewaysProducerIsStoredInANewLaneAndEpochThoughTheGatewayMayNotRead(t *testing.T) {
	known.Bug(t)
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 2, Writers: []string{"*"}, Readers: []string{"bank-1"}},
	}})
	sendAsReleased(t, cluster, 1, batchOf(7, 0, 10).Events)
	a, b := newAppender(t, cluster, 8, 8), movedToLaneOne(batchOf(7, 0, 9))
	wantStored(t, a, movedToLaneOne(batchOf(8, 0, 8)), 0, nil)
	b.Connection, b.ProducerEpoch = 1, 1
	wantStored(t, a, b, 1, nil)
}
