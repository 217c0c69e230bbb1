package run

import (
	"cmp"
	"errors"
	"io"
	"net"
	"runtime"

	"github.com/tallyway/tallylog/internal/devnet"
)

const (
	// coresPerLoad is how many of a machine's cores each local load process stands for.
	coresPerLoad = 8
	// portBlock has room for the most servers that a scenario may have.
	portBlock = 100
	portTries = 20
)

// Local places a whole scenario on this machine. Ports are free for a moment before
// servers start, and again while a fault keeps one down, so a run keeps other runs off
// its block of ports by listening on the first, until claim is closed.
func Local() (place Placement, claim io.Closer, err error) {
	for range portTries {
		free, err := devnet.FreePorts(2 * portBlock)
		if err != nil {
			return place, nil, err
		}
		first := (free/portBlock + 1) * portBlock
		if claim, err = net.Listen("tcp", devnet.Loopback(first, 1)[0].Address); err == nil {
			return Placement{Hosts: []string{loopback}, Processes: cmp.Or(runtime.GOMAXPROCS(0)/coresPerLoad, 1), BasePort: first + 1}, claim, nil
		}
	}
	return place, nil, errors.New("found no free block of loopback ports")
}
