package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// CheckErases fails with bucket.ErrKeepsVersions if any of some folders has events with an archive_age, and the bucket would only hide
// what is past that. Otherwise it returns the most days for which those stay hidden. A folder is a topic's, or BackupFolder, which has all topics.
func CheckErases(ctx context.Context, b bucket.Bucket, c *identity.Cluster, folders ...string) (days int, err error) {
	type place struct{ topic, folder, witness string }
	var aged []place
	for _, t := range c.Config.Topics {
		if t.ArchiveAge > 0 && slices.Contains(folders, t.Name) {
			aged = append(aged, place{t.Name, t.Name, headObject})
		}
	}
	if i := slices.IndexFunc(c.Config.Topics, func(t *wire.Topic) bool { return t.ArchiveAge > 0 }); i >= 0 && slices.Contains(folders, BackupFolder) {
		aged = append(aged, place{c.Config.Topics[i].Name, BackupFolder, recentList})
	}
	var untold atomic.Bool // of some folder, which must not hide what is known of a later one
	err = all(inOrder(ctx, each(aged), eighth, func(ctx context.Context, p place) (int, error) {
		days, err := b.CheckErases(ctx, p.folder, p.witness)
		if errors.Is(err, bucket.ErrUntold) {
			untold.Store(true)
			return days, nil
		}
		if errors.Is(err, bucket.ErrKeepsVersions) {
			err = fmt.Errorf("the archive_age of %s would erase nothing, since %w: mend that, or give --keep-old-versions", p.topic, err)
		}
		return days, err
	}), func(more int) { days = max(days, more) })
	if err == nil && untold.Load() {
		err = bucket.ErrUntold
	}
	return days, err
}

// Folders returns those of Topics, and BackupFolder if the bucket has a backup.
func Folders(ctx context.Context, b bucket.Bucket, c *identity.Cluster, m wire.MemberID) ([]string, error) {
	names, err := Topics(ctx, b, c, m, true)
	if err != nil {
		return nil, err
	}
	if _, err = (folder{b, BackupFolder}).get(ctx, recentList, 0, 1); errors.Is(err, bucket.ErrNotFound) {
		return names, nil
	}
	return append(names, BackupFolder), nil // even if the key may not see it
}

func (a *Archiver) checkErases(ctx context.Context, names ...string) error {
	if a.KeepOldVersions {
		return nil
	}
	_, err := CheckErases(ctx, a.Bucket, a.Source.Trust().Cluster(), names...)
	if errors.Is(err, bucket.ErrUntold) { // the first head will tell
		return nil
	}
	return err
}

// recheckErases notices a later vote, or a change to the bucket. That stops only this topic, and only until it is mended.
func (k *keeper) recheckErases(ctx context.Context, c *identity.Cluster) error {
	if identity.Named(c.Config.Topics, k.name).GetArchiveAge() == 0 || time.Since(k.erases) < renewEvery {
		return nil
	}
	err := k.checkErases(ctx, k.name)
	if err == nil {
		k.erases = time.Now()
	}
	return err
}
