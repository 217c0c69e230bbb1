package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tallyway/tallylog"
)

// maxLine has room for the largest event with every byte escaped in JSON.
const maxLine = 8 * tallylog.MaxEventSize

var errEventSize = fmt.Errorf("an event's key, value and headers may have %d bytes (1 MiB) in all", tallylog.MaxEventSize)

// lines reads numbered lines that end in LF, CRLF or the end of the input.
type lines struct {
	in     *bufio.Reader
	number uint64 // of the latest line, from 1
}

func newLines(r io.Reader) *lines { return &lines{in: bufio.NewReaderSize(r, maxLine)} }

// next returns a copy of the next line, or io.EOF.
func (l *lines) next() ([]byte, error) {
	line, err := l.in.ReadSlice('\n')
	if l.number == 0 {
		line = bytes.TrimPrefix(line, []byte("\ufeff"))
	}
	if errors.Is(err, io.EOF) && len(line) == 0 {
		return nil, io.EOF
	}
	l.number++
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, errEventSize
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case l.number == 1 && isUTF16(line):
		return nil, errors.New("the input is UTF-16: save it as UTF-8")
	case l.number == 1 && errors.Is(err, io.EOF) && bytes.Contains(line[:len(line)-1], []byte("\r")):
		return nil, errors.New("the input's lines end in CR alone: save it with LF or CRLF")
	}
	return bytes.Clone(bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))), nil
}

// ready reports whether next would return without waiting for input.
func (l *lines) ready() bool {
	buffered, _ := l.in.Peek(l.in.Buffered())
	return bytes.IndexByte(buffered, '\n') >= 0
}

// isUTF16 looks for a byte-order mark and then an ASCII character, since values may be any bytes.
func isUTF16(b []byte) bool {
	return len(b) >= 4 && (string(b[:2]) == "\xff\xfe" && b[3] == 0 || string(b[:3]) == "\xfe\xff\x00")
}
