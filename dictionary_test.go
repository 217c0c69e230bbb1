package tallylog_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/payment"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/tool/operator"
	"github.com/tallyway/tallylog/tallytest"
)

func somePayments(seed uint64, count int) [][]byte {
	return payment.Samples(rand.New(rand.NewPCG(seed, 0)), count)
}

func sendValues(t *testing.T, p *tallylog.Producer, values [][]byte) {
	t.Helper()
	for _, value := range values {
		must(t, errorOf(p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: value})))
	}
}

func wantValues(t *testing.T, who string, records []tallylog.Record, values [][]byte) {
	t.Helper()
	if !slices.EqualFunc(records, values, func(r tallylog.Record, value []byte) bool { return bytes.Equal(r.Value, value) && r.Err == nil }) {
		t.Errorf("%s got %d records, which are not the %d values", who, len(records), len(values))
	}
}

func TestPackedValuesReachReadersWorkersAndProofsPlain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, values := madeup.Cluster(t, tallytest.Config{Lanes: 1}), somePayments(1, 2010)
		p, err := cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		sendValues(t, p, values[:10])
		for i := range 2 {
			applyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, somePayments(uint64(2+i), 200)))
			applyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration += time.Hour }))
			time.Sleep(2 * time.Second)
			sendValues(t, p, values[10+1000*i:][:1000])
		}
		must(t, p.Flush(t.Context()))
		kept, err := operator.Retention(t.Context(), cluster.Client(1), tallytest.Topic)
		if plain := len(bytes.Join(values, nil)); err != nil || int(kept.KeptBytes) > plain/4 {
			t.Errorf("%d bytes take %+v: %v", plain, kept, err)
		}
		records, err := collect(cluster.Client(1).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		must(t, err)
		wantValues(t, "a reader", records, values)

		calls := make(chan []tallylog.Record, len(values))
		runWorker(t, cluster.Client(2), tallylog.WorkerConfig{MaxBatch: len(values)}, func(_ context.Context, b tallylog.Batch) error {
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
		finding, err := tallylog.Verify(exportFile(t, cluster), proof)
		must(t, err)
		wantValues(t, "a proof", []tallylog.Record{finding.Event.Record}, values[500:501])
	})
}

func TestValuesThatWerePackedBeforeTheirTopicBecamePrivateAreEncryptedPlain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, values, readers := madeup.Cluster(t, tallytest.Config{Lanes: 1}), somePayments(1, 500), []string{"bank-1", "bank-2"}
		dictionary := tallylog.AddDictionary(tallytest.Topic, somePayments(2, 200))
		applyChanges(t, cluster, dictionary)
		p, err := cluster.Client(3).OpenProducer(t.Context(), "")
		must(t, err)
		var voting sync.WaitGroup
		for i := range values {
			if sendValues(t, p, values[i:i+1]); i == 10 {
				voting.Go(func() {
					applyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Readers = readers }))
				})
			}
			time.Sleep(time.Millisecond)
		}
		voting.Wait()
		must(t, p.Flush(t.Context()))
		records, err := collect(cluster.Client(1).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		must(t, err)
		wantValues(t, "a reader", records, values)
		if _, err := cluster.Client(0).Admin().Propose(t.Context(), "", dictionary); !errors.Is(err, tallylog.ErrInvalid) || !strings.Contains(err.Error(), "private") {
			t.Errorf("a dictionary for a private topic: %v", err)
		}
	})
}

func TestADamagedValueIsListedAsRejectedAndOneForNoDictionaryIsRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		applyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, somePayments(2, 200)))
		p, err := cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		forge := func(value []byte) error {
			must(t, p.AddAsIs(lane.Fields{Lane: lane.ID{Topic: 1}, Value: value, Packed: true}))
			return p.Flush(t.Context())
		}
		for _, value := range [][]byte{nil, lane.AppendPackedHead(nil, 1, 1<<20), append(lane.AppendPackedHead(nil, 1, 20), "no such frame"...)} {
			must(t, forge(value))
		}
		sendValues(t, p, somePayments(1, 1))
		must(t, p.Flush(t.Context()))
		if err := forge(lane.AppendPackedHead(nil, 2, 20)); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("an event for a dictionary that is yet to come: %v", err)
		}
		committed := make(chan uint64, 4)
		runWorker(t, cluster.Client(1), tallylog.WorkerConfig{OnCommit: func(c tallylog.Commit) { committed <- c.To }}, func(context.Context, tallylog.Batch) error { return nil })
		for to := uint64(0); to < 4; {
			to = <-committed
		}
		rejected, err := collect(cluster.Client(1).Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
		if len(rejected) != 3 || !strings.Contains(rejected[2].Reason, "damaged") {
			t.Errorf("the group rejected %+v: %v", rejected, err)
		}
	})
}

// The reader has taken several lanes' events at once, and its caller dwells on the first lane's during the recovery.
func TestEventsInHandAreNotUnpackedWithADictionaryFromAfterARecovery(t *testing.T) {
	for name, later := range map[string][]tallylog.Change{
		"the number is unused":   nil,
		"another has the number": {tallylog.AddDictionary(tallytest.Topic, somePayments(3, 200))},
	} {
		madeup.Run(t, name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 8})
			backup := recoverytest.BackUp(t, cluster)
			applyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, somePayments(2, 200)))
			p, err := cluster.Client(0).OpenProducer(ctx, "")
			must(t, err)
			for i, value := range somePayments(1, 8) {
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
						applyChanges(t, cluster, later...)
					}
				}
			}
		})
	}
}
