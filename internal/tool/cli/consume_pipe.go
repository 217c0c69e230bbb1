package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

var errReaderGone = errors.New("the output's reader has gone, so what it did not take is not committed")

// handedOver returns a writer whose writes end only once the file's reader has taken them.
func handedOver(file *os.File) io.Writer {
	info, err := file.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return file
	}
	return pipe{file, info.Mode()&fs.ModeSocket != 0}
}

// pipe may be a socket, which some shells and languages use for one.
type pipe struct {
	file   *os.File
	socket bool
}

func (p pipe) Write(b []byte) (int, error) {
	n, err := p.file.Write(b)
	if err == nil {
		err = p.awaitEmpty()
	}
	if errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		err = errReaderGone
	}
	return n, err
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
