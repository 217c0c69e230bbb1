package appender

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

func newAppender(cluster *tallytest.Cluster) *Appender {
	clients, _ := pool.Dial(func() (*tallylog.Client, error) { return cluster.Client(0), nil })
	return New(clients, "g")
}

func store(t *testing.T, a *Appender, producer int64, sequence int32) (int64, error) {
	r, err := a.Append(t.Context(), records.Batch{ProducerID: producer, Sequence: sequence, Events: []tallylog.Event{{Topic: tallytest.Topic, Lane: new(0)}}})
	if err != nil {
		return -1, err
	}
	return r.Wait(t.Context())
}

func wantStored(t *testing.T, a *Appender, producer int64, sequence int32, want int64, wantErr error) {
	t.Helper()
	if got, err := store(t, a, producer, sequence); got != want || !errors.Is(err, wantErr) {
		t.Fatalf("producer %d, sequence %d: got offset %d and %v, want %d and %v", producer, sequence, got, err, want, wantErr)
	}
}

func TestOnlyAnIdleNameIsReused(t *testing.T) {
	a := newAppender(tallytest.New(t, tallytest.Config{}))
	wantStored(t, a, 1, 0, 0, nil)
	a.slot(maxSlots - 1)
	wantStored(t, a, 2, 0, -1, kerr.NotEnoughReplicas)

	a.slots[0].lastUsed = a.slots[0].lastUsed.Add(-idleAfter)
	wantStored(t, a, 2, 0, 1, nil)
	wantStored(t, a, 1, 1, -1, kerr.UnknownProducerID)
}

func TestFencedSessionResumesFromTheClustersCursor(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	a, twin := newAppender(cluster), newAppender(cluster)
	wantStored(t, a, 1, 0, 0, nil)
	wantStored(t, twin, 1, 1, 1, nil)
	wantStored(t, a, 1, 1, -1, tallylog.ErrFenced)
	wantStored(t, a, 1, 1, -1, nil)
	wantStored(t, a, 1, 2, 2, nil)
}

func TestSequencesWrap(t *testing.T) {
	var c cursor
	c.advance(60, sequenceMask)
	c.advance(60, 3)
	for sequence, want := range map[int32]int{2: 0, 0: 2, sequenceMask: 3} {
		if got, ok := c.stored(60, sequence); got != want || !ok {
			t.Errorf("from %d on, %d are stored (%v), want %d", sequence, got, ok, want)
		}
	}
	if _, ok := c.stored(60, 3); ok {
		t.Error("a gap was accepted")
	}
}
