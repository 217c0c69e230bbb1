package lineio

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pipe passes on whole lines, however this process ends. It may be a socket, which some
// shells and languages use for one.
type pipe struct {
	file   *os.File
	socket bool
	// committing is for a worker, which must leave no cut line that the next could not see.
	committing bool
}

var errCutPipe = errors.New("a command was killed inside a long line of this pipe: start again with a new pipe, and that line's event will come again")

// Write gives the kernel no more at a time than it takes whole or not at all.
func (p pipe) Write(lines []byte) (written int, err error) {
	// Other commands may share the pipe, and their lines must not land inside a long one.
	lock(p.file, unix.F_WRLCK)
	defer lock(p.file, unix.F_UNLCK)
	for err == nil && written < len(lines) {
		if waited := p.awaitRoom(); (waited || written == 0) && p.cut() {
			return written, UnfitError{errCutPipe}
		}
		rest, n := lines[written:], 0
		if len(rest) <= atomicWrite {
			n, err = p.file.Write(rest)
		} else if end := bytes.LastIndexByte(rest[:atomicWrite], '\n'); end >= 0 {
			n, err = p.file.Write(rest[:end+1])
		} else {
			line, _, _ := bytes.Cut(rest, []byte("\n"))
			n, err = p.writeLong(rest[:min(len(line)+1, len(rest))])
		}
		written += n
	}
	return written, err
}

// awaitRoom frees the lock while it waits, so that a pause of this process there holds up no other.
// It leaves a socket to the write, since poll calls one full too early, and misses a reader that shuts its half.
func (p pipe) awaitRoom() (waited bool) {
	state := []unix.PollFd{{Fd: int32(p.file.Fd()), Events: unix.POLLOUT}}
	for !p.socket {
		if ready, err := unix.Poll(state, 0); ready > 0 || err != nil && !errors.Is(err, unix.EINTR) {
			return waited // the write reports any fault
		}
		lock(p.file, unix.F_UNLCK)
		_, _ = unix.Poll(state, -1) // if it is interrupted, the next round asks again
		lock(p.file, unix.F_WRLCK)
		waited = true
	}
	return false
}

// writeLong makes room first, since a write that has to wait can be cut short by a kill.
func (p pipe) writeLong(line []byte) (int, error) {
	if err := p.awaitEmpty(); err != nil {
		return 0, err
	}
	insideLine.Lock()
	defer insideLine.Unlock()
	if p.grow(len(line)) {
		return p.file.Write(line)
	}
	if err := p.markCut(true); err != nil {
		if p.committing {
			return 0, UnfitError{fmt.Errorf("a line of %d bytes is longer than the output can take whole: write to a file, or use --exec", len(line))}
		}
		return p.file.Write(line)
	}
	n, err := p.file.Write(line)
	if err != nil {
		return n, err
	}
	return n, p.markCut(false)
}

// markCut sets the sticky bit for as long as a line is half written. That bit means nothing
// else on a pipe, and unlike a lock it outlives a kill, so the next writer can see the cut.
func (p pipe) markCut(cut bool) error {
	info, err := p.file.Stat()
	if err != nil {
		return err
	}
	mode := info.Mode().Perm()
	if cut {
		mode |= fs.ModeSticky
	}
	return p.file.Chmod(mode)
}

func (p pipe) cut() bool {
	info, err := p.file.Stat()
	return err == nil && info.Mode()&fs.ModeSticky != 0
}

// awaitEmpty must poll, since the kernel tells only of room in a pipe.
func (p pipe) awaitEmpty() error {
	fd := int(p.file.Fd())
	for pause := 10 * time.Microsecond; ; pause = min(2*pause, flushDelay) {
		// This is asked first, since a reader may take the last byte and go.
		state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
		_, _ = unix.Poll(state, 0) // if it is interrupted, the next round asks again
		switch left, err := p.unread(fd); {
		case err != nil:
			return err
		case left == 0 && p.socket:
			return socketError(fd)
		case left == 0:
			return nil
		case state[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0:
			return unix.EPIPE
		}
		// time.Sleep would take a millisecond for each batch.
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(pause.Nanoseconds())))
	}
}

// socketError tells a socket that was read to its end from one that was emptied by closing it.
func socketError(fd int) error {
	code, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if code == 0 {
		return err
	}
	return unix.Errno(code)
}
