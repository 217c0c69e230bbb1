package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// backupLife is how long a backup is read as it was, or taken to be absent, though its archiver may have freshened it.
const backupLife = 30 * time.Second

type pieceKey string

// Backup implements datadir.Archive. It opens one in the background, so that a dead bucket does not hold up repair from peers.
func (a *Archive) Backup(use func(*datadir.Dir)) {
	if view := a.backup.Load(); view != nil {
		defer a.surviveMalformed()
		use(view.Dir)
	} else if b := a.bucket.Load(); b != nil && !a.backupTried.Swap(true) {
		go a.openBackup(b)
	}
}

func (a *Archive) openBackup(b *blocks) {
	defer func() {
		time.AfterFunc(backupLife, func() {
			a.backup.Store(nil)
			a.backupTried.Store(false)
		})
	}()
	defer a.surviveMalformed()
	files, err := a.backupFiles(&brittle{Bucket: b.Bucket}, b.url)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrNotFound) || a.note(err) {
		return
	}
	if view, err := datadir.OpenView(files); !a.note(err) && err == nil && view.Manifest != nil {
		a.backup.Store(view)
	}
}

// surviveMalformed is needed since a folder's files have checksums against rot, and none against malice.
func (a *Archive) surviveMalformed() {
	if cause := recover(); cause != nil {
		a.note(fmt.Errorf("its backup is malformed: %v", cause))
	}
}

// brittle fails at once after its first failure, or each of a chapter's bundles would wait for a dead bucket.
type brittle struct {
	bucket.Bucket
	failed atomic.Pointer[error]
}

func (b *brittle) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := b.failed.Load(); err != nil {
		return nil, *err
	}
	got, err := b.Bucket.Get(ctx, name, offset, length)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		b.failed.Store(&err)
	}
	return got, err
}

func (a *Archive) backupFiles(b bucket.Bucket, url string) (files, error) {
	all := files{}
	if bucket.IsFolder(url) {
		entries, err := os.ReadDir(filepath.Join(url, archive.BackupFolder))
		for _, e := range entries {
			if info, err := e.Info(); err == nil {
				all[e.Name()] = file{
					size: func() (int64, error) { return info.Size(), nil },
					get: func(at, length int64) ([]byte, error) {
						return b.Get(a.ctx, archive.BackupFolder+"/"+e.Name(), at, length)
					},
				}
			}
		}
		return all, err
	}
	list, err := archive.BackupFiles(a.ctx, b, a.cfg.Trust.Chain())
	for _, f := range list {
		get := func(at, _ int64) ([]byte, error) {
			if at < 0 || at/archive.BackupPiece >= int64(len(f.Pieces)) {
				return nil, nil
			}
			n := int(at / archive.BackupPiece)
			piece, err := load(a.stored, pieceKey(f.Pieces[n]), func() ([]byte, int64, error) {
				piece, err := archive.ReadBackupPiece(a.ctx, b, f, n)
				return piece, int64(len(piece)), err
			})
			return piece[min(at%archive.BackupPiece, int64(len(piece))):], err
		}
		all[f.Name] = file{get: get, size: func() (int64, error) {
			last := int64(max(len(f.Pieces)-1, 0)) * archive.BackupPiece
			rest, err := get(last, 0)
			return last + int64(len(rest)), err
		}}
	}
	return all, err
}

// files is a disk.FS that can only be read.
type files map[string]file

func (f files) Open(name string, _ disk.Mode) (disk.File, error) {
	if found, ok := f[name]; ok {
		return found, nil
	}
	return nil, fs.ErrNotExist
}

func (f files) List() ([]string, error)                   { return slices.Sorted(maps.Keys(f)), nil }
func (files) Create(string, disk.Mode) (disk.File, error) { return nil, fs.ErrPermission }
func (files) Rename(_, _ string) error                    { return fs.ErrPermission }
func (files) Remove(string) error                         { return fs.ErrPermission }
func (files) SyncDir() error                              { return nil }
func (files) Overlap() int                                { return 1 }
func (files) SyncDisk() error                             { return nil }
func (files) Space() (free, total int64, _ error)         { return 0, 0, nil }
func (files) Inodes() (free, total int64, _ error)        { return 0, 0, nil }

type file struct {
	disk.File // for writing, which nothing does
	size      func() (int64, error)
	get       func(at, length int64) ([]byte, error) // gives some bytes, unless the file has ended
}

func (f file) ReadAt(into []byte, at int64) (n int, _ error) {
	for n < len(into) {
		got, err := f.get(at+int64(n), int64(len(into)-n))
		if err != nil || len(got) == 0 {
			return n, cmp.Or(err, io.EOF)
		}
		n += copy(into[n:], got)
	}
	return n, nil
}

func (f file) Size() (int64, error) { return f.size() }
func (file) Close() error           { return nil }
func (file) Prefetch(_, _ int64)    {}
func (file) Evict(_, _ int64)       {}
