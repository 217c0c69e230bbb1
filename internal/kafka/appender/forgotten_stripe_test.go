package appender

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

// forgetStripeOfProducer has a producer write to lane 0 up to a sequence, lose its name, and outlive the gateway.
func forgetStripeOfProducer(t *testing.T, cluster *tallytest.Cluster, next uint32) (a *Appender, producer int64) {
	a = newAppender(t, cluster, 1, 1)
	producer = a.NewProducer()
	wantStored(t, a, batchOf(producer, 0, 10), 0, nil)
	a.slots[0].session.cursor.next[0] = next - 1 // in place of sending so many records
	wantStored(t, a, batchOf(producer, int32(next-1), 10), 1, nil)
	wantStored(t, a, batchOf(a.NewProducer(), 0, 11), 2, nil)
	return newAppender(t, cluster, 1, 1), producer
}

func movedToLaneOne(b records.Batch) records.Batch {
	b.Events[0].Lane = new(1)
	return b
}

// A first batch in another lane makes a new cursor, whose zeros are then believed of the whole stripe.
func TestForgottenProducerIsNotBlamedForAGapOnceItHasUsedANewLane(t *testing.T) {
	t.Parallel()
	for name, newLaneFirst := range map[string]bool{"old lane first": false, "new lane first": true} {
		t.Run(name, func(t *testing.T) {
			a, producer := forgetStripeOfProducer(t, tallytest.New(t, tallytest.Config{}), 2)
			if newLaneFirst {
				wantStored(t, a, movedToLaneOne(batchOf(producer, 0, 20)), 0, nil)
			}
			// librdkafka starts a new epoch at UNKNOWN_PRODUCER_ID, and stops for good at this one.
			if _, err := store(t.Context(), a, batchOf(producer, 2, 21)); errors.Is(err, kerr.OutOfOrderSequenceNumber) {
				t.Errorf("the producer's next batch in its old lane got: %v", err)
			}
		})
	}
}

func TestForgottenProducersNewBatchIsNeverTakenForARetry(t *testing.T) {
	t.Parallel()
	const next = 13_000_000 // a quarter of all sequences lie just behind 0 in their low 24 bits
	cluster := tallytest.New(t, tallytest.Config{})
	a, producer := forgetStripeOfProducer(t, cluster, next)
	wantStored(t, a, movedToLaneOne(batchOf(producer, 0, 20)), 0, nil)
	a.Rest(producer) // its connection closes before the batch of the other lane is read

	fresh := batchOf(producer, next, 20)
	fresh.Events[0].Value = []byte("pay 9000")
	offset, err := store(t.Context(), a, fresh)
	if err != nil {
		return
	}
	for e, err := range cluster.Client(1).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}) {
		if err != nil {
			t.Fatal(err)
		} else if string(e.Value) == "pay 9000" {
			return
		}
	}
	t.Errorf("the batch was acknowledged, with offset %d, and is not stored", offset)
}
