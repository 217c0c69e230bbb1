package kafka_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	payments "github.com/tallyway/tallylog/internal/lab/payment"
	"github.com/tallyway/tallylog/internal/tool/operator"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAKafkaClientsValuesAreStoredPackedAndFetchedPlain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, random := newRig(t, tallytest.Config{Lanes: 1}), rand.New(rand.NewPCG(1, 1))
		r.propose(tallylog.AddDictionary(topic, payments.Samples(random, 200)))
		time.Sleep(2 * time.Second)
		values, client := payments.Samples(random, 1000), r.franz(kgo.ConsumeTopics(topic))
		for _, value := range values {
			client.Produce(t.Context(), kgo.SliceRecord(value), nil)
		}
		for next := 0; next < len(values); {
			client.PollFetches(t.Context()).EachRecord(func(e *kgo.Record) {
				if next++; !bytes.Equal(e.Value, values[next-1]) {
					t.Fatalf("offset %d has %q", e.Offset, e.Value)
				}
			})
		}
		kept, err := operator.Retention(t.Context(), r.cluster.Client(0), topic)
		if plain := len(bytes.Join(values, nil)); err != nil || int(kept.KeptBytes) > plain/4 {
			t.Errorf("%d bytes take %+v: %v", plain, kept, err)
		}
	})
}
