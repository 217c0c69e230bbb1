// Package lineio reads and writes the commands' lines, so that none is cut, joined to another or misread, however a process ends.
package lineio

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// UnfitError says that an output cannot take whole lines until the user mends or replaces it.
type UnfitError struct{ error }

func (e UnfitError) Unwrap() error { return e.error }

var errPartOfALine = errors.New("the output file ends in part of a line, as after a kill or a power loss: remove that part, whose event will come again")

// insideLine is held through a write that could leave part of a line, so that the process does not exit in it.
var insideLine sync.Mutex

// StopWriting waits for any such write, and lets no other begin. Call it before the process exits, since a write may have been left behind.
func StopWriting() { insideLine.Lock() }

// linesTo returns a writer that passes on each line whole or not at all.
func linesTo(file *os.File) io.Writer {
	switch kind := kindOf(file); {
	case IsStream(file):
		return pipe{file: file, socket: kind&fs.ModeSocket != 0}
	case kind.IsRegular():
		return lineFile{file}
	}
	return file
}

func kindOf(file *os.File) fs.FileMode {
	info, err := file.Stat()
	if err != nil {
		return fs.ModeIrregular
	}
	return info.Mode().Type()
}

// IsStream reports whether another process has the other end.
func IsStream(file *os.File) bool { return kindOf(file)&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }

// FileSize is 0 for a pipe or terminal.
func FileSize(f *os.File) int64 {
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		return info.Size()
	}
	return 0
}

// IsTerminal reports whether a person reads or types there.
func IsTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// lineFile takes back the part of a line that it wrote before it ran out of room.
type lineFile struct{ file *os.File }

func (f lineFile) Write(lines []byte) (int, error) {
	insideLine.Lock()
	defer insideLine.Unlock()
	n, err := f.file.Write(lines)
	if whole := bytes.LastIndexByte(lines[:n], '\n') + 1; err != nil && whole < n {
		return whole, errors.Join(err, f.takeBack(int64(n-whole)))
	}
	return n, err
}

func (f lineFile) takeBack(n int64) error {
	start, err := f.file.Seek(-n, io.SeekCurrent)
	if err != nil {
		return err
	}
	if FileSize(f.file) != start+n {
		return errors.New("part of a line is left in the file, since more was written after it")
	}
	return f.file.Truncate(start)
}

// writingMark is an extended attribute that a file has while a worker writes to it. Unlike a lock, it outlives a kill.
const writingMark = "user.tallylog.writing"

func markWriting(file *os.File) error {
	return unix.Fsetxattr(int(file.Fd()), writingMark, []byte{1}, 0)
}

func markedWriting(file *os.File) bool {
	_, err := unix.Fgetxattr(int(file.Fd()), writingMark, nil)
	return err == nil
}

// CheckEndsInWholeLine lets a worker refuse its output before it joins its group.
func CheckEndsInWholeLine(file *os.File) error {
	if FileSize(file) == 0 {
		return nil
	}
	return afterWholeLine(file, func() error { return nil })
}

// afterWholeLine calls write, and keeps out other workers until then. If the file ends in part of a line, the next event would
// be joined to that. So it removes a part that a worker left, and refuses any other. It passes a file that it may not read.
func afterWholeLine(file *os.File, write func() error) error {
	lock(file, unix.F_WRLCK)
	defer lock(file, unix.F_UNLCK)
	// A shell opens it only for writing.
	readable, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd()))
	if err != nil {
		return write()
	}
	defer func() { _ = readable.Close() }() // no earlier, since that frees the lock
	for size := FileSize(file); EndsInsideLine(readable, size); {
		// Another kind of program may share the file, and be in the middle of a write.
		time.Sleep(time.Second)
		before := size
		if size = FileSize(file); size != before {
			continue
		}
		if !markedWriting(file) || removeLastPart(file, readable, size) != nil {
			return UnfitError{errPartOfALine}
		}
		break
	}
	_ = markWriting(file) // some file systems cannot, and there any part is refused
	err = write()
	if !EndsInsideLine(readable, FileSize(file)) || !atEnd(file) {
		_ = unix.Fremovexattr(int(file.Fd()), writingMark)
	}
	return err
}

// atEnd reports whether the last bytes of a file were written through this opening of it.
func atEnd(file *os.File) bool {
	at, err := file.Seek(0, io.SeekCurrent)
	return err == nil && at == FileSize(file)
}

// removeLastPart cuts a file back to its last newline. The part's event was never committed, so it will come again.
func removeLastPart(file, readable *os.File, size int64) error {
	end, chunk := size, make([]byte, 64<<10)
	for newline := -1; newline < 0 && end > 0; {
		start := max(end-int64(len(chunk)), 0)
		if _, err := readable.ReadAt(chunk[:end-start], start); err != nil {
			return err
		}
		newline = bytes.LastIndexByte(chunk[:end-start], '\n')
		end = start + int64(newline) + 1
	}
	if _, err := file.Seek(size, io.SeekStart); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "removing the last %d bytes of the output, which are part of a line that a worker left\n", size-end)
	return lineFile{file}.takeBack(size - end)
}

// EndsInsideLine reports whether a file of a size has bytes after its last newline.
func EndsInsideLine(readable *os.File, size int64) bool {
	var last [1]byte
	_, err := readable.ReadAt(last[:], size-1)
	return err == nil && last[0] != '\n'
}

// lock takes or frees a lock of the process, since those that share an output may also share its open file.
func lock(file *os.File, kind int16) {
	// It fails only where the system has no locks on such a file.
	for errors.Is(unix.FcntlFlock(file.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: kind}), unix.EINTR) {
		continue
	}
}

var errReaderGone = errors.New("the output's reader has gone, so what it did not take is not committed")

// HandedOver returns a writer whose writes end only once the lines are out of this process's
// hands: taken by a pipe's reader, or synced to a file.
func HandedOver(file *os.File) io.Writer {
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
