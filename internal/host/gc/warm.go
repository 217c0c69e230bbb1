package gc

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// These heaps carry about 100 MB of events a second without growing. A store also keeps what its siblings push to it.
const (
	ServerHeap = 512 << 20
	StoreHeap  = 2 * ServerHeap
	RelayHeap  = floor
)

// KeepWarm has a heap of a size in memory before any load needs it, until ctx ends. The first touch of a virtual machine's
// memory can take 2 ms a megabyte, which held up a new load for seconds. See journal/decisions/load-steps.md.
func KeepWarm(ctx context.Context, size uint64) {
	size = min(size, usableMemory()/8, uint64(debug.SetMemoryLimit(-1))/8)
	if size < floor || os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(100)
	var collected time.Time
	for percent, seen, tick := 100, metric(cycles), time.Tick(time.Second/2); ctx.Err() == nil; <-tick {
		// It goes in steps, since each change stops all goroutines.
		if want := max(25*int(4*(size+floor)/max(metric("/gc/heap/live:bytes"), floor))-100, 100); want != percent {
			percent = want
			debug.SetGCPercent(percent)
		}
		// Go collects an idle heap after two minutes, and then gives back all that was not in use.
		if time.Since(collected) > time.Minute {
			fill(size + floor)
		}
		if now := metric(cycles); now != seen {
			seen, collected = now, time.Now()
		}
	}
}

const cycles = "/gc/cycles/total:gc-cycles"

// fill touches the heap up to where it is collected, or to a size. A large heap is collected only once it has doubled.
func fill(most uint64) {
	for before := metric(cycles); metric(cycles) == before && metric("/memory/classes/heap/objects:bytes") < most; {
		garbage := make([]byte, 1<<20)
		for at := 0; at < len(garbage); at += os.Getpagesize() {
			garbage[at] = 1
		}
	}
}

func metric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
