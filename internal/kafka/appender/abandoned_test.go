package appender

import (
	"strconv"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

func paying(value string, b records.Batch) records.Batch {
	b.Events[0].Value = []byte(value)
	return b
}

// abandon sends a batch whose client gets no offset.
func abandon(t *testing.T, a *Appender, b records.Batch) {
	t.Helper()
	r, err := a.Append(t.Context(), b)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = r.Wait(t.Context())
	r.Untold()
}

// refusedUnderAStoredSequence returns an appender that has refused producer 1's payment "2", as happens to KafkaJS.
func refusedUnderAStoredSequence(t *testing.T) *Appender {
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	wantTold(t, a, paying("1", batchOf(1, 0, 10)), 0)
	abandon(t, a, paying("2", batchOf(1, 0, 10)))
	return a
}

func TestPaymentThatWasRefusedAndNeverStoredIsTakenFromANewProducer(t *testing.T) {
	t.Parallel()
	wantTold(t, refusedUnderAStoredSequence(t), paying("2", batchOf(2, 0, 10)), 1)
}

func TestPaymentThatWasRefusedAndThenStoredIsNotTakenFromANewProducer(t *testing.T) {
	t.Parallel()
	a := refusedUnderAStoredSequence(t)
	abandon(t, a, paying("2", batchOf(1, 1, 10)))
	wantStored(t, a, paying("2", batchOf(2, 0, 10)), -1, errUnsure)
}

// KafkaJS gives a failed send's sequences to the next, and the program then replaces its producer.
func TestOtherRecordsUnderItsSequenceDoNotLetANewProducerDoubleAnAbandonedBatch(t *testing.T) {
	t.Parallel()
	for _, reader := range []string{"*", "bank-1"} {
		t.Run("read by "+reader, func(t *testing.T) {
			t.Parallel()
			a := newAppender(t, tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
				{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{reader}},
			}}), 8, 8)
			abandon(t, a, paying("stored", batchOf(1, 0, 10)))
			for n := range maxUnanswered + 1 {
				if r, err := a.Append(t.Context(), paying(strconv.Itoa(n), batchOf(1, 0, 10))); err == nil {
					_, _ = r.Wait(t.Context())
					r.Untold()
				}
			}
			wantStored(t, a, paying("stored", batchOf(2, 0, 10)), -1, errUnsure)
			wantTold(t, a, paying("0", batchOf(3, 0, 10)), 1)
		})
	}
}

// The client gives up on its retry before the gateway has seen it hang up.
func TestRetryOnItsWayDoesNotLetANewProducerDoubleAnAbandonedBatch(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	abandon(t, a, batchOf(1, 0, 10))
	wantStored(t, a, batchOf(1, 0, 10), 0, nil)
	wantStored(t, a, batchOf(2, 0, 10), -1, errUnsure)
}
