package tune

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of a heap gets huge pages, if the machine has four times as much memory.
const hugeHeap = 2<<30 - 1

// useHugePages serves a process that passes over its whole heap between two collections, so that with small
// pages nearly every buffer misses the processor's table of pages. Many kernels give huge ones only where
// asked, and Go does not ask. So this grows the heap without touching it, marks the new part, and frees it.
func useHugePages() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	size := int(min(uint64(machine.Totalram)*uint64(machine.Unit)/4, hugeHeap)) //nolint:unconvert // it has 32 bits on some machines
	// Go ends a process that is refused memory, so any limit is tried first, with room to spare.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // only a hint
	debug.FreeOSMemory()
}
