package archive

import (
	"context"
	"testing"
	"time"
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
