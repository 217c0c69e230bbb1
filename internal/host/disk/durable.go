package disk

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"unsafe"
)

// TempSuffix ends the name of a file that is not yet whole. After a crash, remove any.
const TempSuffix = ".tmp"

// writeStep bounds one write of a large file, so that others' syncs slip in between.
const writeStep = 512 << 10

// discardStep bounds the space that is freed at once, for the same reason.
const discardStep = 2 << 20

// RoundUp returns the least multiple of Align that is at least n.
func RoundUp(n int64) int64 { return (n + Align - 1) &^ (Align - 1) }

// Buffer returns n zero bytes at an address that a direct file accepts.
func Buffer(n int64) []byte {
	b := make([]byte, n+Align)
	skip := int64(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) % Align)
	return b[skip : skip+n : skip+n]
}

// With runs use on an existing file, and closes it.
func With(folder FS, name string, mode Mode, use func(File) error) error {
	f, err := folder.Open(name, mode)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

// Publish makes a direct file, lets fill write it, and gives it its name. After a
// power loss the name leads to all of the new file, or to what it did before.
func Publish(folder FS, name string, fill func(File) error) error {
	temp := name + TempSuffix
	f, err := folder.Create(temp, Direct)
	if err != nil {
		return err
	}
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = folder.Rename(temp, name)
	}
	if err != nil {
		return errors.Join(err, Discard(folder, temp))
	}
	return folder.SyncDir()
}

// WriteFile publishes a file that holds the parts, joined.
func WriteFile(folder FS, name string, parts ...[]byte) error {
	var size int64
	for _, part := range parts {
		size += int64(len(part))
	}
	return Publish(folder, name, func(f File) error {
		if size == 0 {
			return nil
		}
		if err := f.Allocate(RoundUp(size)); err != nil {
			return err
		}
		step := Buffer(min(RoundUp(size), writeStep))
		var rest []byte
		for at := int64(0); at < size; at += writeStep {
			n := min(size-at, writeStep)
			for filled := 0; filled < int(n); {
				if len(rest) == 0 {
					rest, parts = parts[0], parts[1:]
				}
				copied := copy(step[filled:], rest)
				rest, filled = rest[copied:], filled+copied
			}
			if _, err := f.WriteAt(step[:RoundUp(n)], at); err != nil {
				return err
			}
		}
		return f.Truncate(size)
	})
}

// Resync writes part of a file again, and syncs it. Recovery needs this for bytes that
// it can read and that may not be durable: after a failed sync, the kernel keeps the
// pages in its cache and never writes them again. A full file system that copies on write
// refuses that, and it is then enough if the device is seen to have the bytes. If it lacks them, the cache
// is emptied, so that the file reads as after a power loss.
func Resync(folder FS, name string, mode Mode, from, to int64) error {
	from -= from % Align
	return With(folder, name, mode, func(f File) error {
		refusal := rewrite(f, Buffer(min(max(to-from, 0), writeStep)), from, to)
		if refusal != nil && !IsFull(refusal) {
			return refusal
		}
		if err := f.Sync(); err != nil || refusal == nil {
			return err
		}
		if !isStored(folder, name, f, from, to) {
			f.Evict(0, 0)
			return refusal
		}
		return nil
	})
}

// isStored reports whether the device has what an open file shows of a range. That is read first, since
// to ask the device may empty the cache.
func isStored(folder FS, name string, f File, from, to int64) bool {
	shown, err := sumOf(f, from, to)
	var stored []byte
	if err == nil {
		err = With(folder, name, Stored, func(device File) (err error) {
			stored, err = sumOf(device, from, to)
			return err
		})
	}
	return err == nil && bytes.Equal(shown, stored)
}

func sumOf(f File, from, to int64) ([]byte, error) {
	sum, buffer := sha256.New(), Buffer(writeStep)
	for at := from; at < to; at += writeStep {
		want := min(writeStep, to-at)
		if n, err := f.ReadAt(buffer[:RoundUp(want)], at); int64(n) < want {
			return nil, err
		}
		sum.Write(buffer[:want])
	}
	return sum.Sum(nil), nil
}

// rewrite passes over unreadable pages: they are damage, which is dealt with where it is read.
func rewrite(f File, buffer []byte, from, to int64) (err error) {
	for at := from; at < to && err == nil; at += int64(len(buffer)) {
		step := buffer[:min(int64(len(buffer)), to-at)]
		if ReadFull(f, step, at) == nil {
			_, err = f.WriteAt(step, at)
		} else if len(step) > Align {
			err = rewrite(f, step[:Align], at, at+int64(len(step)))
		}
	}
	return err
}

// ReadFile returns all of a file.
func ReadFile(folder FS, name string) (data []byte, err error) {
	err = With(folder, name, Cached, func(f File) error {
		size, err := f.Size()
		if err == nil {
			data, err = ReadRange(f, 0, size)
		}
		return err
	})
	return data, err
}

// ReadRange reads from a cached file. If the file ends first, the error is io.ErrUnexpectedEOF.
func ReadRange(f io.ReaderAt, offset, length int64) ([]byte, error) {
	b := make([]byte, length)
	return b, ReadFull(f, b, offset)
}

// ReadFull fills b. If the file ends first, the error is io.ErrUnexpectedEOF.
func ReadFull(f io.ReaderAt, b []byte, offset int64) error {
	n, err := f.ReadAt(b, offset)
	switch {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return err
}

// Discard removes a file, if it exists.
func Discard(folder FS, name string) error {
	if err := folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Shrink frees all but the start of a file that is no longer wanted, step by step.
func Shrink(f File) error {
	size, err := f.Size()
	for ; size > discardStep && err == nil; size -= discardStep {
		err = f.Truncate(RoundUp(size - discardStep))
	}
	return err
}

// DiscardSlowly is Discard for a file that may be large. Freeing much space at once can hold up
// every write to the disk, so it shortens the file step by step, under a temporary name.
func DiscardSlowly(folder FS, name string) error {
	temp := name + ".old" + TempSuffix
	err := With(folder, name, Direct, func(f File) error {
		size, err := f.Size()
		if err != nil || size <= discardStep {
			return err
		}
		if err = folder.Rename(name, temp); err == nil {
			name, err = temp, folder.SyncDir()
		}
		if err != nil {
			return err
		}
		return Shrink(f)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !IsFull(err) {
		return err
	}
	return Discard(folder, name)
}
