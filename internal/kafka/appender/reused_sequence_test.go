package appender

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

// When a send fails, KafkaJS gives its sequences to the next records, even if some of it was stored.
func TestOtherPaymentUnderAStoredSequenceIsNeverAcknowledged(t *testing.T) {
	t.Parallel()
	payment := func(id string) records.Batch {
		b := batchOf(1, 0, 10)
		b.Events[0].Headers = []tallylog.Header{{Name: "id", Value: []byte(id)}}
		return b
	}
	for readers, want := range map[string]error{"*": kerr.OutOfOrderSequenceNumber, "bank-1": kerr.UnknownServerError} {
		t.Run("read by "+readers, func(t *testing.T) {
			t.Parallel()
			cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
				{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{readers}},
			}})
			a := newAppender(t, cluster, 1, 1)
			wantStored(t, a, payment("1"), 0, nil)
			wantStored(t, a, payment("1"), 0, nil)
			wantStored(t, a, payment("2"), -1, want)
			a = newAppender(t, cluster, 1, 1)
			wantStored(t, a, payment("2"), -1, want)
			if readers == "*" {
				wantStored(t, a, payment("1"), 0, nil)
			}
		})
	}
}

func TestDigestTellsWhereEachFieldStands(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	if likenessOf([]tallylog.Event{{Value: a}, {Key: b}}) == likenessOf([]tallylog.Event{{Value: b}, {Key: a}}) {
		t.Error("a value and the next record's key can change places")
	}
}

func TestRetryIsComparedWithTheLogDownToMissingAndEmptyFields(t *testing.T) {
	t.Parallel()
	for name, readers := range map[string][]string{"public": {"*"}, "private": {"bank-0", "bank-1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
				{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: readers},
			}})
			with := func(sequence int32, field []byte) records.Batch {
				b := batchOf(1, sequence, 10)
				b.Events[0].Key, b.Events[0].Value, b.Events[0].Headers = field, field, []tallylog.Header{{Name: "h", Value: field}}
				return b
			}
			for range 2 {
				a := newAppender(t, cluster, 1, 1)
				wantStored(t, a, with(0, nil), 0, nil)
				wantStored(t, a, with(1, []byte{}), 1, nil)
				wantStored(t, a, with(0, []byte{}), -1, errOtherRecords)
			}
		})
	}
}
