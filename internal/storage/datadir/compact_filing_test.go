package datadir_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// A filing fails for want of space once its places have their name. Its bundles stay loose,
// so compaction may carry them forward, and a restart then finds the places.
func TestCompactionLosesNothingOfAFilingThatIsInDoubt(t *testing.T) {
	script := newScript(10, 1000)
	d, voter := simhost.NewDisk(1), createVoter(t, simhost.NewDisk(0))
	folder := &cramped{FS: d.Mount()}
	s := openStoreOn(t, folder)
	for _, o := range script.Blocks {
		for i := uint64(0); i < 10 && o.Height > 5; i++ {
			litter(t, s, 10*o.Height+i)
		}
		must(t, s.Append(o.Bundles))
		must(t, script.Execute(voter, o))
	}
	heights := voter.Checkpoints()
	_, err := offer(voter, heights[0], s)
	must(t, err)
	folder.unsynced = "places"
	if _, err = offer(voter, heights[1], s); !errors.Is(err, datadir.ErrFull) {
		t.Fatalf("filing with no room for the sync gives %v", err)
	}
	for i := range uint64(40) {
		tendStore(t, s, 1)
		litter(t, s, 1000+i)
	}

	s = openStore(t, d)
	f, err := voter.Filing(heights[1])
	must(t, err)
	for _, name := range f.Lacking(nil) {
		if _, err := s.ReadBundle(name); err != nil {
			t.Errorf("bundle %d of the chapter: %v", name.Index, err)
		}
	}
}
