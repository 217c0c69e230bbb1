package archive

import (
	"context"
	"errors"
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

// IsLongest reports whether the archive goes back as far as any that its topic lists must.
func (t *Topic) IsLongest(ctx context.Context) (bool, error) {
	err := t.checkLongest(ctx)
	if errors.Is(err, errLateStart) || isFault(err) {
		return false, nil
	}
	return err == nil, err
}

func (t *Topic) checkLongest(ctx context.Context) error {
	from := t.listing().From
	for _, other := range t.head.Attested.Attested.Answer.GetLanes().GetTopic().GetRetention().GetArchives() {
		from = min(from, other.From)
	}
	return t.checkAbove(ctx, from)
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
