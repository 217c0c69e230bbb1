package archive

import (
	"context"
	"fmt"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// HoldsUnder is for a server, whose configuration may be later than any that its chain leads to.
func (t *Topic) HoldsUnder(c *identity.Cluster) error {
	now := *t
	if now.Cluster = c; !t.attestedUnder(c) || !now.kept(t.head.Attested.Attested.Query.Height) {
		return fmt.Errorf("%s/%s: %w", t.name, headObject, ErrOutOfDate)
	}
	return nil
}

// BackupFiles lists the backup in a bucket, whichever member signed it.
func BackupFiles(ctx context.Context, b bucket.Bucket, chain *identity.Chain) ([]*wire.ArchiveFile, error) {
	list, err := backupsIn(b, chain).newest(ctx)
	return list.GetFiles(), err
}

// ReadBackupPiece checks nothing, since a damaged piece may still have sound bundles.
func ReadBackupPiece(ctx context.Context, b bucket.Bucket, file *wire.ArchiveFile, n int) ([]byte, error) {
	return folder{b, BackupFolder}.get(ctx, filePiece{file, n}.object(), 0, BackupPiece)
}
