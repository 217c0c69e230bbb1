package appender

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/tool/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

func TestRetryLearnsItsOffsetAfterItsNameWasReusedAndTheGatewayRestarted(t *testing.T) {
	known.Bug(t)
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 1, 1)
	first := a.NewProducer()
	wantStored(t, a, batchOf(first, 0, 10), 0, nil)
	wantStored(t, a, batchOf(a.NewProducer(), 0, 11), 1, nil)
	wantStored(t, newAppender(t, cluster, 1, 1), batchOf(first, 0, 10), 0, nil)
}

// KafkaJS dates a retry anew, so that its date is past the horizon's.
func TestRetryThatWasDatedAnewIsNotStoredAgainAfterItsNameWasReusedAndTheGatewayRestarted(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 1, 1)
	first := a.NewProducer()
	wantStored(t, a, batchOf(first, 0, 10), 0, nil)
	wantStored(t, a, batchOf(a.NewProducer(), 0, 11), 1, nil)
	a = newAppender(t, cluster, 1, 1)
	wantStored(t, a, redated(batchOf(first, 0, 12)), -1, errForgotten)
	wantStored(t, a, redated(batchOf(a.NewProducer(), 0, 12)), 2, nil)
}

func redated(b records.Batch) records.Batch {
	b.Redated = true
	return b
}

// Its request is the very one of a retry that was dated anew.
func TestOldProducerThatMayDateAnewIsServedInANewLaneAfterItsNameWasReusedAndTheGatewayRestarted(t *testing.T) {
	known.Bug(t)
	a, producer := forgetStripeOfProducer(t, tallytest.New(t, tallytest.Config{}), 2)
	wantStored(t, a, redated(movedToLaneOne(batchOf(producer, 0, 20))), 0, nil)
}
