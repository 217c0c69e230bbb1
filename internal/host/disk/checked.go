package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// A checked file starts with a section that proves its own soundness, and may go on
// with anything. Numbers are little-endian.
//
//	u32 length of the section
//	u32 CRC-32C of the section
//	section
const checkedHeader = 8

// ErrDamaged is returned for synced bytes that are no longer what was written.
var ErrDamaged = errors.New("stored data is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues a CRC-32C, which starts at 0.
func Checksum(crc uint32, b []byte) uint32 { return crc32.Update(crc, castagnoli, b) }

// WriteChecked publishes a checked file.
func WriteChecked(folder FS, name string, section []byte, rest ...[]byte) error {
	return WriteFile(folder, name, append([][]byte{headerOf(section), section}, rest...)...)
}

// Checked returns the bytes of a checked file that has only its section.
func Checked(section []byte) []byte { return append(headerOf(section), section...) }

// CheckedSize returns the offset of what follows a section in its file.
func CheckedSize(section []byte) int64 { return checkedHeader + int64(len(section)) }

func headerOf(section []byte) []byte {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(section)))
	return binary.LittleEndian.AppendUint32(header, Checksum(0, section))
}

// ReadChecked returns the section of a checked file, and the offset of what follows it.
func ReadChecked(folder FS, name string) (section []byte, end int64, err error) {
	err = With(folder, name, Cached, func(f File) error {
		section, end, err = readSection(f, 0)
		return err
	})
	return section, end, AsDamage(name, err)
}

// ReadAppended returns a second section that follows the first of a checked file. If there is none, the error is ErrDamaged.
func ReadAppended(folder FS, name string) (section []byte, err error) {
	err = With(folder, name, Cached, func(f File) error {
		_, end, err := readHeader(f, 0)
		if err == nil {
			section, _, err = readSection(f, end)
		}
		return err
	})
	return section, AsDamage(name, err)
}

// readHeader returns the checksum and the end of the section whose header is at an offset.
func readHeader(f File, at int64) (sum uint32, end int64, err error) {
	size, err := f.Size()
	if err != nil {
		return 0, 0, err
	}
	header, err := ReadRange(f, at, checkedHeader)
	if err != nil {
		return 0, 0, err
	}
	if end = at + checkedHeader + int64(binary.LittleEndian.Uint32(header)); end > size || end == at+checkedHeader {
		return 0, end, ErrDamaged
	}
	return binary.LittleEndian.Uint32(header[4:]), end, nil
}

func readSection(f File, at int64) (section []byte, end int64, err error) {
	sum, end, err := readHeader(f, at)
	if err != nil {
		return nil, end, err
	}
	section, err = ReadRange(f, at+checkedHeader, end-at-checkedHeader)
	if err == nil && Checksum(0, section) != sum {
		err = ErrDamaged
	}
	return section, end, err
}

// ReadUnchecked returns what can be read of a checked file's header and section, or nil if it has no possible length.
func ReadUnchecked(f File) []byte {
	_, end, err := readHeader(f, 0)
	if err != nil {
		return nil
	}
	b := make([]byte, end)
	Salvage(f, b, 0)
	return b
}

// Corrected returns the section in what ReadUnchecked gave, if at most one bit is wrong, since the checksum then says which.
// More damage can pass for that, so the caller needs a hash of its own.
func Corrected(b []byte) (section []byte, ok bool) {
	if len(b) <= checkedHeader {
		return nil, false
	}
	section = b[checkedHeader:]
	return FlippedBack(section, Checksum(0, section)^binary.LittleEndian.Uint32(b[4:]))
}

// FlippedBack returns the last bytes that a checksum covers, without the one flipped bit that would make it wrong by so much.
func FlippedBack(b []byte, wrong uint32) (_ []byte, ok bool) {
	if wrong&(wrong-1) == 0 { // no bit, or one of the checksum's own
		return b, true
	}
	// What a flipped bit does to the checksum depends only on its distance from the end.
	for bit, effect := 8*len(b)-1, uint32(1); bit >= 0; bit-- {
		if effect = effect>>1 ^ crc32.Castagnoli*(effect&1); effect == wrong {
			b = slices.Clone(b)
			b[bit/8] ^= 1 << (bit % 8)
			return b, true
		}
	}
	return nil, false
}

// Salvage fills b page by page, and leaves as they were those that cannot be read.
func Salvage(f io.ReaderAt, b []byte, offset int64) {
	for len(b) > 0 {
		n := min(int64(len(b)), Align-offset%Align)
		_, _ = f.ReadAt(b[:n], offset)
		b, offset = b[n:], offset+n
	}
}

// AsDamage makes ErrDamaged of the ways in which reading a file that should be
// whole can show that it is not. Other errors say nothing about the file.
func AsDamage(name string, err error) error {
	switch {
	case errors.Is(err, ErrDamaged):
		return fmt.Errorf("%s: %w", name, err)
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EIO):
		return fmt.Errorf("%s: %w: %w", name, ErrDamaged, err)
	}
	return err
}

// ErrFull is for a want of space that changed nothing, so the call may be tried again.
var ErrFull = errors.New("disk is full")

// IsFull reports whether an error is for want of space.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
