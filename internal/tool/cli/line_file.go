package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"
)

// insideLine is held through a write that could leave part of a line, so that the process does not exit in it.
var insideLine sync.Mutex

// linesTo returns a writer that passes on each line whole or not at all.
func linesTo(file *os.File) io.Writer {
	switch kind := kindOf(file); {
	case isStream(file):
		return pipe{file, kind&fs.ModeSocket != 0}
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

// isStream reports whether another process has the other end.
func isStream(file *os.File) bool { return kindOf(file)&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }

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
	if fileSize(f.file) != start+n {
		return errors.New("part of a line is left in the file, since more was written after it")
	}
	return f.file.Truncate(start)
}

// checkEndsInWholeLine refuses a file in which a kill or a power loss left part of a line, since the
// next event would be joined to that. It passes any that it may not read.
func checkEndsInWholeLine(file *os.File) error {
	size := fileSize(file)
	if size == 0 || !endsInsideLine(file, size) {
		return nil
	}
	// Another worker may share the file, and be in the middle of a write.
	time.Sleep(time.Second)
	if fileSize(file) != size {
		return nil
	}
	return errors.New("the output file ends in part of a line, as after a kill or a power loss: remove that part, whose event will come again")
}

func endsInsideLine(file *os.File, size int64) bool {
	// A shell opens it only for writing.
	readable, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd()))
	if err != nil {
		return false
	}
	defer func() { _ = readable.Close() }()
	var last [1]byte
	_, err = readable.ReadAt(last[:], size-1)
	return err == nil && last[0] != '\n'
}
