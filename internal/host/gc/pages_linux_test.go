//go:build (amd64 || arm64) && !race

package gc

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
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
