package datadir_test

import (
	"fmt"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

type tended interface {
	Tend() error
	Usage() datadir.Usage
}

// eachFolder runs a test on a broker's folder and on a store's. Start opens it, each time anew.
func eachFolder(t *testing.T, test func(t *testing.T, d *simhost.Disk, start func() tended)) {
	t.Run("broker", func(t *testing.T) {
		d := simhost.NewDisk(1)
		d.SetCapacity(256 << 20)
		create(t, d.Mount())
		test(t, d, func() tended { return open(t, d.Mount()) })
	})
	t.Run("store", func(t *testing.T) {
		d := simhost.NewDisk(1)
		d.SetCapacity(256 << 20)
		test(t, d, func() tended { return openStore(t, d) })
	})
}

// takeBytes has another program take all but so many free bytes.
func takeBytes(t *testing.T, d *simhost.Disk, name string, left int64) {
	free, _, err := d.Mount().Space()
	must(t, err)
	must(t, disk.Publish(d.Mount(), name, func(f disk.File) error { return f.Allocate(free - left) }))
}

func ballastBytes(t *testing.T, folder disk.FS) (bytes int64) {
	for _, name := range named(t, folder, "ballast") {
		must(t, disk.With(folder, name, disk.Direct, func(f disk.File) error {
			size, err := f.Size()
			bytes += size
			return err
		}))
	}
	return bytes
}

func TestARestartOnAFullDiskKeepsTheReserve(t *testing.T) {
	eachFolder(t, func(t *testing.T, d *simhost.Disk, start func() tended) {
		folder := start()
		takeBytes(t, d, "other", 100<<20)
		must(t, folder.Tend())
		takeBytes(t, d, "rest", 0)
		must(t, folder.Tend())
		before := ballastBytes(t, d.Mount())
		for n := range 5 {
			must(t, start().Tend())
			takeBytes(t, d, fmt.Sprint("other-", n), 0)
		}
		if after := ballastBytes(t, d.Mount()); before < 16<<20 || after < before-1<<20 {
			t.Errorf("the ballast went from %d KiB to %d", before>>10, after>>10)
		}
	})
}

func TestTheReserveIsHeldBeforeTheDiskFillsAllAtOnce(t *testing.T) {
	eachFolder(t, func(t *testing.T, d *simhost.Disk, start func() tended) {
		folder := start()
		for range 300 {
			must(t, folder.Tend())
		}
		before := ballastBytes(t, d.Mount())
		folder = start()
		must(t, folder.Tend())
		takeBytes(t, d, "other", 0)
		for range 10 {
			must(t, folder.Tend())
			takeBytes(t, d, "rest", 0)
		}
		if after := ballastBytes(t, d.Mount()); before < 8<<20 || after < before-1<<20 {
			t.Errorf("the ballast went from %d KiB to %d", before>>10, after>>10)
		}
	})
}

func TestAFolderWithNoInodesIsFull(t *testing.T) {
	eachFolder(t, func(t *testing.T, d *simhost.Disk, start func() tended) {
		folder := start()
		for _, low := range []bool{false, true, false} {
			if d.SetInodes(600); low {
				d.SetInodes(int64(len(named(t, d.Mount(), ""))))
			}
			if must(t, folder.Tend()); folder.Usage().Low != low {
				t.Errorf("with inodes used up: %v, the usage is %+v", low, folder.Usage())
			}
		}
	})
}

func TestTheBallastGrowsToHalfOfThatForVotes(t *testing.T) {
	d := simhost.NewDisk(1)
	d.SetCapacity(256 << 20)
	create(t, d.Mount())
	folder := open(t, d.Mount())
	for range 300 {
		must(t, folder.Tend())
	}
	if held := ballastBytes(t, d.Mount()); held < (32+16)<<20*15/16-1<<20 {
		t.Errorf("the ballast files hold %d KiB", held>>10)
	}
}
