package disk_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// slowFolder takes a second for a sync, and four files at once.
type slowFolder struct {
	disk.FS
	failure error
}

func (slowFolder) Overlap() int { return 4 }

func (f slowFolder) SyncDir() error {
	time.Sleep(time.Second)
	return f.failure
}

func TestFilesThatArePublishedTogetherOverlapAndFailWithTheirFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publish := func(i int, folder disk.FS) error {
			if time.Sleep(time.Second); i == 1 {
				return disk.ErrFull
			}
			return folder.SyncDir()
		}
		began := time.Now()
		if got := disk.Together(slowFolder{}, 8, publish); !slices.Equal(got, []error{1: disk.ErrFull, 7: nil}) || time.Since(began) != 3*time.Second {
			t.Errorf("after %v: %v", time.Since(began), got)
		}
		failure := errors.New("the sync failed")
		if got := disk.Together(slowFolder{failure: failure}, 2, publish); !slices.Equal(got, []error{failure, failure}) {
			t.Errorf("with no sync of the folder: %v", got)
		}
	})
}
