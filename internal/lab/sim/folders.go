package sim

import (
	"errors"
	"math"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// folders is a copy of a member's disks. Reads of the voter's also look in the stores'.
type folders struct {
	*datadir.Dir
	stores []*datadir.Store
}

func (b *brokerNode) open(folder disk.FS) (*datadir.Dir, error) {
	return datadir.Open(folder, b.run.keys.Cluster.ID, b.member)
}

func mountCopy(snapshot simhost.Snapshot) disk.FS {
	scratch := simhost.NewDisk(0)
	scratch.Restore(snapshot)
	return scratch.Mount()
}

// openCopy opens what take copies of the disks of the voter and some stores, and leaves those alone.
func (b *brokerNode) openCopy(take func(*simhost.Disk) simhost.Snapshot, stores ...*storeNode) (f folders, err error) {
	if f.Dir, err = b.open(mountCopy(take(b.Disk))); err != nil {
		return f, err
	}
	for _, s := range stores {
		folder, err := datadir.OpenStore(mountCopy(take(s.Disk)), b.run.keys.Cluster.ID, b.member)
		if err != nil {
			return f, err
		}
		f.stores = append(f.stores, folder)
	}
	f.Attach(f.stores...)
	return f, nil
}

// openKept opens a copy of every disk that the member still has.
func (b *brokerNode) openKept() (folders, error) {
	return b.openCopy((*simhost.Disk).Snapshot, b.keptStores()...)
}

// missingBlocks reads every byte of history, and counts the blocks that no folder has whole.
func (f folders) missingBlocks() (blocks uint64, err error) {
	for range 2 { // the first pass may start in the middle
		_, scrubErr := f.Scrub(math.MaxInt64)
		err = errors.Join(err, scrubErr)
		for _, s := range f.stores {
			_, scrubErr := s.Scrub(math.MaxInt64)
			err = errors.Join(err, scrubErr)
		}
	}
	for gap := (datadir.Gap{Height: math.MaxUint64}); err == nil && len(f.stores) > 0; {
		var found bool
		if gap, found, err = f.NextGap(gap.Height); !found || gap.Absent {
			break
		}
		err = errors.Join(err, f.file(gap.Height))
	}
	return f.Usage().MissingBlocks, err
}

// file does for one chapter what a voter does when it starts.
func (f folders) file(height uint64) error {
	filing, err := f.Filing(height)
	if err != nil {
		return err
	}
	held := make([]bool, filing.Table.Len())
	for _, s := range append([]*datadir.Store{f.Bundles.Store}, f.stores...) {
		here, err := s.File(filing.Chapter, filing.Table)
		if err != nil {
			return err
		}
		for i := range here {
			held[i] = held[i] || here[i]
		}
	}
	f.NoteFiled(filing, held)
	return nil
}
