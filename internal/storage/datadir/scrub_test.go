package datadir_test

import (
	"errors"
	"math"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func TestDamageThatWasNotMendedIsFoundAgainFirstAfterARestart(t *testing.T) {
	script, d := newScript(60, 1000), simhost.NewDisk(1)
	st := create(t, d.Mount())
	must(t, script.Play(st, 0, 55))
	for st.Usage().Scrubbed < 15 {
		_, err := st.Scrub(1)
		must(t, err)
	}
	d.FlipBit(named(t, d.Mount(), "bundles")[0], 1000)
	if err := script.Verify(st, 0, 5); !errors.Is(err, datadir.ErrDamaged) {
		t.Fatalf("the read gave %v", err)
	}
	must(t, script.Play(st, 55, 60))

	st = open(t, d.Mount())
	for st.Usage().Scrubbed < 20 {
		_, err := st.Scrub(1)
		must(t, err)
	}
	if st.Usage().MissingBlocks == 0 {
		t.Error("the broker has forgotten its gap until the scrub's next pass")
	}
}

func TestTheScrubOpensNoGapInAChapterThatWasMendedWhileItRead(t *testing.T) {
	script, sound := newScript(10, 1000), create(t, simhost.NewDisk(0).Mount())
	must(t, script.Play(sound, 0, 10))
	theirs, err := sound.ReadCheckpoint(5)
	must(t, err)
	snapshot, err := datadir.ParseSnapshot(theirs.Bytes(), theirs.Hash)
	must(t, err)
	st := create(t, simhost.NewDisk(1).Mount())
	must(t, st.Install(snapshot))
	gap, _, err := st.NextGap(math.MaxUint64)
	must(t, err)
	copyChapter(t, st, sound, gap)

	_, err = st.Scrub(1) // opens the chapter, which has no bundles yet
	must(t, err)
	mendFrom(t, st, sound)
	_, err = st.Scrub(math.MaxInt64)
	must(t, err)
	if missing := st.Usage().MissingBlocks; missing > 0 {
		t.Errorf("a whole history lacks %d blocks", missing)
	}
}
