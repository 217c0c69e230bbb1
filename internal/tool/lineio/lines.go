package lineio

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tallyway/tallylog"
)

// MaxLine has room for the largest event with every byte escaped in JSON.
const MaxLine = 8 * tallylog.MaxEventSize

// ByteOrderMark may start UTF-8 text.
const ByteOrderMark = "\ufeff"

// ErrEventSize is for a line that no event can hold.
var ErrEventSize = fmt.Errorf("an event's key, value and headers may have %d bytes (1 MiB) in all", tallylog.MaxEventSize)

// ErrWide is for text that is not UTF-8.
var ErrWide = errors.New("the input looks like UTF-16 or UTF-32: save it as UTF-8, or give bytes that are not text with --format json")

// Reader reads numbered lines that end in LF, CRLF or the end of the input.
type Reader struct {
	in     *bufio.Reader
	Number uint64 // of the latest line, from 1
	// NeedsEnd is set where the input's end may be its writer's death, in the middle of a line.
	NeedsEnd bool
}

// NewReader takes lines of up to MaxLine bytes.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(r, MaxLine)} }

// ReaderOf reads a text that is in memory.
func ReaderOf(text []byte) *Reader {
	return &Reader{in: bufio.NewReaderSize(bytes.NewReader(text), len(text)+1)}
}

// Next returns a copy of the next line, or io.EOF. A line that was read but must not be
// appended comes together with the reason.
func (l *Reader) Next() ([]byte, error) {
	line, err := l.in.ReadSlice('\n')
	if l.Number == 0 {
		line = bytes.TrimPrefix(line, []byte(ByteOrderMark))
	}
	if errors.Is(err, io.EOF) && len(line) == 0 {
		return nil, io.EOF
	}
	l.Number++
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, ErrEventSize
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	}
	wide := l.Number == 1 && hasWideLineEnd(slices.Concat(line, l.arrived(64<<10)))
	line, ended := bytes.CutSuffix(line, []byte("\n"))
	line = bytes.Clone(bytes.TrimSuffix(line, []byte("\r")))
	if wide {
		return line, ErrWide
	}
	return line, l.doubt(line, ended)
}

// doubt says why a line may not be what its writer meant.
func (l *Reader) doubt(line []byte, ended bool) error {
	switch {
	case bytes.HasPrefix(line, []byte("\xff\xfe")), bytes.HasPrefix(line, []byte("\xfe\xff")), l.Number == 1 && l.startsWide(line):
		return ErrWide
	case bytes.HasPrefix(line, []byte(ByteOrderMark)):
		return errors.New("it starts with a second byte-order mark, as when files are joined: give each file by itself")
	case l.Number == 1 && !ended && bytes.Contains(line, []byte("\r")):
		return errors.New("the input's lines end in CR alone: save it with LF or CRLF")
	case !ended && l.NeedsEnd:
		return errors.New("the pipe closed before its newline, so it may be cut short: end it with one, or give a file with <")
	}
	return nil
}

// Ready reports whether Next would return without waiting for input.
func (l *Reader) Ready() bool { return bytes.IndexByte(l.arrived(MaxLine), '\n') >= 0 }

// arrived returns the next bytes, up to a limit, without waiting for any.
func (l *Reader) arrived(limit int) []byte {
	next, _ := l.in.Peek(min(l.in.Buffered(), limit))
	return next
}

// startsWide also looks at what has come after the first line, which may be too short to tell by.
func (l *Reader) startsWide(first []byte) bool {
	return bytes.HasPrefix(first, []byte("\x00\x00\xfe\xff")) || hasWideLetters(first) ||
		len(first) < 4 && hasWideLetters(slices.Concat(first, []byte("\n"), l.arrived(16)))
}

// hasWideLetters tells UTF-16 that has no byte-order mark, where each ASCII character has a NUL beside it.
func hasWideLetters(line []byte) bool {
	nuls := bytes.Count(line, []byte{0})
	return nuls > 1 && 3*nuls >= len(line) && !bytes.Contains(line, []byte{0, 0})
}

// hasWideLineEnd tells UTF-16 of any alphabet by its newlines. Lines that end in NULs may have
// those two bytes as well, so it lets pass padding, and whatever else reads as UTF-8 text.
func hasWideLineEnd(start []byte) bool {
	for unit := range slices.Chunk(start, 2) {
		if string(unit) == "\n\x00" || string(unit) == "\x00\n" {
			whole := bytes.ReplaceAll(start[:bytes.LastIndexByte(start, '\n')+1], []byte("\r\n"), nil)
			return !bytes.Contains(start, []byte{0, 0, 0}) && bytes.ContainsFunc(whole, func(r rune) bool {
				return r == utf8.RuneError || unicode.IsControl(r) && !strings.ContainsRune("\x00\t\n", r)
			})
		}
	}
	return false
}
