package apitest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/tool/operator"
	"github.com/tallyway/tallylog/tallytest"
)

func wantValues(t *testing.T, who string, records []tallylog.Record, values [][]byte) {
	t.Helper()
	if !slices.EqualFunc(records, values, func(r tallylog.Record, value []byte) bool { return bytes.Equal(r.Value, value) && r.Err == nil }) {
		t.Errorf("%s got %d records, which are not the %d values", who, len(records), len(values))
	}
}

func TestPackedValuesReachReadersWorkersAndProofsPlain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, values := madeup.Cluster(t, tallytest.Config{Lanes: 1}), SomePayments(1, 2010)
		p, err := cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		SendValues(t, p, values[:10])
		for i := range 2 {
			ApplyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, SomePayments(uint64(2+i), 200)))
			ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration += time.Hour }))
			time.Sleep(2 * time.Second)
			SendValues(t, p, values[10+1000*i:][:1000])
		}
		must(t, p.Flush(t.Context()))
		kept, err := operator.Retention(t.Context(), cluster.Client(1), tallytest.Topic)
		if plain := len(bytes.Join(values, nil)); err != nil || int(kept.KeptBytes) > plain/4 {
			t.Errorf("%d bytes take %+v: %v", plain, kept, err)
		}
		records, err := Collect(cluster.Client(1).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		must(t, err)
		wantValues(t, "a reader", records, values)

		calls := make(chan []tallylog.Record, len(values))
		RunWorker(t, cluster.Client(2), tallylog.WorkerConfig{MaxBatch: len(values)}, func(_ context.Context, b tallylog.Batch) error {
			calls <- b.Events
			return nil
		})
		for records = nil; len(records) < len(values); {
			call := <-calls
			if size := len(bytes.Join(values[len(records):][:len(call)], nil)); size > tallylog.MaxEventSize+30_000 {
				t.Errorf("one call has %d bytes", size)
			}
			records = append(records, call...)
		}
		wantValues(t, "a worker", records, values)

		proof, err := cluster.Client(3).Prove(t.Context(), tallytest.Topic, 0, 500)
		must(t, err)
		finding, err := tallylog.Verify(ExportFile(t, cluster), proof)
		must(t, err)
		wantValues(t, "a proof", []tallylog.Record{finding.Event.Record}, values[500:501])
	})
}

func TestValuesThatWerePackedBeforeTheirTopicBecamePrivateAreEncryptedPlain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, values, readers := madeup.Cluster(t, tallytest.Config{Lanes: 1}), SomePayments(1, 500), []string{"bank-1", "bank-2"}
		dictionary := tallylog.AddDictionary(tallytest.Topic, SomePayments(2, 200))
		ApplyChanges(t, cluster, dictionary)
		p, err := cluster.Client(3).OpenProducer(t.Context(), "")
		must(t, err)
		var voting sync.WaitGroup
		for i := range values {
			if SendValues(t, p, values[i:i+1]); i == 10 {
				voting.Go(func() {
					ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Readers = readers }))
				})
			}
			time.Sleep(time.Millisecond)
		}
		voting.Wait()
		must(t, p.Flush(t.Context()))
		records, err := Collect(cluster.Client(1).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		must(t, err)
		wantValues(t, "a reader", records, values)
		if _, err := cluster.Client(0).Admin().Propose(t.Context(), "", dictionary); !errors.Is(err, tallylog.ErrInvalid) || !strings.Contains(err.Error(), "private") {
			t.Errorf("a dictionary for a private topic: %v", err)
		}
	})
}

// The reader has taken several lanes' events at once, and its caller dwells on the first lane's during the recovery.
func TestEventsInHandAreNotUnpackedWithADictionaryFromAfterARecovery(t *testing.T) {
	for name, later := range map[string][]tallylog.Change{
		"the number is unused":   nil,
		"another has the number": {tallylog.AddDictionary(tallytest.Topic, SomePayments(3, 200))},
	} {
		madeup.Run(t, name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 8})
			backup := recoverytest.BackUp(t, cluster)
			ApplyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, SomePayments(2, 200)))
			p, err := cluster.Client(0).OpenProducer(ctx, "")
			must(t, err)
			for i, value := range SomePayments(1, 8) {
				must(t, errorOf(p.Send(ctx, nil, tallylog.Event{Topic: tallytest.Topic, Lane: &i, Value: value})))
			}
			must(t, p.Close(ctx))
			read := 0
			for r, err := range cluster.Client(1).Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
				if r.Err != nil || err != nil && !errors.Is(err, tallylog.ErrHistoryLost) {
					t.Fatalf("after %d records, the next has the error %v, and the read %v", read, r.Err, err)
				}
				if read++; read == 1 {
					time.Sleep(time.Second) // so that the rest are taken together
				} else if read == 2 {
					if backup.Recover(); later != nil {
						ApplyChanges(t, cluster, later...)
					}
				}
			}
		})
	}
}
