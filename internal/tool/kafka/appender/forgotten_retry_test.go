package appender

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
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

// KafkaJS dates a retry anew, which takes it past the horizon. It is then a producer's first batch like any other.
func TestRetryThatWasDatedAnewIsNotStoredAgainAfterItsNameWasReusedAndTheGatewayRestarted(t *testing.T) {
	known.Bug(t)
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 1, 1)
	first := a.NewProducer()
	wantStored(t, a, batchOf(first, 0, 10), 0, nil)
	wantStored(t, a, batchOf(a.NewProducer(), 0, 11), 1, nil)
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), newAppender(t, cluster, 1, 1), batchOf(first, 0, 12)) })
}
