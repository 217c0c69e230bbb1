package gc

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/tallyway/tallylog/internal/host/trial"
)

const (
	// The monitor takes the sleeper's processor away during a longNap, which sets it polling, but not during a nap.
	nap, longNap = 6 * time.Millisecond, 25 * time.Millisecond
	// A process is busy while it uses one part in busyParts of a core over each review.
	review, busyParts = 32 * nap, 10
	// The sleeper keeps a processor, and a calm monitor is slow to take one back from a disk call. So both get one more.
	extraProcessors, fewestProcessors = 2, 4
)

// CalmMonitor is for the process of a broker or store to run until ctx ends. Go's monitor thread parks whenever a
// process is idle, and the next disk call has it poll every 20 µs. A goroutine that sleeps in the kernel keeps a busy
// process from ever looking idle, and the monitor then backs off to 10 ms. See journal/decisions/wake-ups.md.
func CalmMonitor(ctx context.Context) {
	processors := runtime.GOMAXPROCS(0)
	for before := used(); ctx.Err() == nil && !trial.NoCalm && processors >= fewestProcessors; {
		now := used()
		if now-before < review/busyParts {
			time.Sleep(review)
		} else {
			runtime.GOMAXPROCS(processors + extraProcessors)
			sleepInKernel(review)
		}
		before = now
	}
}

func sleepInKernel(d time.Duration) {
	for range d / nap {
		sleep := nap
		if metric("/sched/goroutines/not-in-go:goroutines") > extraProcessors {
			sleep = longNap // so many disk calls need a quick monitor
		}
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(sleep))), nil) // a signal only cuts it short
		runtime.Gosched()
	}
}

// used is the processor time of the process.
func used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // a failure leaves zero
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
