package bundlelog

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// queue is a disk that takes requests in order, at a byte a nanosecond.
type queue struct {
	disk.File
	until atomic.Int64
}

func (q *queue) add(bytes int64) {
	for until := q.until.Load(); !q.until.CompareAndSwap(until, max(until, time.Now().UnixNano())+bytes); {
		until = q.until.Load()
	}
}

func (q *queue) Prefetch(_, length int64) { q.add(min(disk.RoundUp(length), leastHint)) }

func (q *queue) ReadAt(b []byte, _ int64) (int, error) {
	time.Sleep(time.Until(time.Unix(0, q.until.Load())))
	return len(b), nil
}

func TestANewBundleWaitsForOneTurnOfHistoryAtMostAndHistoryAlwaysGetsOne(t *testing.T) {
	const readers, zones, bundle = 16, 8, 100_000
	for _, pause := range []time.Duration{0, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l, q := &Log{turns: newTurns()}, &queue{}
			var finished atomic.Int32
			for segment := range uint64(readers) {
				go func() {
					var excerpts []Excerpt
					for at := uint32(0); at < zones*zoneSize; at += 2048 {
						excerpts = append(excerpts, Excerpt{Place{Segment: segment}, at, make([]byte, 1024)})
					}
					if n, err := l.readFrom(q, excerpts); n != len(excerpts) {
						t.Errorf("%d excerpts were read: %v", n, err)
					}
					finished.Add(1)
				}()
			}
			var longest time.Duration
			for writes := 0; finished.Load() < readers && writes < 100_000; writes++ {
				began, done := time.Now(), l.turns.forNew()
				q.add(bundle)
				_, _ = q.ReadAt(nil, 0)
				done()
				longest = max(longest, time.Since(began))
				time.Sleep(pause)
			}
			if longest > bundle+2*zoneSize || finished.Load() < readers {
				t.Errorf("a write took %v, and %d readers finished", longest, finished.Load())
			}
		})
	}
}
