//go:build (amd64 || arm64) && !race

package gc

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"
)

func TestLaterBuffersLieInMarkedMemoryOfWhichLittleWasTouched(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	HugePages()
	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil || int(used.Minflt)*os.Getpagesize() > hugeHeap/8 {
		t.Errorf("it touched %d pages (%v)", used.Minflt, err)
	}
	buffer := make([]byte, 4*piece)
	at := uintptr(unsafe.Pointer(&buffer[len(buffer)-1]))
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	within := false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			within = from <= at && at < to
		} else if within && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Error("the buffer's memory is not marked")
}

// keepWarm is over before the next test begins, since its end resets the collector for the whole process.
func keepWarm(t *testing.T, size uint64) {
	var warming sync.WaitGroup
	warming.Go(func() { KeepWarm(t.Context(), size) })
	t.Cleanup(warming.Wait)
}

func TestAWarmHeapIsInMemoryAndIsNotMultipliedOnceItFills(t *testing.T) {
	const size = 2 * floor
	if usableMemory() < 8*size || os.Getenv("GOGC") != "" {
		t.Skip("no heap is kept warm here")
	}
	resident := func() (pages int) {
		text, _ := os.ReadFile("/proc/self/statm")
		if _, err := fmt.Sscan(string(text), new(int), &pages); err != nil {
			t.Fatal(err)
		}
		return pages * os.Getpagesize()
	}
	Floor()
	runtime.GC()
	before := metric(cycles)
	keepWarm(t, size)
	for metric(cycles) == before {
		time.Sleep(time.Millisecond)
	}
	if warm := resident(); warm < size/2 {
		t.Errorf("it has %d MiB in memory", warm>>20)
	}
	kept := make([]byte, size)
	for runtime.GC(); metric("/gc/gogc:percent") != 100; {
		time.Sleep(time.Millisecond)
	}
	runtime.KeepAlive(kept)
}

func TestAHeapOfPointersGetsMoreRoomForGarbageAndGivesItBack(t *testing.T) {
	const pointers = floor / 2
	if usableMemory() < 8*roomPerScanned*pointers || os.Getenv("GOGC") != "" {
		t.Skip("this machine has no such room")
	}
	awaitRoom := func(enough func(room uint64) bool) {
		for runtime.GC(); !enough(metric("/gc/heap/goal:bytes") - metric("/gc/heap/live:bytes")); runtime.GC() {
			time.Sleep(100 * time.Millisecond)
		}
	}
	Floor()
	keepWarm(t, floor)
	kept := make([]*byte, pointers/8)
	awaitRoom(func(room uint64) bool { return room > roomPerScanned*pointers*3/4 })
	runtime.KeepAlive(kept)
	awaitRoom(func(room uint64) bool { return room < 2*floor })
}

func TestAHeapThatIsPastItsWarmSizeGetsNoGarbage(t *testing.T) {
	const allocated = "/gc/heap/allocs:bytes"
	kept := make([]byte, 3*floor)
	runtime.GC()
	before := metric(allocated)
	if fill(2 * floor); metric(allocated)-before > floor/2 {
		t.Errorf("it touched %d MiB more", (metric(allocated)-before)>>20)
	}
	runtime.KeepAlive(kept)
}
