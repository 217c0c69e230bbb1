package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// A file is written in unfinishedFolder, and one that stays there for abandonedAfter has lost its writer.
const unfinishedFolder, abandonedAfter = "_unfinished", time.Hour

// folder keeps each object in a file below its path.
type folder string

func (f folder) Put(ctx context.Context, name string, data []byte) error {
	return f.at(ctx, name, func(path string) error {
		unfinished := filepath.Join(string(f), unfinishedFolder)
		if err := cmp.Or(makeFolder(filepath.Dir(path)), makeFolder(unfinished)); err != nil {
			return err
		}
		sweep(unfinished)
		temp := filepath.Join(unfinished, rand.Text())
		file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
			err = os.Rename(temp, path)
		}
		if err != nil {
			return errors.Join(err, os.Remove(temp))
		}
		return syncParent(path)
	})
}

func (f folder) Get(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	err = f.at(ctx, name, func(path string) error {
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", path, ErrNotFound)
		} else if err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil {
			data, err = disk.ReadRange(file, offset, max(min(length, info.Size()-offset), 0))
		}
		return errors.Join(err, file.Close())
	})
	return data, err
}

func (f folder) Delete(ctx context.Context, name string) error {
	return f.at(ctx, name, func(path string) error {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// at runs use on an object's path, and classes its error.
func (f folder) at(ctx context.Context, name string, use func(path string) error) error {
	local, err := filepath.Localize(name)
	if err = errors.Join(ctx.Err(), err); err == nil {
		err = use(filepath.Join(string(f), local))
	}
	switch {
	case disk.IsFull(err):
		return fmt.Errorf("%w: %w", ErrFull, err)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

// sweep reports no error, since others sweep too, and the next one tries again.
func sweep(path string) {
	entries, _ := os.ReadDir(path)
	for _, e := range entries {
		if info, err := e.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(path, e.Name()))
		}
	}
}

// makeFolder is os.MkdirAll for folders that must survive a power loss.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncParent(path)
}

func syncParent(path string) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
