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
	write(b, b.NewProducer(), time.Now().AddDate(0, 0, 1))
	write(b, b.NewProducer(), time.Now())
	for range 3 {
		write(b, b.NewProducer(), time.Now())
		// It begins after the producer that b is about to forget, which has the name that was used longest ago.
		id := a.NewProducer()
		write(b, b.NewProducer(), time.Now())
		write(a, id, time.Now())
	}
}

func TestOlderProducerIsServedAfterAnotherGatewayForgetsPostdatedRecords(t *testing.T) {
	known.Bug(t)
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
