package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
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
	return f.write(ctx, name, "", data, os.Rename)
}

// write has rename give an object's name to a synced file, whose own ends with a suffix.
func (f folder) write(ctx context.Context, name, suffix string, data []byte, rename func(temp, path string) error) error {
	return f.at(ctx, name, func(path string) error {
		unfinished := filepath.Join(string(f), unfinishedFolder)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o750), os.MkdirAll(unfinished, 0o750)); err != nil {
			return err
		}
		sweep(unfinished)
		temp := filepath.Join(unfinished, rand.Text()+suffix)
		file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
			err = rename(temp, path)
		}
		if err != nil {
			return errors.Join(err, os.RemoveAll(temp))
		}
		return disk.SyncName(path)
	})
}

func (f folder) Replace(ctx context.Context, name string, old, data []byte) error {
	return f.write(ctx, name, fmt.Sprintf(".%x", sha256.Sum256([]byte(name))), data, func(temp, path string) error {
		// A lock would let a frozen writer stop the others. So each removes its rivals' files before it looks, and those can then no longer be renamed.
		entries, err := os.ReadDir(filepath.Dir(temp))
		for _, e := range entries {
			if err == nil && e.Name() != filepath.Base(temp) && filepath.Ext(e.Name()) == filepath.Ext(temp) {
				err = f.Delete(ctx, unfinishedFolder+"/"+e.Name())
			}
		}
		if err != nil {
			return err
		}
		stored, err := f.Get(ctx, name, 0, int64(len(old))+1)
		if err == nil && !bytes.Equal(stored, old) {
			return ErrReplaced
		} else if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrUnreadable) {
			return err
		}
		if err = os.Rename(temp, path); errors.Is(err, fs.ErrNotExist) {
			return ErrReplaced
		}
		return err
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

func (f folder) Folders(ctx context.Context) (names []string, _ error) {
	err := f.at(ctx, ".", func(path string) error {
		entries, err := os.ReadDir(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, e := range entries {
			if info, err := os.Stat(filepath.Join(path, e.Name())); err == nil && info.IsDir() { // it may be a link to one
				names = append(names, e.Name())
			}
		}
		return err
	})
	return names, err
}

func (folder) CheckErases(context.Context, string, string) (int, error) { return 0, nil }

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
