package cli

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

var errReaderGone = errors.New("the output's reader has gone, so what it did not take is not committed")

// checkOpen refuses an output that was closed when the program started. Go's runtime then puts /dev/null
// in its place, opened for reading too, which a shell's > /dev/null is not.
func checkOpen(file *os.File) error {
	info, err := file.Stat()
	null, _ := os.Stat(os.DevNull)
	if err != nil || !os.SameFile(info, null) {
		return err
	}
	if flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err != nil || flags&unix.O_ACCMODE == unix.O_WRONLY {
		return err
	}
	return errors.New("standard output is closed, so events would be committed unseen: to throw them away, use > /dev/null or --exec true")
}

// handedOver returns a writer whose writes end only once the lines are out of this process's
// hands: taken by a pipe's reader, or synced to a file.
func handedOver(file *os.File) io.Writer {
	switch out := linesTo(file).(type) {
	case pipe:
		out.committing = true
		return takenPipe{out}
	case lineFile:
		return syncedFile{out}
	default:
		return out
	}
}

type takenPipe struct{ pipe }

func (p takenPipe) Write(b []byte) (int, error) {
	n, err := p.pipe.Write(b)
	if err == nil {
		err = p.awaitEmpty()
	}
	if errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		err = errReaderGone
	}
	return n, err
}

type syncedFile struct{ lineFile }

func (f syncedFile) Write(b []byte) (n int, err error) {
	// A worker that shares the file may be killed at any time.
	err = afterWholeLine(f.file, func() error {
		n, err = f.lineFile.Write(b)
		return err
	})
	if err == nil {
		err = f.file.Sync()
	}
	return n, err
}
