//go:build (amd64 || arm64) && !race

package gc

import (
	"os"
	"runtime/debug"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of a heap gets huge pages, if the machine has four times as much memory.
const hugeHeap, piece = 2 << 30, 8 << 20

// HugePages is for the process of a broker, store or archiver to call as it starts. Those pass over their whole heap
// between two collections, so with small pages nearly every buffer misses the processor's table of pages.
// Many kernels give huge ones only where asked, and Go does not ask. So this grows the heap without
// touching it, marks the new part, and frees it. See journal/decisions/wake-ups.md.
func HugePages() {
	size := int(min(usableMemory()/4, hugeHeap))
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

// usableMemory is the machine's, or the limit of the process's container or service.
func usableMemory() uint64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // a failure leaves zero
	memory := machine.Totalram * uint64(machine.Unit)
	groups, _ := os.ReadFile("/proc/self/cgroup")
	_, own, _ := strings.Cut(string(groups), "0::")
	for _, name := range []string{"memory.max", strings.TrimSpace(own) + "/memory.max", "memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile("/sys/fs/cgroup/" + name)
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			memory = min(memory, limit)
		}
	}
	return memory
}
