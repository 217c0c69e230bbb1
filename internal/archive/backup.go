package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Steps lack relays' headers and refused batches, so no broker can start from them. A bucket therefore may also
// have a backup's files, unchanged, in pieces that are named by their hashes. A signed list makes them count.
const (
	// BackupFolder is no topic's name.
	BackupFolder = "_backup"
	backupList   = "files"
	// BackupPiece is the size of all but a file's last.
	BackupPiece = 16 << 20

	domainBackup identity.Domain = "tallylog/archive-backup/1"
)

func pieceObject(hash []byte) string { return fmt.Sprintf("%x", hash) }

func (f folder) backupList(ctx context.Context, chain *identity.Chain) (*wire.ArchiveBackup, wire.MemberID, error) {
	signed, list := &wire.ArchiveSigned{}, &wire.ArchiveBackup{}
	b, err := f.get(ctx, backupList, 0, maxObject)
	if err != nil {
		return nil, 0, err
	} else if wire.Decode(b, signed) == nil && wire.DecodeAtMost(maxHeadFields<<2, signed.Body, list) == nil {
		if chain, _ = chain.Follow(list.Chain...); vouched(chain.Cluster(), domainBackup, signed) {
			return list, wire.MemberID(signed.Member), nil
		}
	}
	return nil, 0, f.changed(backupList)
}

// PutBackup replaces the bucket's backup with the one in a folder, which nothing may change meanwhile. It sends only new pieces.
func (a *Archiver) PutBackup(ctx context.Context, dir string) error {
	chain, err := a.Source.Chain(ctx)
	files, unread := os.ReadDir(dir)
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	f, list, needed := folder{a.Bucket, BackupFolder}, &wire.ArchiveBackup{Chain: chain.Links()}, map[string]bool{}
	for _, file := range files {
		pieces, err := f.putFile(ctx, filepath.Join(dir, file.Name()))
		if list.Files = append(list.Files, &wire.ArchiveFile{Name: file.Name(), Pieces: pieces}); err != nil {
			return err
		}
		for _, hash := range pieces {
			needed[pieceObject(hash)] = true
		}
	}
	old, _, _ := f.backupList(ctx, chain) // the pieces of one that cannot be read are left
	if _, err := a.putSigned(ctx, f, backupList, domainBackup, list); err != nil {
		return err
	}
	var spent []string
	for _, file := range old.GetFiles() {
		for _, hash := range file.Pieces {
			spent = append(spent, pieceObject(hash))
		}
	}
	return f.delete(ctx, slices.DeleteFunc(spent, func(name string) bool { return needed[name] }))
}

func (f folder) putFile(ctx context.Context, path string) (pieces [][]byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	err = all(inOrder(ctx, between(0, uint64(size+BackupPiece-1)/BackupPiece), eighth, func(ctx context.Context, n uint64) ([]byte, error) {
		piece := make([]byte, min(BackupPiece, size-int64(n)*BackupPiece))
		if _, err := file.ReadAt(piece, int64(n)*BackupPiece); err != nil {
			return nil, err
		}
		hash := sha256.Sum256(piece)
		if end, err := f.get(ctx, pieceObject(hash[:]), int64(len(piece)-1), 2); err == nil && len(end) == 1 {
			return hash[:], nil
		}
		return hash[:], f.put(ctx, pieceObject(hash[:]), piece)
	}), func(hash []byte) { pieces = append(pieces, hash) })
	return pieces, err
}

// Restore writes a bucket's backup into a folder that it makes. A broker believes a backup, so it must be signed for a member that the caller names.
func Restore(ctx context.Context, b bucket.Bucket, chain *identity.Chain, member wire.MemberID, dir string, progress func(done, total uint64)) error {
	f := folder{b, BackupFolder}
	list, signer, err := f.backupList(ctx, chain)
	if err != nil {
		return err
	} else if signer != member {
		return fmt.Errorf("the backup was stored by %s: give that as --archived-by if you trust it", chain.Cluster().Member(signer).GetName())
	}
	temp, err := os.MkdirTemp(filepath.Dir(dir), filepath.Base(dir)+".partial-")
	for i := 0; i < len(list.Files) && err == nil; i++ {
		err = f.getFile(ctx, filepath.Join(temp, filepath.Base(list.Files[i].Name)), list.Files[i].Pieces)
		progress(uint64(i+1), uint64(len(list.Files)))
	}
	if err == nil {
		err = os.Rename(temp, dir)
	}
	return errors.Join(err, os.RemoveAll(temp))
}

func (f folder) getFile(ctx context.Context, path string, pieces [][]byte) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	return all(inOrder(ctx, between(0, uint64(len(pieces))), eighth, func(ctx context.Context, n uint64) (int, error) {
		piece, err := f.get(ctx, pieceObject(pieces[n]), 0, BackupPiece)
		if hash := sha256.Sum256(piece); err != nil {
			return 0, err
		} else if !slices.Equal(hash[:], pieces[n]) {
			return 0, f.changed(pieceObject(pieces[n]))
		}
		return file.WriteAt(piece, int64(n)*BackupPiece)
	}), func(int) {})
}
