//go:build (amd64 || arm64) && !race

package gc

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of a heap gets huge pages, if the machine has four times as much memory.
const hugeHeap, piece = 2 << 30, 8 << 20

// HugePages is for the process of a broker or store to call as it starts. Those pass over their whole heap
// between two collections, so with small pages nearly every buffer misses the processor's table of pages.
// Many kernels give huge ones only where asked, and Go does not ask. So this grows the heap without
// touching it, marks the new part, and frees it. See journal/decisions/wake-ups.md.
func HugePages() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	size := int(min(machine.Totalram*uint64(machine.Unit)/4, hugeHeap))
	// Go ends a process that is refused memory, so any limit is tried first, with room to spare.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	// Go clears the whole of a piece if any of it has been used before, so they are small.
	pieces := make([][]byte, size/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // only a hint
	}
	debug.FreeOSMemory()
}
