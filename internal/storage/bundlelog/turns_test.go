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

// Each write is followed by a flush that keeps the writer busy, but not the disk.
func TestANewBundleWaitsForOneTurnOfHistoryAndSlowSyncsRationThose(t *testing.T) {
	const readers, zones, bundle = 16, 8, 100_000
	for flush, mostWrites := range map[time.Duration]int{0: 3 * readers * zones, 20 * time.Millisecond: readers * zones / 3} {
		synctest.Test(t, func(t *testing.T) {
			l, q := &Log{excerpts: newTurns()}, &queue{}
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
			writes := 0
			for ; finished.Load() < readers; writes++ {
				began, done := time.Now(), l.excerpts.forNew()
				q.add(bundle)
				_, _ = q.ReadAt(nil, 0)
				longest = max(longest, time.Since(began))
				time.Sleep(flush)
				done()
			}
			if longest > bundle+2*zoneSize || writes > mostWrites || writes < readers*zones/6 {
				t.Errorf("with flushes of %v, there were %d writes, and one took %v", flush, writes, longest)
			}
		})
	}
}
