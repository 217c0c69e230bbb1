package datadir_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Filing, compaction, want of space for a name or its sync, kills and power losses come in any order.
// Whatever the store has once said that it filed must stay readable.
func TestNoMixOfFilingCompactionAndRestartsLosesHistory(t *testing.T) {
	script := newScript(litteredBlocks, 1000)
	seeds := uint64(12)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		d, voter := simhost.NewDisk(seed), createVoter(t, simhost.NewDisk(0))
		folder := &cramped{FS: d.Mount()}
		s := openStoreOn(t, folder)
		var unfiled []uint64
		var filed []payloads.Name
		file := func() {
			unfiled = slices.DeleteFunc(unfiled, func(height uint64) bool {
				lacking, err := offer(voter, height, s)
				if errors.Is(err, datadir.ErrFull) {
					return false
				} else if err != nil || len(lacking) > 0 {
					t.Fatalf("seed %d: the chapter at %d lacks %d bundles: %v", seed, height, len(lacking), err)
				}
				f, err := voter.Filing(height)
				must(t, err)
				filed = append(filed, f.Lacking(nil)...)
				return true
			})
		}
		var littered uint64
		for _, o := range script.Blocks {
			must(t, s.Append(o.Bundles))
			if must(t, script.Execute(voter, o)); o.Checkpoint {
				unfiled = append(unfiled, o.Height)
			}
			for range 12 {
				switch files := []string{"", "", "places", "restart"}; random.IntN(12) {
				case 0:
					folder.unnamed, folder.unsynced = files[random.IntN(len(files))], files[random.IntN(len(files))]
				case 1:
					if random.IntN(2) == 0 {
						d.PowerLoss()
					}
					folder.FS = d.Mount()
					s = openStoreOn(t, folder)
					for _, ref := range s.Loose() { // as the voter orders, for those whose blocks are long past
						if ref.Stream == 1<<30 || slices.ContainsFunc(filed, func(n payloads.Name) bool { return n.Ref == ref }) {
							s.Discard(ref)
						}
					}
				case 2:
					file()
				case 3, 4, 5, 6:
					tendStore(t, s, 1)
				default:
					littered++
					litter(t, s, littered)
				}
			}
			for _, name := range filed {
				if _, err := s.ReadBundle(name); err != nil {
					t.Fatalf("seed %d, height %d: bundle %d of the chapter at %d: %v", seed, o.Height, name.Index, name.Chapter.Height, err)
				}
			}
		}
		folder.unnamed, folder.unsynced = "", ""
		file()
	}
}
