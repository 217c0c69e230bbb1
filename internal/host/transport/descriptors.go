package transport

import (
	"errors"
	"math"
	"net"
	"syscall"
)

// Descriptors is a process's limit on open files. Its methods divide it, since a
// server that cannot open a file stops, and one that cannot accept a caller is cut off.
type Descriptors int

const unlimited Descriptors = math.MaxInt32

var errNoDescriptors = errors.New("this server has no room for another connection: raise its limit on open files")

// SystemLimit returns this process's limit, which Go has raised to the hard one.
func SystemLimit() Descriptors {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return unlimited
	}
	return Descriptors(min(limit.Cur, uint64(unlimited)))
}

func noLimit() Descriptors { return unlimited }

// kept is how many of the highest are not for callers.
func (d Descriptors) kept() int { return min(int(d)/4, 1024) }

// handshakes is how many are for callers that have yet to show a key.
func (d Descriptors) handshakes() int { return min(max(int(d)/8, 1), maxHandshakes) }

// ForSpool is how many files a spool may have open.
func (d Descriptors) ForSpool() int { return min(max(int(d)/16, 2), 2048) }

// forCallers is the number of connections, dialled ones included, from which a caller must take another's place.
// It allows for the files, a spool's among them, and visitors of the metrics that have low descriptors.
func (d Descriptors) forCallers() int {
	return int(d) - d.kept() - d.handshakes() - max(d.kept()/4, d.ForSpool())
}

// forDials is the number from which a dial fails, since callers can make a store dial. The rest is for files.
func (d Descriptors) forDials() int { return d.forCallers() + d.kept()/2 }

// CrowdsOutFiles reports whether an accepted socket has one of the highest descriptors, which are
// kept for files and dials. The system hands out the lowest that is free, so nothing needs counting.
func CrowdsOutFiles(conn net.Conn) (crowds bool) {
	if wrapped, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapped.NetConn()
	}
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	limit := SystemLimit()
	raw, err := tcp.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { crowds = int(fd) >= int(limit)-limit.kept() }) == nil && crowds
}
