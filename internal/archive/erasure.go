package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// CheckErases fails with bucket.ErrKeepsVersions if any of some topics has an archive_age, and the bucket would only hide what is past that.
func CheckErases(ctx context.Context, b bucket.Bucket, c *identity.Cluster, names ...string) error {
	aged := slices.DeleteFunc(slices.Clone(c.Config.Topics), func(t *wire.Topic) bool { return t.ArchiveAge == 0 || !slices.Contains(names, t.Name) })
	return all(inOrder(ctx, each(aged), eighth, func(ctx context.Context, t *wire.Topic) (any, error) {
		err := b.CheckErases(ctx, t.Name, headObject)
		if errors.Is(err, bucket.ErrKeepsVersions) {
			err = fmt.Errorf("the archive_age of %s would erase nothing, since %w: mend that, or give --keep-old-versions", t.Name, err)
		}
		return nil, err
	}), func(any) {})
}

func (a *Archiver) checkErases(ctx context.Context, names ...string) error {
	if a.KeepOldVersions {
		return nil
	}
	err := CheckErases(ctx, a.Bucket, a.Source.Trust().Cluster(), names...)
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
