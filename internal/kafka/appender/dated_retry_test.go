package appender

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func datedBatch(producer int64, dates ...time.Time) records.Batch {
	b := batchOf(producer, 0, 0)
	e := b.Events[0]
	b.Events = nil
	for _, e.Timestamp = range dates {
		e.Timestamp = e.Timestamp.Truncate(time.Millisecond)
		b.Events = append(b.Events, e)
	}
	return b
}

func TestOtherDatesNeverPassForARetry(t *testing.T) {
	t.Parallel()
	type dates = []time.Time
	now := time.Now()
	later, february, march, due := now.Add(time.Second), now.AddDate(0, -2, 0), now.AddDate(0, -1, 0), now.AddDate(0, 1, 0)
	cluster := tallytest.New(t, tallytest.Config{})
	var end int64
	for name, c := range map[string]struct {
		stored, next dates
		retry        bool
	}{
		"both past":         {dates{february}, dates{march}, false},
		"past, then now":    {dates{february}, dates{now}, false},
		"now, then ahead":   {dates{now}, dates{due}, false},
		"one of two is off": {dates{now, february}, dates{later, march}, false},
		"dated anew":        {dates{now}, dates{later}, false},
		"partly dated anew": {dates{now, february}, dates{later, february}, false},
		"partly dated":      {dates{now, {}}, dates{now, {}}, true},
		"not dated":         {dates{{}}, dates{{}}, true},
	} {
		offset := end
		end += int64(len(c.stored))
		t.Run(name, func(t *testing.T) {
			first := newAppender(t, cluster, 8, 8)
			id := first.NewProducer()
			wantStored(t, first, datedBatch(id, c.stored...), offset, nil)
			for _, a := range []*Appender{first, newAppender(t, cluster, 8, 8)} {
				if c.retry {
					wantStored(t, a, datedBatch(id, c.next...), offset, nil)
				} else {
					wantStored(t, a, datedBatch(id, c.next...), -1, kerr.UnknownServerError)
				}
				wantStored(t, a, datedBatch(id, c.stored...), offset, nil)
			}
		})
	}
}

func TestGatewayThatMayNotReadKnowsARetryOnlyByItsOwnDate(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}},
	}}), 1, 1)
	now := time.Now()
	wantStored(t, a, datedBatch(1, now), 0, nil)
	wantStored(t, a, datedBatch(1, now), 0, nil)
	wantStored(t, a, datedBatch(1, now.Add(time.Second)), -1, kerr.UnknownServerError)
	wantStored(t, a, datedBatch(1, now.AddDate(0, 1, 0)), -1, kerr.UnknownServerError)
}

func TestHeaderIsNotTakenForTheNextRecord(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 1, 1)
	two, one := datedBatch(1, time.UnixMilli(10), time.UnixMilli(10)), batchOf(1, 0, 10)
	two.Events[1].Key, two.Events[1].Value = []byte("id"), []byte("7")
	one.Events[0].Headers = []tallylog.Header{{Name: "id", Value: []byte("7")}}
	wantStored(t, a, two, 0, nil)
	wantStored(t, a, one, -1, errOtherRecords)
}

// KafkaJS sends these same bytes for a retry, and for an equal payment after a send that failed but was stored.
func TestEqualPaymentOfThePresentUnderAStoredSequenceIsNotLost(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 1, 1)
	now := time.Now()
	wantStored(t, a, datedBatch(1, now), 0, nil)
	if offset, err := store(t.Context(), a, datedBatch(1, now.Add(time.Second))); err == nil && offset == 0 {
		t.Error("the second payment was acknowledged with the first one's offset")
	}
}

func TestPaymentThatWasRefusedForItsDateIsTakenFromANewProducer(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	wantTold(t, a, batchOf(1, 0, 10), 0)
	abandon(t, a, batchOf(1, 0, 11))
	wantTold(t, a, batchOf(2, 0, 11), 1)
}

// The program gave both payments one timestamp, so the second is what any client sends for a retry.
func TestPaymentThatEqualsAFailedOneEvenInItsTimestampIsNotLost(t *testing.T) {
	known.Bug(t)
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 1, 1)
	abandon(t, a, batchOf(1, 0, 10))
	if offset, err := store(t.Context(), a, batchOf(1, 0, 10)); err == nil && offset == 0 {
		t.Error("the second payment was acknowledged with the first one's offset")
	}
}
