package appender

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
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

func TestOldProducerThatMayDateAnewIsServedInANewLaneAfterItsNameWasReusedAndTheGatewayRestarted(t *testing.T) {
	t.Parallel()
	a, producer := forgetStripeOfProducer(t, tallytest.New(t, tallytest.Config{}), 2)
	wantStored(t, a, redated(movedToLaneOne(batchOf(producer, 0, 20))), 0, nil)
}

func TestOldProducerThatMayDateAnewIsRefusedOnlyWhatTheLaneMayHold(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}},
	}})
	a := newAppender(t, cluster, 1, 1)
	wantStored(t, a, paying("trimmed", batchOf(4, 0, 9)), 0, nil)
	trimAll(t, cluster)
	wantStored(t, a, paying("lost", batchOf(1, 0, 10)), 1, nil)
	wantStored(t, a, paying("later", batchOf(5, 0, 11)), 2, nil)

	a = newAppender(t, cluster, 8, 8)
	retry := redated(paying("lost", batchOf(1, 0, 20)))
	wantStored(t, a, retry, -1, errForgotten)
	retry.ProducerEpoch++
	wantStored(t, a, retry, -1, errForgotten)
	wantStored(t, a, redated(paying("new", batchOf(2, 0, 20))), 3, nil)
	// Its equal is dated past the horizon, so its producer is not forgotten.
	wantStored(t, a, redated(paying("new", batchOf(3, 0, 20))), 4, nil)
}

func TestOldProducerThatMayDateAnewIsServedInALaneOutOfReachOnceItHasGoneOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		reader string
		others int
		want   error
	}{"write-only": {"bank-1", 1, errForgottenUnread}, "long": {"*", maxSearchedPastWindow, errForgotten}} {
		t.Run(name, func(t *testing.T) {
			cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
				{Name: tallytest.Topic, Lanes: stripeLanes + 1, Writers: []string{"*"}, Readers: []string{c.reader}},
			}})
			far := func(value string, b records.Batch) records.Batch {
				b.Events[0].Lane = new(stripeLanes)
				return redated(paying(value, b))
			}
			a, others := newAppender(t, cluster, 2, 8), far("other", batchOf(-1, 0, 10))
			wantStored(t, a, far("lost", batchOf(2, 0, 10)), 0, nil)
			others.Events = slices.Repeat(others.Events, c.others)
			wantStored(t, a, others, 1, nil)
			wantStored(t, a, batchOf(1, 0, 11), 0, nil)
			wantStored(t, a, batchOf(3, 0, 12), 1, nil) // it takes producer 2's name

			a = newAppender(t, cluster, 8, 8)
			wantStored(t, a, far("lost", batchOf(2, 0, 20)), -1, c.want)
			wantStored(t, a, far("new", batchOf(1, 0, 20)), int64(1+c.others), nil)
		})
	}
}

// Its request is the very one of a retry that was dated anew.
func TestQuietProducerThatMayDateAnewIsServedByAGatewayThatMayNotReadAfterNamesWereReused(t *testing.T) {
	known.Bug(t)
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}},
	}})
	a := newAppender(t, cluster, 1, 1)
	wantStored(t, a, batchOf(2, 0, 10), 0, nil)
	wantStored(t, a, batchOf(3, 0, 11), 1, nil)
	wantStored(t, newAppender(t, cluster, 1, 1), redated(paying("new", batchOf(1, 0, 20))), 2, nil)
}

// overtakenRetry stores a record whose answer is lost and whose producer is forgotten. KafkaJS takes its sequence
// back, gives that to a new record, and retries it under the next.
func overtakenRetry(t *testing.T, date int64) {
	cluster := oneLane(t, "*")
	a := newAppender(t, cluster, 1, 1)
	wantStored(t, a, redated(paying("lost", batchOf(1, 0, 10))), 0, nil)
	wantStored(t, a, paying("later", batchOf(5, 0, 11)), 1, nil)

	a = newAppender(t, cluster, 8, 8)
	wantStored(t, a, redated(paying("new", batchOf(1, 0, 20))), 2, nil)
	wantStored(t, a, redated(paying("lost", batchOf(1, 1, date))), -1, errForgotten)
	for range 2 {
		wantStored(t, a, redated(paying("back-dated", batchOf(1, 1, 10))), 3, nil)
	}
}

func TestRetryThatANewRecordOvertookIsNotStoredAgainAfterItsNameWasReused(t *testing.T) {
	t.Parallel()
	overtakenRetry(t, 10)
}

func TestRetryThatANewRecordOvertookIsNotStoredAgainThoughItWasDatedAnew(t *testing.T) {
	known.Bug(t)
	overtakenRetry(t, 21)
}

// The record that overtook it is no sign that its producer has gone on.
func TestRetryThatANewRecordOvertookIsNotStoredAgainInABusyLane(t *testing.T) {
	t.Parallel()
	cluster := oneLane(t, "*")
	a, others := newAppender(t, cluster, 1, 1), paying("other", batchOf(-1, 0, 10))
	wantStored(t, a, redated(paying("lost", batchOf(1, 0, 10))), 0, nil)
	wantStored(t, a, paying("later", batchOf(5, 0, 11)), 1, nil)
	others.Events = slices.Repeat(others.Events, maxSearchedPastWindow)
	wantStored(t, a, others, 2, nil)

	a = newAppender(t, cluster, 8, 8)
	wantStored(t, a, redated(paying("new", batchOf(1, 0, 20))), 2+maxSearchedPastWindow, nil)
	wantStored(t, a, redated(paying("lost", batchOf(1, 1, 10))), -1, errForgotten)
}
