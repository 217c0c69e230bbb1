package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
)

// A stamped file holds its own birth, so it can show that it is no copy. A note may follow.

// BirthOf is Dir.Birth.
type BirthOf func(name string) (uint64, error)

// CreateStamped makes such a file, with no note.
func CreateStamped(folder FS, birthOf BirthOf, name string) error {
	if err := WriteFile(folder, name); err != nil {
		return err
	}
	return Stamp(folder, birthOf, name, nil)
}

// Stamp writes in place, which keeps the file's birth. A note may only grow.
func Stamp(folder FS, birthOf BirthOf, name string, note []byte) error {
	birth, err := birthOf(name)
	if err != nil {
		return err
	}
	return With(folder, name, Cached, func(f File) error {
		_, err := f.WriteAt(Checked(append(binary.LittleEndian.AppendUint64(nil, birth), note...)), 0)
		return cmp.Or(err, f.Sync())
	})
}

// Stamped reports whether a file is the very one that Stamp wrote, and returns its note.
func Stamped(folder FS, birthOf BirthOf, name string) (note []byte, original bool, _ error) {
	birth, err := birthOf(name)
	if err == nil {
		note, _, err = ReadChecked(folder, name)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return nil, false, nil
	}
	note, original = bytes.CutPrefix(note, binary.LittleEndian.AppendUint64(nil, birth))
	return note, original && err == nil, err
}

// A birth is a number that no copy of a file shares. Its two top bits say what kind it is. With
// neither, it is the time at which the file was made.
const (
	BirthByInode = 1 << 63
	BirthUnknown = 1 << 62
)

func birthByInode(inode uint64) uint64 { return inode&^BirthUnknown | BirthByInode }
