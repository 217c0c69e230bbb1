package account

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
)

// lastFound is tried first, since some clients open a connection for each lane.
var lastFound atomic.Int64

func processOf(_ context.Context, client, server netip.AddrPort) Process {
	a, err := socketOf(client, server)
	if err != nil {
		return Unknown
	}
	socket := fmt.Sprintf("socket:[%d]", a.Inode)
	// A child that is being started has its parent's sockets for a moment, so the oldest go first.
	for _, pid := range append([]int{int(lastFound.Load())}, numbersIn("/proc")...) {
		files := fmt.Sprintf("/proc/%d/fd/", pid)
		for _, fd := range slices.Backward(numbersIn(files)) {
			if target, _ := os.Readlink(files + strconv.Itoa(fd)); target == socket {
				lastFound.Store(int64(pid))
				return Process(pid)
			}
		}
	}
	return Unknown
}

// numbersIn returns, in order, the names in a folder that are numbers.
func numbersIn(folder string) (numbers []int) {
	entries, _ := os.ReadDir(folder) // a process may have ended, or be another user's
	for _, e := range entries {
		if n, err := strconv.Atoi(e.Name()); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers
}
