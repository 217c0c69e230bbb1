package votelog

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func decision(height uint64, size int) []Record {
	records := vote(height, size)
	records[0].Decides = true
	return records
}

func TestOnlyDamageFromTheLatestDecisionOnSetsTheMark(t *testing.T) {
	for name, c := range map[string]struct {
		frames   [][]Record
		harmless int // the first frames
	}{
		"no decision":   {[][]Record{vote(1, 20), vote(1, 20)}, 0},
		"two decisions": {[][]Record{vote(1, 20), decision(1, 20), vote(2, 20), decision(2, 20), vote(3, 20), vote(3, 20)}, 3},
		"an old block fetched again": {
			[][]Record{vote(4, 20), decision(4, 20), vote(5, 20), decision(2, 20), decision(3, 20)}, 1,
		},
		"the latest decision fetched again": {
			[][]Record{vote(4, 20), decision(4, 20), vote(5, 20), decision(2, 20), decision(3, 20), decision(4, 20)}, 2,
		},
	} {
		original := simhost.NewDisk(1)
		l := create(t, original)
		var starts []int64
		for _, records := range c.frames {
			starts = append(starts, l.files[0].end)
			must(t, l.Append(records))
			l = open(t, original.Mount())
		}
		for i, start := range starts {
			d := simhost.NewDisk(1)
			d.Restore(original.Snapshot())
			d.FlipBit(l.files[0].Name(), start+sealSize)
			damaged := open(t, d.Mount())
			if found := heights(t, damaged, 0); damaged.MustRejoin() != (i >= c.harmless) || len(found) != len(starts)-1 {
				t.Errorf("%s, frame %d: found %v, marked %v", name, i, found, damaged.MustRejoin())
			}
		}
	}
}

func TestAVoteThatCameBeforeTheDecisionBelowItIsStillNeeded(t *testing.T) {
	for damaged, marks := range []bool{false, true, true, true} {
		d := simhost.NewDisk(1)
		l := create(t, d)
		var starts []int64
		for _, records := range [][]Record{vote(1, 20), vote(2, 20), vote(1, 20), decision(1, 20), vote(2, 20)} {
			starts = append(starts, l.files[0].end)
			must(t, l.Append(records))
		}
		d.FlipBit(l.files[0].Name(), starts[damaged]+sealSize)
		if marked := open(t, d.Mount()).MustRejoin(); marked != marks {
			t.Errorf("frame %d: marked %v", damaged, marked)
		}
	}
}

func TestVotesAreNeededFromTheFirstAtAnyUndecidedHeight(t *testing.T) {
	frames := [][]Record{vote(1, 20), vote(2, 20), vote(3, 20), vote(4, 20), decision(1, 20), vote(5, 20), decision(2, 20)}
	for restart := range len(frames) + 1 { // the last comes after them all
		for damaged := range frames {
			d := simhost.NewDisk(1)
			l := create(t, d)
			var starts []int64
			for i, records := range frames {
				if i == restart {
					l = open(t, d.Mount())
				}
				starts = append(starts, l.files[0].end)
				must(t, l.Append(records))
			}
			d.FlipBit(l.files[0].Name(), starts[damaged]+sealSize)
			if marked := open(t, d.Mount()).MustRejoin(); marked != (damaged >= 2) {
				t.Errorf("with a restart before frame %d, and damage to frame %d: marked %v", restart, damaged, marked)
			}
		}
	}
}

func TestALogThatHasFilledItsDiskCanStillBeTrimmed(t *testing.T) {
	d := simhost.NewDisk(1)
	d.SetCapacity(4 << 20)
	l := create(t, d)
	height := uint64(1)
	for _, size := range []int{200_000, 2_000_000} { // no released file can hold one of the second kind
		for l.Append(decision(height, 200_000)) == nil {
			height++
		}
		if err := l.Append(decision(height, size)); !errors.Is(err, disk.ErrFull) {
			t.Fatalf("the full log gave %v", err)
		}
		l.Trim(height - 1)
		must(t, l.Append(decision(height, size)))
		d.PowerLoss()
		if l = open(t, d.Mount()); l.MustRejoin() || !slices.Equal(heights(t, l, height-1), span(height-1, height)) {
			t.Fatalf("found %v, marked %v", heights(t, l, 0), l.MustRejoin())
		}
		height++
	}
}

func TestFilesThatLargeBlocksPassOverAreFreed(t *testing.T) {
	d := simhost.NewDisk(1)
	d.SetCapacity(32 << 20)
	l := create(t, d)
	for height := uint64(1); height <= 40; height++ {
		must(t, errors.Join(l.Tend(), l.Append(decision(height, 300_000+10_000*int(height)))))
		l.Trim(height)
	}
	if used, _ := l.Bytes(); used > 2<<20 {
		t.Errorf("two blocks take %d bytes", used)
	}
	if d.PowerLoss(); open(t, d.Mount()).MustRejoin() {
		t.Error("the freed files are taken for loss")
	}
}

func TestALogOpensWithNoRoomForAnotherFrame(t *testing.T) {
	d := simhost.NewDisk(1)
	l := create(t, d)
	d.SetCapacity(0)
	must(t, l.Append(vote(1, int(minSegment-l.files[0].end-2*sealSize-recordOverhead))))
	if l = open(t, d.Mount()); l.MustRejoin() || !slices.Equal(heights(t, l, 0), span(1, 1)) {
		t.Errorf("found %v, marked %v", heights(t, l, 0), l.MustRejoin())
	}
}

func TestTheHighestVotesOutliveAJump(t *testing.T) {
	d := simhost.NewDisk(1)
	l := create(t, d)
	must(t, l.Append(vote(7, int(minSegment-l.files[0].end-2*sealSize-recordOverhead))))
	for range 3 { // each start writes an empty frame, and these are in the next file
		l = open(t, d.Mount())
		l.Trim(100)
		must(t, l.Append(nil))
	}
	if got := heights(t, l, 0); !slices.Equal(got, span(7, 7)) {
		t.Errorf("found %v", got)
	}
}

func TestAVoteThatWasCastAheadDoesNotLetTheLockBelowItGoInAJump(t *testing.T) {
	d := simhost.NewDisk(1)
	l := create(t, d)
	must(t, l.Append(vote(7, int(minSegment-l.files[0].end-2*sealSize-recordOverhead))))
	for _, height := range span(8, 14) {
		must(t, l.Append(vote(height, 20)))
	}
	l.Trim(100)
	must(t, l.Append(nil))
	if got := heights(t, l, 0); !slices.Equal(got, span(7, 14)) {
		t.Errorf("found %v", got)
	}
}
