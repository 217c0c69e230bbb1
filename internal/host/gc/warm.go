package gc

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// These heaps carry about 100 MB of events a second without growing. A store also keeps what its siblings push to it.
const (
	ServerHeap = 512 << 20
	StoreHeap  = 2 * ServerHeap
	RelayHeap  = floor
)

// A collection costs by the bytes that may hold pointers, as thousands of connections do. So the heap
// has room for so many times that in garbage. See journal/decisions/room-in-the-voter.md.
const roomPerScanned = 8

// KeepWarm has a heap of a size in memory before any load needs it, until ctx ends. The first touch of a virtual machine's
// memory can take 2 ms a megabyte, which held up a new load for seconds. See journal/decisions/load-steps.md.
// One that is dear to collect grows, up to a quarter of the memory.
func KeepWarm(ctx context.Context, size uint64) {
	memory := min(usableMemory(), uint64(debug.SetMemoryLimit(-1)))
	least := min(size, memory/8)
	if size = least; size < floor || os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(100)
	var collected time.Time
	var scanned atomic.Uint64
	noteScans(ctx, &scanned)
	for percent, seen, tick := 100, metric(cycles), time.Tick(time.Second/2); ctx.Err() == nil; <-tick {
		live, was := max(metric("/gc/heap/live:bytes"), floor), size
		size = resized(size, max(least, min(live-floor+roomPerScanned*scanned.Load(), memory/4)))
		// It goes in steps, since each change stops all goroutines.
		if want := max(25*int(4*(size+floor)/live)-100, 100); want != percent {
			percent = want
			debug.SetGCPercent(percent)
		}
		// Go collects an idle heap after two minutes, and then gives back all that was not in use.
		if size > was || time.Since(collected) > time.Minute {
			fill(size + floor)
		}
		if now := metric(cycles); now != seen {
			seen, collected = now, time.Now()
		}
	}
}

// noteScans reads what a collection has scanned as soon as each is over, since the figure then grows with new garbage.
func noteScans(ctx context.Context, into *atomic.Uint64) {
	runtime.AddCleanup(new(*byte), func(into *atomic.Uint64) {
		if into.Store(metric("/gc/scan/total:bytes")); ctx.Err() == nil {
			noteScans(ctx, into)
		}
	}, into)
}

// resized follows a need only when that is far off, since growing costs a collection.
func resized(size, need uint64) uint64 {
	if need > size*5/4 || need < size*2/3 {
		return need
	}
	return size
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
