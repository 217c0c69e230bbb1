// Package tune fits Go's runtime to a server. It changes the whole process, so no library may use it.
package tune

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

var once sync.Once

// Server is for a server's process to call as it starts. It tunes the process until ctx ends.
func Server(ctx context.Context) {
	once.Do(func() {
		useHugePages()
		go govern(ctx)
	})
}

func govern(ctx context.Context) {
	g := newGovernor(runtime.GOMAXPROCS(0))
	defer runtime.GOMAXPROCS(g.most)
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	for tick, last := time.Tick(reviewEvery), read(waits); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		now := read(waits)
		runtime.GOMAXPROCS(g.review(float64(now.ran-last.ran)/float64(now.at.Sub(last.at)), now.waits-last.waits, now.longWaits-last.longWaits))
		last = now
	}
}

// totals count from the start of the process.
type totals struct {
	at  time.Time
	ran time.Duration
	// These are of a sample of the times that a goroutine was ready to run.
	waits, longWaits uint64
}

func read(waits []metrics.Sample) totals {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only for bad arguments
	t := totals{at: time.Now(), ran: time.Duration(used.Utime.Nano() + used.Stime.Nano())}
	metrics.Read(waits)
	histogram := waits[0].Value.Float64Histogram()
	for i, count := range histogram.Counts {
		if t.waits += count; histogram.Buckets[i] >= longWait.Seconds() {
			t.longWaits += count
		}
	}
	return t
}
