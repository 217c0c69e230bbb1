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
	"syscall"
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
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o750), os.MkdirAll(unfinished, 0o750)); err != nil {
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
		return disk.SyncName(path)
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
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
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

func (f folder) List(ctx context.Context, below string, visit func(string) bool) error {
	return f.at(ctx, below, func(string) error {
		return fs.WalkDir(os.DirFS(string(f)), below, func(name string, e fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err == nil && !e.IsDir() && !visit(name) {
				return fs.SkipAll
			}
			return cmp.Or(err, ctx.Err())
		})
	})
}

func (f folder) Sync(ctx context.Context) error {
	return f.at(ctx, ".", func(path string) error {
		dir, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return errors.Join(syncFileSystem(dir), dir.Close()) // there may be millions of files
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
