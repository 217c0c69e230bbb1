package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Steps lack relays' headers and refused batches, so no broker can start from them. A bucket therefore may also
// have a backup's files, unchanged, in pieces. A signed list makes them count.
//
// A bucket has no locks, and any archiver's put or delete may land after any delay. Three rules make that harmless:
//
//   - Each list is stored in a numbered turn, which at most one archiver gets, and the highest list is the backup.
//     So a late list replaces nothing.
//   - An archiver deletes only if no later turn had begun once its list was stored. So all later lists build on that one.
//   - A new piece's name has the turn of the list that it builds on. So no later list takes up a name that is being deleted.
const (
	// BackupFolder is no topic's name.
	BackupFolder = "_backup"
	recentList   = "files"
	// BackupPiece is the size of all but a file's last.
	BackupPiece = 16 << 20

	domainBackup identity.Domain = "tallylog/archive-backup/1"
)

var errNoBackup = fmt.Errorf("the archive has no backup: %w", bucket.ErrNotFound)

func listObject(turn uint64) string  { return fmt.Sprintf("lists/%d", turn) }
func turnObject(turn uint64) string  { return fmt.Sprintf("turns/%d", turn) }
func takerObject(turn uint64) string { return fmt.Sprintf("takers/%d", turn) }

// filePiece is the nth of a file.
type filePiece struct {
	file *wire.ArchiveFile
	n    int
}

func piecesOf(files ...*wire.ArchiveFile) (pieces []filePiece) {
	for _, file := range files {
		for n := range file.Pieces {
			pieces = append(pieces, filePiece{file, n})
		}
	}
	return pieces
}

func (p filePiece) sum() string   { return string(p.file.Pieces[p.n]) }
func (p filePiece) turn() uint64  { return lane.At(p.file.Turns, p.n) }
func (p filePiece) offset() int64 { return int64(p.n) * BackupPiece }

func (p filePiece) object() string {
	if p.turn() == 0 {
		return fmt.Sprintf("%x", p.sum())
	}
	return fmt.Sprintf("%x-%d", p.sum(), p.turn())
}

func (p filePiece) read(ctx context.Context, f folder) ([]byte, error) {
	data, err := f.get(ctx, p.object(), 0, BackupPiece+1)
	if sum := sha256.Sum256(data); err == nil && string(sum[:]) != p.sum() {
		return nil, f.changed(p.object())
	}
	return data, err
}

// backupList is one that an archiver of the cluster signed. The zero value stands for none.
type backupList struct {
	*wire.ArchiveBackup
	signer wire.MemberID
	// current is set if the signer's certificate still counts.
	current bool
}

func (l backupList) objects() (names []string) {
	for _, p := range piecesOf(l.GetFiles()...) {
		names = append(names, p.object())
	}
	return union(names)
}

// backups is the part of a bucket that has a cluster's backup.
type backups struct {
	folder
	chain *identity.Chain
}

func backupsIn(b bucket.Bucket, chain *identity.Chain) backups {
	return backups{folder{b, BackupFolder}, chain}
}

func (b backups) readList(ctx context.Context, name string) (backupList, error) {
	signed, list := &wire.ArchiveSigned{}, &wire.ArchiveBackup{}
	stored, err := b.get(ctx, name, 0, maxObject)
	if err != nil {
		return backupList{}, err
	} else if wire.Decode(stored, signed) == nil && wire.DecodeAtMost(maxHeadFields<<2, signed.Body, list) == nil && (name == recentList || name == listObject(list.Turn)) {
		signedUnder := func(c *identity.Cluster) bool { return vouched(c, domainBackup, signed) }
		if chain, _ := b.chain.Follow(list.Chain...); slices.ContainsFunc(chain.Clusters(), signedUnder) {
			return backupList{list, wire.MemberID(signed.Member), signedUnder(chain.Cluster())}, nil
		}
	}
	return backupList{}, b.changed(name)
}

// newest returns the list that was the backup at some moment of the call.
func (b backups) newest(ctx context.Context) (backupList, error) {
	for {
		recent, unread := b.readList(ctx, recentList)
		if unread == nil && recent.Turn == 0 || unread != nil && !isFault(unread) {
			return recent, unread
		}
		last, err := b.lastTurn(ctx, recent.GetTurn())
		if err != nil {
			return backupList{}, err
		} else if errors.Is(unread, bucket.ErrNotFound) {
			unread = errNoBackup
		}
		// A list goes only once a higher one is there, so one that is found on the way up misses none that was.
		for turn := recent.GetTurn() + 1; turn <= last; turn++ {
			if list, err := b.readList(ctx, listObject(turn)); !errors.Is(err, bucket.ErrNotFound) {
				recent, unread = list, err
			}
			if unread != nil && !isFault(unread) {
				return backupList{}, unread
			}
		}
		if later, err := b.begun(ctx, last+1); err != nil || !later {
			return recent, cmp.Or(err, unread)
		}
	}
}

func (b backups) begun(ctx context.Context, turn uint64) (bool, error) {
	_, err := b.get(ctx, turnObject(turn), 0, 1)
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// lastTurn returns the last that has begun, given one that has.
func (b backups) lastTurn(ctx context.Context, turn uint64) (uint64, error) {
	for ; ; turn++ {
		if begun, err := b.begun(ctx, turn+1); !begun {
			return turn, err
		}
	}
}

// takeTurn returns one after a given one, that nobody else gets. This is Lamport's splitter: of those who find
// that a turn has not begun, only the last to have left its mark can still find that afterwards.
func (b backups) takeTurn(ctx context.Context, turn uint64) (uint64, error) {
	for mark := []byte(rand.Text()); ; {
		last, err := b.lastTurn(ctx, turn)
		if turn = last + 1; err == nil {
			err = b.put(ctx, takerObject(turn), mark)
		}
		if err != nil {
			return 0, err
		}
		var found []byte
		begun, err := b.begun(ctx, turn)
		if err == nil && !begun {
			if err = b.put(ctx, turnObject(turn), []byte{'\n'}); err == nil {
				found, err = b.get(ctx, takerObject(turn), 0, int64(len(mark)))
			}
		}
		if slices.Equal(found, mark) || err != nil && !isFault(err) {
			return turn, err
		}
	}
}
