package votelog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// copying is a file system that copies on write, and so can refuse all or part of a write within a file.
type copying struct {
	disk.FS
	takes func(bytes int) int
}

type copyingFile struct {
	disk.File
	copying
	mode disk.Mode
}

func (c copying) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := c.FS.Open(name, mode)
	return copyingFile{f, c, mode}, err
}

func (c copying) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := c.FS.Create(name, mode)
	return copyingFile{f, c, mode}, err
}

func (f copyingFile) WriteAt(b []byte, offset int64) (int, error) {
	taken := f.takes(len(b))
	if taken == len(b) {
		return f.File.WriteAt(b, offset)
	}
	if f.mode == disk.Direct || len(b) < 512 { // a sector is written whole or not at all
		return 0, syscall.EDQUOT
	}
	n, err := f.File.WriteAt(b[:taken], offset)
	return n, errors.Join(err, syscall.EDQUOT)
}

func TestVotesWhoseWritesAreRefusedForWantOfRoomAreStoredOnceWhenThereIsSome(t *testing.T) {
	for seed := range uint64(24) {
		a, random, refusing := newAnchored(t, seed), rand.New(rand.NewPCG(seed, 0)), false
		takes := func(bytes int) int {
			if refusing && random.IntN(3) == 0 {
				return random.IntN(bytes)
			}
			return bytes
		}
		noOuter := seed%3 == 0 // then only seals prove a sync, and any restart marks the log
		if noOuter {
			a.state.SetCapacity(1)
		}
		data := copying{a.data.Mount(), takes}
		a.log = open(t, data)
		_, err := a.log.Anchor(a.anchor(data, copying{a.state.Mount(), takes}))
		must(t, err)

		const last = 60
		var waiting []Record
		for height := uint64(1); height <= last; height++ {
			waiting = append(waiting, vote(height, 1+random.IntN(1<<random.IntN(18)))...)
		}
		for refusing = true; len(waiting) > 0; {
			count := 1 + random.IntN(min(len(waiting), 3)) // a broker tries fewer records, and then all again
			if err := a.log.Append(waiting[:count]); err == nil {
				waiting = waiting[count:]
			} else if !errors.Is(err, disk.ErrFull) {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		before := heights(t, a.log, 1)
		a.data.PowerLoss()
		a.state.PowerLoss()
		if marked, after := a.start(), heights(t, a.log, 1); marked != noOuter || !slices.Equal(before, span(1, last)) || !slices.Equal(after, before) {
			t.Fatalf("seed %d: the log had %v, and has %v; marked: %v", seed, before, after, marked)
		}
	}
}
