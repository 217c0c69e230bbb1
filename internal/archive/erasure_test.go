package archive

import (
	"context"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
)

func TestAnAgeIsRefusedInABucketThatKeepsOldVersionsUnlessThoseAreWanted(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		b := newMemory()
		b.versioned.Store(true)
		c.wantWhole(c.archive(b), 0)
		c.config.ArchiveAge = c.seal(2).Time - c.seal(0).Time
		a := c.archiver(b, 0)
		a.Patience = 0
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		wantError(c, a.Run(ctx), "archive_age of "+topic+" would erase nothing")
		c.wantWhole(b, 0)
		a = c.archiver(b, 0)
		a.KeepOldVersions = true
		must(c, a.Run(c.Context()))
		c.wantWhole(b, 1)
	})
}

func TestARunningArchiverWaitsWhileItsBucketKeepsOldVersions(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		c.config.ArchiveAge = int64(time.Hour)
		b := newMemory()
		c.keepArchiving(b, 1)
		renews := func() bool {
			time.Sleep(2 * renewEvery)
			must(c, b.Delete(c.Context(), topicsObject)) // which comes back with each head
			time.Sleep(2 * renewEvery)
			_, err := listedTopics(c.Context(), b)
			return err == nil
		}
		for _, versioned := range []bool{true, false} {
			if b.versioned.Store(versioned); renews() == versioned {
				c.Errorf("with versions kept (%v), it works: %[1]v", versioned)
			}
		}
	})
}

// onlyTopicsErased is a versioned bucket whose lifecycle rules leave out the backup.
type onlyTopicsErased struct{ *memory }

func (onlyTopicsErased) CheckErases(_ context.Context, folder, _ string) (int, error) {
	if folder == BackupFolder {
		return 0, bucket.ErrKeepsVersions
	}
	return 30, nil
}

func TestAnAgeIsRefusedWhereOldBackupsWouldKeepItsEvents(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		c.config.ArchiveAge = int64(time.Hour)
		b := onlyTopicsErased{newMemory()}
		a := c.archiver(b, 0)
		examine := func() (int, error) {
			folders, err := Folders(c.Context(), b, a.Source.Trust().Cluster(), 0)
			must(c, err)
			return CheckErases(c.Context(), b, a.Source.Trust().Cluster(), folders...)
		}
		must(c, a.Run(c.Context()))
		if days, err := examine(); days != 30 || err != nil {
			c.Errorf("with no backup, old versions stay for %d days: %v", days, err)
		}
		a.BacksUp = true
		wantError(c, a.Run(c.Context()), "would erase nothing")
		wantError(c, (&upload{Archiver: a}).run(c.Context()), "would erase nothing")
		b.objects[BackupFolder+"/"+recentList] = []byte("an earlier release's")
		_, err := examine()
		wantError(c, err, "would erase nothing")
	})
}

// topicsUntold cannot yet say whether a topic's folder is replicated.
type topicsUntold struct{ onlyTopicsErased }

func (b topicsUntold) CheckErases(ctx context.Context, folder, witness string) (int, error) {
	if folder != BackupFolder {
		return 0, bucket.ErrUntold
	}
	return b.onlyTopicsErased.CheckErases(ctx, folder, witness)
}

func TestAFolderOfWhichNothingIsKnownHidesNoRefusalOfAnother(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		c.config.ArchiveAge = int64(time.Hour)
		a := c.archiver(topicsUntold{onlyTopicsErased{newMemory()}}, 0)
		a.BacksUp = true
		wantError(c, a.Run(c.Context()), "would erase nothing")
	})
}
