package appender

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func TestNewProducerIsServedWhileAnotherGatewayForgetsPostdatedRecords(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 8, 8)
	b := newAppender(t, cluster, 2, 8)
	b.prefix = namePrefix + "b."
	var end int64
	write := func(at *Appender, producer int64, date time.Time) {
		t.Helper()
		wantStored(t, at, batchOf(producer, 0, date.UnixMilli()), end, nil)
		end++
	}
	for range 2 { // more than it keeps the names of
		write(b, b.NewProducer(), time.Now().AddDate(0, 0, 1))
	}
	for range 3 {
		write(b, b.NewProducer(), time.Now())
		// It begins after the producer that b is about to forget, which has the name that was used longest ago.
		id := a.NewProducer()
		write(b, b.NewProducer(), time.Now())
		write(a, id, time.Now())
	}
}

func TestOlderProducerIsServedAfterAnotherGatewayForgetsPostdatedRecords(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 8, 8)
	b := newAppender(t, cluster, 2, 8)
	b.prefix = namePrefix + "b."
	id := a.NewProducer()
	for i, date := range []time.Time{time.Now().AddDate(0, 0, 1), time.Now(), time.Now(), time.Now()} {
		wantStored(t, b, batchOf(b.NewProducer(), 0, date.UnixMilli()), int64(i), nil)
	}
	wantStored(t, a, batchOf(id, 0, time.Now().UnixMilli()), 4, nil)
}

// The other gateway may have stored just this record for it, and forgotten that.
func TestOlderProducersBackdatedRecordIsServedAfterAnotherGatewayForgetsLaterOnes(t *testing.T) {
	known.Bug(t)
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 8, 8)
	b := newAppender(t, cluster, 1, 8)
	b.prefix = namePrefix + "b."
	id := a.NewProducer()
	for i := range int64(3) {
		wantStored(t, b, batchOf(b.NewProducer(), 0, time.Now().UnixMilli()), i, nil)
	}
	wantStored(t, a, batchOf(id, 0, time.Now().AddDate(0, 0, -1).UnixMilli()), 3, nil)
}

func TestPostdatedRecordsKeepAtMostHalfTheNames(t *testing.T) {
	t.Parallel()
	a, now := newAppender(t, tallytest.New(t, tallytest.Config{}), 4, 8), time.Now()
	for i, days := range []int{3, 1, 2, 0, 0, 0} {
		wantStored(t, a, batchOf(int64(1+i), 0, now.AddDate(0, 0, days).UnixMilli()), int64(i), nil)
	}
	if got := a.memory.retired.Keys(); len(got) != 2 || got[0].producer != 2 || got[1].producer != 4 {
		t.Errorf("the names of %v were taken, want those of producers 2 and 4", got)
	}
}

func TestNewProducerIsBeyondTheHorizonOfAClockThatIsAhead(t *testing.T) {
	t.Parallel()
	ahead := horizon{producers: uint64(time.Now().Add(time.Hour).UnixNano()), newest: 10}
	a := New(nil, "g")
	a.memory.inherit(ahead)
	first, second := a.NewProducer(), a.NewProducer()
	if ahead.covers(batchOf(first, 0, 10)) || second <= first {
		t.Errorf("the ids are %d and %d, and the horizon is at %d", first, second, ahead.producers)
	}
	a.memory.inherit(horizon{producers: 1 << 63})
	if third := a.NewProducer(); third <= second {
		t.Errorf("after an id that a client made up, %d follows %d", third, second)
	}
}
