package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const keepBackup = "so it may hold events that the cluster does not have, and is left as it is: " +
	"move everything under " + BackupFolder + " to the same name under another URL, where tallylog archive restore can fetch it, and the next run stores a new one"

// history is what a backup knows of its own. A datadir.View is one.
type history interface {
	Reach() *wire.BackupReach
	Contradicts(earlier *wire.BackupReach) (bool, error)
}

// upload is one backup on its way to the bucket.
type upload struct {
	*Archiver
	backups
	history
	from  disk.FS
	names []string
	// stored has the objects that it has put, whether or not a list came to need them.
	stored []string
}

// PutBackup returns once the bucket has the backup in a folder, or a later one, and that is whole. It reads back the pieces that
// are there, and sends only those that are new or damaged. It never replaces a backup that may have what the folder's history lacks.
func (a *Archiver) PutBackup(ctx context.Context, path string) (err error) {
	dir, err := disk.ReadDir(path) // whose lock keeps another archiver from freshening it meanwhile
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	view, err := datadir.OpenView(dir)
	entries, unread := os.ReadDir(path)
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	u := &upload{Archiver: a, history: view, from: dir}
	for _, e := range entries {
		if !e.IsDir() { // such as lost+found
			u.names = append(u.names, e.Name())
		}
	}
	return u.run(ctx)
}

func (u *upload) run(ctx context.Context) error {
	if err := u.checkErases(ctx, BackupFolder); err != nil {
		return err
	}
	chain, err := u.Source.Chain(ctx)
	for u.backups = backupsIn(u.Bucket, chain); err == nil; {
		if err = u.attempt(ctx); !errors.Is(err, errOvertaken) {
			break
		}
		err = sleep(ctx, rand.N(pollEvery)) //nolint:gosec // it only keeps two archivers out of step
	}
	return err
}

func (u *upload) attempt(ctx context.Context) error {
	base, err := u.present(ctx)
	if err != nil {
		return err
	}
	later, err := u.judge(base)
	next := base
	if err == nil && !later {
		next, err = u.send(ctx, base)
	} else if err == nil && len(u.stored) == 0 {
		return u.verify(ctx)
	}
	if err != nil {
		return err
	}
	turn, err := u.takeTurn(ctx, base.GetTurn())
	if err != nil {
		return err
	}
	// Another list may have let go of pieces that this one would name.
	if now, err := u.present(ctx); err != nil || now.GetTurn() != base.GetTurn() {
		return cmp.Or(err, errOvertaken)
	}
	if err = u.publish(ctx, turn, base, next); err == nil && later { // which was only to delete what this run had sent
		err = u.verify(ctx)
	}
	return err
}

// present returns the bucket's list, if it has one.
func (u *upload) present(ctx context.Context) (backupList, error) {
	list, err := u.newest(ctx)
	if err == nil && list.Reach == nil {
		list.Reach, err = datadir.ReachOf(func(name string) ([]byte, error) { return u.readFile(ctx, list, name) })
		if now, _ := u.newest(ctx); isFault(err) && now.GetTurn() > 0 {
			return list, errOvertaken
		}
	}
	if errors.Is(err, errNoBackup) {
		return backupList{}, nil
	} else if isFault(err) || errors.Is(err, datadir.ErrDamaged) {
		err = fmt.Errorf("the backup in the bucket is damaged or another cluster's (%w), %s", err, keepBackup)
	}
	return list, err
}

var errRecovered = errors.New("the cluster has been recovered since the backup in the bucket was taken, " + keepBackup)

// judge fails unless the bucket's backup is of the same history, and reports whether it has more of that.
func (u *upload) judge(list backupList) (later bool, _ error) {
	mine, theirs := u.Reach(), list.GetReach()
	if theirs == nil {
		return false, nil
	}
	c, err := u.chain.Cluster().Opened(mine.Opening)
	if later = theirs.Height > mine.Height; later {
		c = u.Source.Trust().Cluster() // an upgrade may have come between the two
	}
	switch {
	case err != nil:
		return false, err
	case !datadir.KeptIn(c, theirs) || !datadir.KeptIn(c, mine):
		return false, errRecovered
	case later && theirs.Time < mine.Time:
		return false, errors.New("the backup in the bucket is ahead of the cluster, " + keepBackup)
	case later && (list.signer != u.Credential.Member || !list.current):
		return false, fmt.Errorf("%s has been written by another archiver, of %s: each member needs an archive of its own", BackupFolder, c.Member(list.signer).GetName())
	case later:
		return true, nil
	}
	other, err := u.Contradicts(theirs)
	if other {
		err = errors.New("the blocks of the backup in the bucket are not the cluster's, " + keepBackup)
	}
	return false, err
}

// send returns a list of the folder, once the bucket has a sound copy of each piece.
func (u *upload) send(ctx context.Context, base backupList) (backupList, error) {
	list, turns := backupList{ArchiveBackup: &wire.ArchiveBackup{Reach: u.Reach()}}, map[string]uint64{}
	for _, p := range piecesOf(base.GetFiles()...) {
		turns[p.sum()] = p.turn()
	}
	for _, name := range u.names {
		if err := disk.With(u.from, name, disk.Cached, func(f disk.File) error {
			size, err := f.Size()
			count := (size + BackupPiece - 1) / BackupPiece
			file := &wire.ArchiveFile{Name: name, Pieces: make([][]byte, count), Turns: make([]uint64, count)}
			list.Files = append(list.Files, file)
			return cmp.Or(err, all(inOrder(ctx, each(piecesOf(file)), eighth, func(ctx context.Context, p filePiece) (any, error) {
				data, err := disk.ReadRange(f, p.offset(), min(BackupPiece, size-p.offset()))
				if err != nil {
					return nil, err
				}
				file.Pieces[p.n], file.Turns[p.n] = new(sha256.Sum256(data))[:], base.GetTurn()
				if turn, ok := turns[p.sum()]; ok {
					file.Turns[p.n] = turn
				}
				return nil, u.ensure(ctx, p.object(), data)
			}), func(any) {}))
		}); err != nil {
			return list, err
		}
	}
	u.stored = union(u.stored, list.objects())
	return list, nil
}

// publish makes the files of the next list the backup, and deletes what only others needed.
func (u *upload) publish(ctx context.Context, turn uint64, base, next backupList) error {
	spent, needed := slices.Concat(base.objects(), base.GetSpent(), u.stored), next.objects()
	for n := base.GetTurn(); n < turn; n++ {
		spent = append(spent, listObject(n), takerObject(n+1))
	}
	spent = slices.DeleteFunc(union(spent), func(name string) bool {
		_, found := slices.BinarySearch(needed, name)
		return found
	})
	u.stored = append(u.stored, listObject(turn))
	list := &wire.ArchiveBackup{Chain: u.chain.Links(), Files: next.Files, Turn: turn, Reach: next.Reach, Spent: spent}
	store := func() error {
		object, err := u.putSigned(ctx, u.folder, listObject(turn), domainBackup, list)
		if err == nil {
			err = u.put(ctx, recentList, object)
		}
		return err
	}
	if err := store(); err != nil {
		return err
	} else if later, err := u.begun(ctx, turn+1); err != nil || later {
		return cmp.Or(err, errOvertaken)
	} else if err := u.delete(ctx, union(spent, u.strays(ctx, turn, needed))); err != nil {
		return err
	}
	list.Spent = nil
	return store()
}

// strays returns the pieces that runs stored before a turn, and were killed before they could list. Those that the bucket fails to list only stay for longer.
func (b backups) strays(ctx context.Context, turn uint64, needed []string) (names []string) {
	_ = b.bucket.List(ctx, b.name, func(name string) bool {
		name = strings.TrimPrefix(name, b.name+"/")
		p := filePiece{&wire.ArchiveFile{Pieces: [][]byte{nil}, Turns: []uint64{0}}, 0}
		_, _ = fmt.Sscanf(name, "%x-%d", &p.file.Pieces[0], &p.file.Turns[0]) // a name may end before its turn
		if _, found := slices.BinarySearch(needed, name); !found && len(p.sum()) == sha256.Size && p.object() == name && p.turn() < turn {
			names = append(names, name)
		}
		return true
	})
	return names
}
