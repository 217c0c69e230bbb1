package appender

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

// newAppender has so many names, and room in memory for so many more cursors.
func newAppender(t *testing.T, cluster *tallytest.Cluster, names, retired int) *Appender {
	clients, _ := pool.Dial(func() (*tallylog.Client, error) { return cluster.Client(0), nil })
	a := New(clients, "g")
	a.maxSlots, a.memory = names, newMemory(retired)
	var running sync.WaitGroup
	running.Go(func() { a.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return a
}

// batchOf has one record, made at a time that is the same in a retry.
func batchOf(producer int64, sequence int32, made int64) records.Batch {
	return records.Batch{Numbering: records.Numbering{ProducerID: producer, Sequence: sequence}, Events: []tallylog.Event{{Topic: tallytest.Topic, Lane: new(0), Timestamp: time.UnixMilli(made)}}}
}

func store(ctx context.Context, a *Appender, b records.Batch) (int64, error) {
	r, err := a.Append(ctx, b)
	if err != nil {
		return -1, err
	}
	return r.Wait(ctx)
}

func wantStored(t *testing.T, a *Appender, b records.Batch, want int64, wantErr error) {
	t.Helper()
	if got, err := store(t.Context(), a, b); got != want || !errors.Is(err, wantErr) {
		t.Fatalf("producer %d, sequence %d: got offset %d and %v, want %d and %v", b.ProducerID, b.Sequence, got, err, want, wantErr)
	}
}

func TestProducerGoesOnAfterItsNameWasReused(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 1, 8)
	wantStored(t, a, batchOf(1, 0, 10), 0, nil)
	wantStored(t, a, batchOf(2, 0, 10), 1, nil)
	wantStored(t, a, batchOf(1, 0, 10), 0, nil)
	wantStored(t, a, batchOf(1, 1, 10), 2, nil)
	wantStored(t, a, batchOf(2, 0, 10), 1, nil)
}

func TestWhatMayBeTheRetryOfAForgottenProducerIsRefused(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 1, 1)
	var ids []int64
	for i := range int64(3) {
		ids = append(ids, a.NewProducer())
		wantStored(t, a, batchOf(ids[i], 0, 10+i), i, nil)
	}
	wantStored(t, a, batchOf(ids[0], 0, 10), -1, kerr.UnknownServerError)

	a = newAppender(t, cluster, 1, 1)
	wantStored(t, a, batchOf(ids[0], 0, 10), -1, kerr.UnknownServerError)
	wantStored(t, a, batchOf(ids[1], 0, 11), -1, kerr.UnknownServerError)
	wantStored(t, a, batchOf(ids[2], 0, 12), 2, nil)
	// A later batch is no retry, so its client may safely start its sequences again.
	wantStored(t, a, batchOf(ids[0], 1, 20), -1, kerr.UnknownProducerID)
	again := batchOf(ids[0], 0, 20)
	again.ProducerEpoch = 1
	wantStored(t, a, again, 3, nil)
	// The new epoch does not make a batch new that was unanswered in the old one.
	again = batchOf(ids[0], 1, 10)
	again.ProducerEpoch = 1
	wantStored(t, a, again, -1, kerr.UnknownServerError)
	wantStored(t, a, batchOf(a.NewProducer(), 0, 1), 4, nil)
}

func TestUnreadableRetryIsRefusedWhateverItsDate(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}},
	}})
	wantStored(t, newAppender(t, cluster, 1, 1), batchOf(1, 0, 10), 0, nil)
	wantStored(t, newAppender(t, cluster, 1, 1), batchOf(1, 0, 10), -1, kerr.UnknownServerError)
	wantStored(t, newAppender(t, cluster, 1, 1), batchOf(1, 0, 11), -1, kerr.UnknownServerError)
}

func TestProducersThatShareFewNamesStoreEachBatchOnce(t *testing.T) {
	t.Parallel()
	const producers, batches = 6, 5
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 3, 64)
	insist := func(b records.Batch) int64 {
		for {
			offset, err := store(t.Context(), a, b)
			if !errors.Is(err, kerr.NotEnoughReplicas) && !errors.Is(err, tallylog.ErrFenced) {
				if err != nil {
					t.Error(err)
				}
				return offset
			}
			time.Sleep(time.Millisecond)
		}
	}
	var running sync.WaitGroup
	for range producers {
		running.Go(func() {
			id := a.NewProducer()
			for sequence := range int32(batches) {
				if first, retry := insist(batchOf(id, sequence, 1)), insist(batchOf(id, sequence, 1)); first != retry {
					t.Errorf("a batch at %d was retried at %d", first, retry)
				}
				a.Rest(id)
			}
		})
	}
	running.Wait()
	if lanes, err := cluster.Client(1).DescribeTopic(t.Context(), tallytest.Topic); err != nil || lanes[0].End != producers*batches {
		t.Errorf("the lanes are %v (%v)", lanes, err)
	}
}

func TestFencedSessionResumesFromTheClustersCursor(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a, twin := newAppender(t, cluster, 1, 1), newAppender(t, cluster, 1, 1)
	wantStored(t, a, batchOf(1, 0, 0), 0, nil)
	wantStored(t, twin, batchOf(1, 1, 0), 1, nil)
	wantStored(t, a, batchOf(1, 1, 0), -1, tallylog.ErrFenced)
	wantStored(t, a, batchOf(1, 1, 0), 1, nil)
	wantStored(t, a, batchOf(1, 2, 0), 2, nil)
}

func TestCursorOfVersion1IsResumed(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	old := make([]byte, 249)
	old[0], old[8], old[24] = 1, 7, 1 // the version, the producer, and lane 0's next sequence
	binary.BigEndian.PutUint64(old[11:], xxhash.Sum64String(tallytest.Topic))
	p, err := cluster.Client(0).OpenProducer(t.Context(), "kafka.g.0")
	if err != nil {
		t.Fatal(err)
	}
	pending, _ := p.Send(t.Context(), old, batchOf(7, 0, 0).Events...) // Wait fails if this did
	if _, err := pending.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	a := newAppender(t, cluster, 1, 1)
	wantStored(t, a, batchOf(7, 0, 0), 0, nil)
	wantStored(t, a, batchOf(7, 1, 0), 1, nil)
}

func TestSequencesWrap(t *testing.T) {
	var c cursor
	c.advance(60, math.MaxInt32)
	c.advance(60, 3)
	c = parseCursor(c.appendTo(nil), 0)
	for sequence, want := range map[int32]int{2: 0, 0: 2, math.MaxInt32: 3} {
		if got, ok := c.stored(60, sequence); got != want || !ok {
			t.Errorf("from %d on, %d are stored (%v), want %d", sequence, got, ok, want)
		}
	}
	if _, ok := c.stored(60, 3); ok {
		t.Error("a gap was accepted")
	}
}

func TestPreparingOpensOneSessionForEachStripeAndChangesNoOutcome(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 3 * stripeLanes})
	a := newAppender(t, cluster, 3, 1)
	prepare := func(producer int64) {
		var starts []Start
		for lane := range 3 * stripeLanes {
			starts = append(starts, Start{records.Numbering{ProducerID: producer}, tallytest.Topic, lane})
		}
		a.Prepare(t.Context(), starts)
	}
	sessions := func() (open []uint64) {
		all, err := cluster.Client(0).Producers(t.Context(), "bank-0")
		if err != nil {
			t.Fatal(err)
		}
		for _, p := range all {
			if p.Open && numberOf(p.Name) >= 0 {
				open = append(open, p.Session)
			}
		}
		return open
	}
	first := a.NewProducer()
	prepare(first)
	prepared := sessions()
	wantStored(t, a, batchOf(first, 0, 10), 0, nil)
	prepare(first)
	wantStored(t, a, batchOf(first, 0, 10), 0, nil)
	if now := sessions(); len(prepared) != 3 || !slices.Equal(now, prepared) {
		t.Fatalf("the sessions were %v, and are %v", prepared, now)
	}

	// Later producers take every name, and then the place of the first one's cursor in memory.
	for i := range int64(3) {
		later := a.NewProducer()
		prepare(later)
		wantStored(t, a, batchOf(later, 0, 20), 1+i, nil)
	}
	prepare(first)
	wantStored(t, a, batchOf(first, 0, 10), -1, kerr.UnknownServerError)
}

func TestNameThatWasTakenButNotWrittenDoesNotBringBackAnOldCursor(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 2, 8)
	takeName := func(producer int64) {
		start := Start{records.Numbering{ProducerID: producer}, tallytest.Topic, 0}
		a.Prepare(t.Context(), []Start{start, start})
	}
	// The two names are taken in turn. Producer 1 writes under both, and nobody else under the first.
	wantStored(t, a, batchOf(1, 0, 10), 0, nil)
	wantStored(t, a, batchOf(2, 0, 10), 1, nil)
	takeName(3)
	wantStored(t, a, batchOf(1, 1, 10), 2, nil)
	takeName(4)
	wantStored(t, a, batchOf(5, 0, 10), 3, nil)
	wantStored(t, newAppender(t, cluster, 2, 8), batchOf(1, 1, 10), -1, kerr.UnknownServerError)
}
