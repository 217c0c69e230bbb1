package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// follow calls use with the backup's list. An archiver may replace that meanwhile and delete pieces, so after a fault it goes on with any later one.
func (b backups) follow(ctx context.Context, use func(backupList) error) error {
	list, err := b.newest(ctx)
	for err == nil {
		turn, fault := list.Turn, use(list)
		if !isFault(fault) {
			return fault
		} else if list, err = b.newest(ctx); err == nil && list.Turn == turn {
			return fault
		}
	}
	return err
}

// readEach calls use with each sound one of some pieces, in order, and returns the faults of the others.
func (b backups) readEach(ctx context.Context, pieces []filePiece, use func(filePiece, []byte) error) error {
	var faults []error
	for take, err := range inOrder(ctx, each(pieces), eighth, func(ctx context.Context, p filePiece) (func() error, error) {
		data, err := p.read(ctx, b.folder)
		if isFault(err) {
			return func() error { return err }, nil
		}
		return func() error { return use(p, data) }, err
	}) {
		if err == nil {
			err = take()
		}
		if isFault(err) {
			faults = append(faults, err)
		} else if err != nil {
			return err
		}
	}
	return errors.Join(faults...)
}

func (b backups) readFile(ctx context.Context, list backupList, name string) (file []byte, err error) {
	err = b.readEach(ctx, slices.DeleteFunc(piecesOf(list.Files...), func(p filePiece) bool { return p.file.Name != name }), func(_ filePiece, data []byte) error {
		file = append(file, data...)
		return nil
	})
	return file, err
}

// verify reads all of the backup, if there is one.
func (b backups) verify(ctx context.Context) error {
	sound, givenUp := map[string]bool{}, false
	err := b.follow(ctx, func(list backupList) error {
		chain, _ := b.chain.Follow(list.Chain...) // a false link only fails to help
		givenUp = list.Reach != nil && !datadir.KeptIn(chain.Cluster(), list.Reach)
		return b.readEach(ctx, slices.DeleteFunc(piecesOf(list.Files...), func(p filePiece) bool { return sound[p.object()] }), func(p filePiece, _ []byte) error {
			sound[p.object()] = true
			return nil
		})
	})
	if err == nil && givenUp {
		return fmt.Errorf("%s: %w", b.name, errRecovered)
	} else if !errors.Is(err, errNoBackup) {
		return err
	}
	begun, err := b.begun(ctx, 1)
	if begun {
		return fmt.Errorf("%s/%s: %w", b.name, recentList, bucket.ErrNotFound)
	}
	return err
}

// Restore writes a bucket's backup into a folder that it makes, and returns once that is durable. The backup must be signed for a member that the caller names.
func Restore(ctx context.Context, b bucket.Bucket, chain *identity.Chain, member wire.MemberID, path string, progress func(done, total uint64)) error {
	temp := filepath.Clean(path) + partialSuffix
	dir, err := disk.OpenDir(temp) // whose lock shows that any earlier run has ended
	if err != nil {
		return err
	}
	if err = backupsIn(b, chain).restore(ctx, member, dir, progress); err == nil {
		err = os.Rename(temp, path)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(temp), dir.Close())
	}
	return errors.Join(disk.SyncName(path), dir.Close())
}

// partialSuffix names the folder that is being filled. It is the same for each run, so that a killed one's takes no room from the next.
const partialSuffix = ".partial-restore"

// restore fills a folder, in place of any files that it has. If the backup is replaced meanwhile, it fetches only what has changed.
func (b backups) restore(ctx context.Context, member wire.MemberID, dir disk.FS, progress func(done, total uint64)) error {
	r := restoration{dir, map[string][]string{}}
	left, err := dir.List()
	for _, name := range left {
		err = errors.Join(err, dir.Remove(name))
	}
	if err != nil {
		return err
	}
	err = b.follow(ctx, func(list backupList) error {
		if list.signer != member {
			return fmt.Errorf("the backup was stored by %s: give that as --archived-by if you trust it", b.chain.Cluster().Member(list.signer).GetName())
		} else if !list.current {
			return errors.New("the certificate that signed the backup no longer counts: tallylog archive run --backup signs it anew or, if that leaves it as it is, give a cluster file from its time")
		} else if err := r.layOut(list.Files); err != nil {
			return err
		}
		pieces := piecesOf(list.Files...)
		total, lacking := len(pieces), slices.DeleteFunc(pieces, func(p filePiece) bool { return r.written[p.file.Name][p.n] == p.sum() })
		done := total - len(lacking)
		return b.readEach(ctx, lacking, func(p filePiece, data []byte) error {
			done++
			progress(uint64(done), uint64(total))
			return r.write(p, data)
		})
	})
	for name := range r.written {
		if err == nil {
			err = disk.With(dir, name, disk.Cached, disk.File.Sync)
		}
	}
	return cmp.Or(err, dir.SyncDir())
}

// restoration is a folder that is being filled.
type restoration struct {
	dir     disk.FS
	written map[string][]string // for each of its files, the sum of each piece that it has
}

// layOut leaves the folder with a list's files and no others. Whatever pieces are not the list's count as unwritten.
func (r restoration) layOut(files []*wire.ArchiveFile) error {
	listed := map[string]bool{}
	for _, file := range files {
		if listed[file.Name] || filepath.Base(file.Name) != file.Name {
			return fmt.Errorf("the backup has a file with the name %q", file.Name)
		}
		old, exists := r.written[file.Name]
		if listed[file.Name] = true; exists && len(file.Pieces) >= len(old) {
			r.written[file.Name] = append(old, make([]string, len(file.Pieces)-len(old))...)
			continue
		}
		if r.written[file.Name] = make([]string, len(file.Pieces)); exists {
			if err := r.dir.Remove(file.Name); err != nil {
				return err
			}
		}
		f, err := r.dir.Create(file.Name, disk.Cached)
		if err == nil {
			err = f.Close()
		}
		if err != nil {
			return err
		}
	}
	for name := range r.written {
		if !listed[name] {
			delete(r.written, name)
			if err := r.dir.Remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r restoration) write(p filePiece, data []byte) error {
	r.written[p.file.Name][p.n] = p.sum()
	return disk.With(r.dir, p.file.Name, disk.Cached, func(f disk.File) error {
		_, err := f.WriteAt(data, p.offset())
		if err == nil && p.n == len(p.file.Pieces)-1 {
			err = f.Truncate(p.offset() + int64(len(data)))
		}
		return err
	})
}
