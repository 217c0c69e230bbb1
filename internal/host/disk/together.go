package disk

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// Together has some files published side by side, and syncs the folder once for them all. Each call of
// publish must use the folder that it is given. No file is durable until Together has returned nil for it.
func Together(folder FS, count int, publish func(index int, folder FS) error) []error {
	failures := make([]error, count)
	if count == 0 {
		return nil
	}
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)) - 1; i < count; i = int(taken.Add(1)) - 1 {
			failures[i] = publish(i, syncedLater{folder})
		}
	}
	var others sync.WaitGroup
	for range min(folder.Overlap(), count) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	unsynced := folder.SyncDir()
	for i := range failures {
		failures[i] = cmp.Or(unsynced, failures[i])
	}
	return failures
}

type syncedLater struct{ FS }

func (syncedLater) SyncDir() error { return nil }
