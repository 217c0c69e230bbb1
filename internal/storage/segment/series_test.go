package segment

import (
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestFilesGrowWithTheRateAreUsedAgainAndGoWhenIdle(t *testing.T) {
	const rate = 1 << 20 // bytes between calls of Tend
	d := simhost.NewDisk(1)
	made := 0
	s := Open(Config{FS: d.Mount(), Kind: "test", MinSize: 4096, MaxSize: 1 << 30, Shape: func(disk.File, int64) error {
		made++
		return nil
	}}, nil)
	var active Segment
	var end int64
	run := func(tends int, rate int64) {
		for range tends {
			for end += rate; end > active.Size; {
				next, err := s.Advance(1)
				if err != nil {
					t.Fatal(err)
				}
				end, active = end-active.Size, next
				s.Release(active.Number - 4)
			}
			if err := s.Tend(); err != nil {
				t.Fatal(err)
			}
		}
	}
	run(500, rate)
	before := made
	if run(500, rate); made > before || active.Size < 4*rate || active.Size > 32*rate {
		t.Errorf("at a steady rate %d more files were made, and they hold %d bytes", made-before, active.Size)
	}
	for _, seg := range s.All() {
		s.Release(seg.Number)
	}
	run(2*mostTends, 0)
	if names, _ := d.Mount().List(); len(names) > 3 {
		t.Errorf("an idle series keeps %v", names)
	}
}

// The largest size is a part of the disk's, so half of it need not be whole pages.
func TestAFullDiskGetsASmallerFileOfWholePages(t *testing.T) {
	const largest = 65 * disk.Align
	fits := func(size int64) bool { return size < largest }
	s := Open(Config{FS: simhost.NewDisk(1).Mount(), Kind: "test", MinSize: disk.Align, MaxSize: largest, Shape: Prewrite, Fits: fits}, nil)
	s.paced = largest
	if seg, err := s.Advance(1); err != nil || seg.Size%disk.Align != 0 {
		t.Errorf("it made a file of %d bytes: %v", seg.Size, err)
	}
}

func TestReleasedFilesMakeWayForALargerOneOnAFullDisk(t *testing.T) {
	var s *Series
	fits := func(size int64) bool {
		used, released := s.Bytes()
		return used+released+size <= 8*disk.Align
	}
	s = Open(Config{FS: simhost.NewDisk(1).Mount(), Kind: "test", MinSize: disk.Align, MaxSize: disk.Align, Shape: Prewrite, Fits: fits}, nil)
	for range 8 {
		if _, err := s.Advance(1); err != nil {
			t.Fatal(err)
		}
	}
	for _, seg := range s.All()[:6] {
		s.Release(seg.Number)
	}
	if _, err := s.Advance(4 * disk.Align); err != nil {
		t.Error(err)
	}
}
