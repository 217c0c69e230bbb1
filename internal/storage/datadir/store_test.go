package datadir_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func openStore(t testing.TB, d *simhost.Disk) *datadir.Store {
	t.Helper()
	s, err := datadir.OpenStore(d.Mount(), cluster, 0)
	must(t, err)
	return s
}

func createVoter(t testing.TB, d *simhost.Disk) *datadir.Dir {
	t.Helper()
	voter := create(t, d.Mount())
	voter.NoteStores([]*wire.StoreCondition{{State: wire.StoreCondition_SERVING}})
	return voter
}

// offer does what a voter does with the chapter at a height, and returns what no store has.
func offer(voter *datadir.Dir, height uint64, stores ...*datadir.Store) ([]payloads.Name, error) {
	f, err := voter.Filing(height)
	if err != nil {
		return nil, err
	}
	all := make([]bool, f.Table.Len())
	for _, s := range stores {
		held, err := s.File(f.Chapter, f.Table)
		if err != nil {
			return nil, err
		}
		for i, has := range held {
			all[i] = all[i] || has
		}
	}
	voter.NoteFiled(f, all)
	return f.Lacking(all), nil
}

// playThrough has the stores take the blocks' bundles in turn. It goes on until an error, and
// returns the last height whose bundles were synced.
func playThrough(script *datadirtest.Script, blocks []*state.Outcome, voter *datadir.Dir, stores ...*datadir.Store) (synced uint64, err error) {
	for _, o := range blocks {
		if err := stores[int(o.Height)%len(stores)].Append(o.Bundles); err != nil {
			return synced, err
		}
		synced = o.Height
		if err = script.Execute(voter, o); err == nil && o.Checkpoint {
			_, err = offer(voter, o.Height, stores...)
		}
		err = errors.Join(err, voter.Trim(voter.History.Floor(), voter.Latest().Height))
		for _, s := range stores {
			err = errors.Join(err, s.Trim(voter.Trimmed()), s.Tend())
		}
		if err != nil {
			return synced, err
		}
	}
	return synced, nil
}

func TestPowerLossAtAnyOperationOfAStoreLosesNothingSynced(t *testing.T) {
	const blocks = 32
	script := newScript(blocks, 100_000)
	script.Blocks[14].Floor, script.Blocks[24].Floor = 10, 15
	for n := 1; ; n++ {
		voter, d := createVoter(t, simhost.NewDisk(0)), simhost.NewDisk(uint64(n))
		s := openStore(t, d)
		d.PowerLossAt(n)
		synced, err := playThrough(script, script.Blocks, voter, s)
		if err == nil {
			return
		}
		d.PowerLossAt(1 + n%5) // and again during recovery
		_, _ = datadir.OpenStore(d.Mount(), cluster, 0)
		d.PowerLoss()

		s = openStore(t, d)
		voter.Doubt(0)
		for gap, found, _ := voter.NextGap(math.MaxUint64); found; gap, found, _ = voter.NextGap(gap.Height) {
			if lacking, err := offer(voter, gap.Height, s); err != nil || len(lacking) > 0 {
				t.Fatalf("operation %d: the chapter of height %d lacks %d bundles: %v", n, gap.Height, len(lacking), err)
			}
		}
		// What the voter does with bundles that are loose again, once its history is whole.
		for _, o := range script.Blocks[:voter.Latest().Height] {
			for _, b := range o.Bundles {
				s.Discard(b.Ref)
			}
		}
		_, err = playThrough(script, script.Blocks[synced:], voter, s)
		must(t, err)
		voter.Attach(s)
		if err := script.Verify(voter, 15, blocks); err != nil || voter.Usage().MissingBlocks > 0 {
			t.Fatalf("operation %d: %v, with %+v", n, err, voter.Usage())
		}
	}
}

func TestPowerLossAtAnyOperationOfAVoterLeavesItsBundlesFindable(t *testing.T) {
	const blocks = 17
	script := newScript(blocks, 1000)
	for n := 1; ; n++ {
		d, s := simhost.NewDisk(uint64(n)), openStore(t, simhost.NewDisk(0))
		voter := createVoter(t, d)
		d.PowerLossAt(n)
		synced, err := playThrough(script, script.Blocks, voter, s)
		if err == nil {
			return
		}
		d.PowerLoss()
		if checkpoints := named(t, d.Mount(), "checkpoint-"); n%2 == 0 && len(checkpoints) > 0 {
			d.FlipBit(checkpoints[len(checkpoints)-1], 20) // so it replays blocks that are filed
		}
		voter = open(t, d.Mount())
		for _, o := range script.Blocks[voter.Latest().Height:synced] {
			for _, b := range o.Bundles {
				name, nameErr := voter.Bundles.Name(b.Ref)
				if got, err := s.ReadBundle(name); nameErr != nil || !bytes.Equal(got, b.Bytes) {
					t.Fatalf("operation %d: the bundle of height %d is lost: %v, %v", n, o.Height, nameErr, err)
				}
			}
		}
	}
}

func TestAChapterIsWholeOnlyWhileItsStoresSaySo(t *testing.T) {
	script, voter := newScript(10, 100), createVoter(t, simhost.NewDisk(0))
	a, b := openStore(t, simhost.NewDisk(1)), openStore(t, simhost.NewDisk(2))
	expect := func(when string, missing, whole uint64) {
		t.Helper()
		if got := voter.Usage().MissingBlocks; got != missing || voter.WholeThrough() != whole {
			t.Fatalf("%s, %d blocks are missing, and it is whole through %d", when, got, voter.WholeThrough())
		}
	}
	_, err := playThrough(script, script.Blocks[:9], voter, a, b)
	must(t, errors.Join(err, a.Append(script.Blocks[9].Bundles), script.Execute(voter, script.Blocks[9])))
	expect("before the first answer", 0, 5)

	f, err := voter.Filing(10)
	must(t, err)
	voter.Doubt(0)
	voter.NoteFiled(f, slices.Repeat([]bool{true}, f.Table.Len()))
	expect("after an answer from before a store went", 10, 0)

	_, err = offer(voter, 10, a)
	must(t, err)
	expect("with one of two stores", 10, 0)
	for _, height := range []uint64{10, 5} {
		_, err = offer(voter, height, a, b)
		must(t, err)
	}
	expect("with both", 0, 10)

	f.Hash[0]++
	if held, err := a.File(f.Chapter, nil); err != nil || len(held) > 0 {
		t.Errorf("asked about another history's chapter, a store has %v: %v", held, err)
	}
}

func TestAChapterWhoseAnswerIsOvertakenIsAGap(t *testing.T) {
	script, voter, s := newScript(10, 100), createVoter(t, simhost.NewDisk(0)), openStore(t, simhost.NewDisk(1))
	for _, o := range script.Blocks {
		must(t, errors.Join(s.Append(o.Bundles), script.Execute(voter, o)))
	}
	if _, err := offer(voter, 10, s); err != nil || voter.Usage().MissingBlocks != 5 {
		t.Errorf("%d blocks are missing, though nothing is known of the first 5: %v", voter.Usage().MissingBlocks, err)
	}
}

func TestANewChapterIsAGapUntilItIsFiledWhileTheLastStoreDrains(t *testing.T) {
	script, voter := newScript(5, 100), createVoter(t, simhost.NewDisk(0))
	voter.NoteStores([]*wire.StoreCondition{{State: wire.StoreCondition_UNLISTED}})
	for _, o := range script.Blocks {
		must(t, script.Execute(voter, o))
	}
	for _, o := range script.Blocks {
		must(t, voter.Bundles.Append(o.Bundles))
	}
	if got := voter.Usage().MissingBlocks; got != 5 {
		t.Errorf("%d blocks are missing, though their bundles came after their chapter", got)
	}
	if _, err := offer(voter, 5, voter.Bundles.Store); err != nil || voter.Usage().MissingBlocks > 0 {
		t.Errorf("%d blocks are missing once they are filed: %v", voter.Usage().MissingBlocks, err)
	}
}

func TestARowFromBeforeItsChapterWasWrittenIsStillRead(t *testing.T) {
	script, voter, s := newScript(5, 100), createVoter(t, simhost.NewDisk(0)), openStore(t, simhost.NewDisk(1))
	_, err := playThrough(script, script.Blocks[:4], voter, s)
	must(t, err)
	_, rows, err := voter.History.Locate(datadirtest.Lane(0), 0, 1)
	must(t, err)
	_, err = playThrough(script, script.Blocks[4:], voter, s)
	must(t, err)
	if got, err := s.ReadParts([]payloads.Part{rows[0].Part}); err != nil || !bytes.Equal(got[0], script.Events[0][0].Event) {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAStoreFindsDamageAndTakesAMendedBundle(t *testing.T) {
	script, original, voter := newScript(20, 1000), simhost.NewDisk(0), createVoter(t, simhost.NewDisk(1))
	sound := openStore(t, original)
	_, err := playThrough(script, script.Blocks, voter, sound)
	must(t, err)
	damage := map[string]int64{named(t, original.Mount(), "bundles")[0]: 200, named(t, original.Mount(), "places")[1]: 20}
	for name, offset := range damage {
		d := simhost.NewDisk(1)
		d.Restore(original.Snapshot())
		d.FlipBit(name, offset)
		if found := inspect(t, d); len(found.Problems) != 1 {
			t.Errorf("damage to %s gave %q", name, found.Problems)
		}
		s := openStore(t, d)
		_, err := s.Scrub(math.MaxInt64)
		damaged := s.TakeDamaged()
		if err != nil || len(damaged) != 1 {
			t.Fatalf("damage to %s gave %v, %v", name, damaged, err)
		}
		lacking, err := offer(voter, damaged[0].Height, s)
		must(t, err)
		for _, n := range lacking {
			stored, err := sound.ReadBundle(n)
			must(t, errors.Join(err, s.Mend([]*batch.Bundle{{Ref: n.Ref, Bytes: stored}})))
		}
		left, err := offer(voter, damaged[0].Height, s)
		if found := inspect(t, d); err != nil || len(lacking) == 0 || len(left) > 0 || len(found.Problems) > 0 || found.Loose > 0 {
			t.Errorf("after damage to %s, %d were lacking, and %d still are: %v, %+v", name, len(lacking), len(left), err, found)
		}
	}
}

func TestAStoreStopsGivingADamagedCopyThatNobodyMends(t *testing.T) {
	script, d, voter := newScript(20, 1000), simhost.NewDisk(0), createVoter(t, simhost.NewDisk(1))
	s := openStore(t, d)
	_, err := playThrough(script, script.Blocks, voter, s)
	must(t, err)
	d.FlipBit(named(t, d.Mount(), "bundles")[0], 200)
	_, err = s.Scrub(math.MaxInt64)
	must(t, err)
	f, err := voter.Filing(s.TakeDamaged()[0].Height)
	must(t, err)
	part := payloads.Part{Name: f.Lacking(nil)[0], At: 1, Length: 1}
	wantNothing := func(when string) {
		if found, err := s.ReadParts([]payloads.Part{part}); err != nil || found[0] != nil {
			t.Errorf("%s, it gave %x and %v", when, found[0], err)
		}
	}
	wantNothing("once it had found the damage")
	_, err = s.File(f.Chapter, nil) // a sibling has the rest, so this is all that its voter asks
	must(t, err)
	s = openStore(t, d)
	wantNothing("after a restart")
}

func TestDamagedPlacesGoThoughTheirBundlesAreMendedElsewhere(t *testing.T) {
	script, own, other := newScript(15, 100), simhost.NewDisk(0), simhost.NewDisk(1)
	voter := create(t, own.Mount())
	must(t, script.Play(voter, 0, 5))
	voter.NoteStores([]*wire.StoreCondition{{}})
	_, err := playThrough(script, script.Blocks[5:], voter, openStore(t, other))
	must(t, err)
	for _, d := range []*simhost.Disk{own, other} {
		if d.FlipBit(named(t, d.Mount(), "places")[0], 10); len(inspect(t, d).Problems) != 1 {
			t.Fatalf("the damage shows as %q", inspect(t, d).Problems)
		}
	}
	voter = open(t, own.Mount())
	for _, height := range []uint64{5, 10} {
		_, err := offer(voter, height, voter.Bundles.Store, openStore(t, other))
		must(t, err)
	}
	if left := slices.Concat(inspect(t, own).Problems, inspect(t, other).Problems); len(left) > 0 {
		t.Errorf("these are left: %q", left)
	}
}

func TestInspectLeavesAVotersBundlesToItsStores(t *testing.T) {
	script, own, other := newScript(12, 100), simhost.NewDisk(0), simhost.NewDisk(1)
	voter := create(t, own.Mount())
	must(t, script.Play(voter, 0, 5))
	before := inspect(t, own).Bundles
	voter.NoteStores([]*wire.StoreCondition{{}})
	_, err := playThrough(script, script.Blocks[5:], voter, openStore(t, other))
	must(t, err)
	v, s := inspect(t, own), inspect(t, other)
	if len(v.Problems)+len(s.Problems) > 0 || v.Elsewhere != 5 || v.Bundles != before+5 || s.Bundles != 5 || s.Loose != 2 {
		t.Errorf("the voter has %+v, and the store %+v", v, s)
	}
	own.FlipBit(named(t, own.Mount(), "bundles")[0], 200)
	if found := inspect(t, own); len(found.Problems) != 1 {
		t.Errorf("damage to the voter's own bundle gave %q", found.Problems)
	}
}

func TestAFullVoterWithStoresKeepsItsChapters(t *testing.T) {
	script, d := newScript(10, 100), simhost.NewDisk(1)
	voter := createVoter(t, d)
	free, total, err := d.Mount().Space()
	must(t, err)
	d.SetCapacity(total - free + 100_000)
	_, err = playThrough(script, script.Blocks, voter, openStore(t, simhost.NewDisk(2)))
	if must(t, err); voter.Condition().LacksChapters {
		t.Error("it left out a chapter, as every other voter may have")
	}
}

func TestVotersAndStoresRefuseEachOthersFolders(t *testing.T) {
	script, own, other := newScript(5, 100), simhost.NewDisk(0), simhost.NewDisk(1)
	_, err := playThrough(script, script.Blocks, createVoter(t, own), openStore(t, other))
	must(t, err)
	for _, label := range []string{"sound", "lost"} {
		changes := own.Changes() + other.Changes()
		_, asStore := datadir.OpenStore(own.Mount(), cluster, 0)
		_, asVoter := datadir.Open(other.Mount(), cluster, 0)
		for want, err := range map[string]error{"is a broker's": asStore, "is a store's": asVoter} {
			if !errors.Is(err, datadir.ErrForeign) || !strings.Contains(err.Error(), want) || own.Changes()+other.Changes() != changes {
				t.Errorf("with the label %s: %v", label, err)
			}
		}
		must(t, errors.Join(disk.Discard(own.Mount(), "label"), disk.Discard(other.Mount(), "label")))
	}
}

func TestAnExtractWaitsForAStoreThatIsAway(t *testing.T) {
	script, times := twoTopics()
	voter, last := createVoter(t, simhost.NewDisk(0)), lastCheckpoint(script)
	a, b := openStore(t, simhost.NewDisk(1)), openStore(t, simhost.NewDisk(2))
	_, err := playThrough(script, script.Blocks[:last.Height], voter, a, b)
	must(t, err)
	extractFrom := func(stores ...*datadir.Store) {
		for range 100 {
			_, err := voter.Extract()
			must(t, err)
			found := make([][]byte, len(voter.Awaited()))
			for i, part := range voter.Awaited() {
				for j := 0; j < len(stores) && found[i] == nil; j++ {
					found[i], _ = stores[j].ReadBundle(part.Name)
				}
			}
			voter.Supply(found)
		}
	}
	if extractFrom(a); voter.History.Floor() >= voter.ExtractWaitsFor() {
		t.Fatalf("chapters are kept from %d, and an extract waits for %d", voter.History.Floor(), voter.ExtractWaitsFor())
	}
	if extractFrom(a, b); voter.History.Floor() != last.Floors.Chapters || voter.ExtractWaitsFor() != 0 {
		t.Fatalf("chapters are kept from %d, and have expired up to %d", voter.History.Floor(), last.Floors.Chapters)
	}
	expectHeld(t, voter, times)
}

func TestAFullStoreStartsWithOneCopyOfItsLabelDamaged(t *testing.T) {
	d := simhost.NewDisk(0)
	openStore(t, d)
	d.FlipBit("label", 3)
	free, total, err := d.Mount().Space()
	must(t, err)
	d.SetCapacity(total - free)
	if s := openStore(t, d); !s.IsLow() {
		t.Error("it has room for new bundles")
	}
}

func TestAnEmptyStoreStartsOnAFullDiskAndTakesItsLabelOnceThereIsRoom(t *testing.T) {
	d := simhost.NewDisk(0)
	d.SetCapacity(1 << 20)
	must(t, disk.WriteFile(d.Mount(), "other", make([]byte, 1<<20)))
	s, bundles := openStore(t, d), newScript(2, 100).Blocks[1].Bundles
	must(t, s.Tend())
	if err := s.Append(bundles); !errors.Is(err, datadir.ErrFull) {
		t.Errorf("an append gave %v", err)
	}
	d.SetCapacity(1 << 30)
	must(t, errors.Join(s.Tend(), s.Append(bundles)))
	if _, err := datadir.OpenStore(d.Mount(), cluster, 1); !errors.Is(err, datadir.ErrForeign) {
		t.Errorf("another member's store got %v", err)
	}
}

// The scrub of a large store takes hours, and others would be stopped on its word meanwhile.
func TestAStoreDoesNotClaimTheBundlesOfASegmentThatIsGone(t *testing.T) {
	script, voter, d := newScript(20, 100_000), createVoter(t, simhost.NewDisk(0)), simhost.NewDisk(1)
	_, err := playThrough(script, script.Blocks, voter, openStore(t, d))
	must(t, errors.Join(err, d.Mount().Remove(named(t, d.Mount(), "bundles-")[0])))
	s := openStore(t, d)
	if lacking, err := offer(voter, 5, s); err != nil || len(lacking) == 0 {
		t.Fatalf("it lacks %d bundles: %v", len(lacking), err)
	}
	for _, o := range script.Blocks[:5] {
		must(t, s.Mend(o.Bundles))
	}
	if lacking, err := offer(voter, 5, s); err != nil || len(lacking) > 0 {
		t.Errorf("once mended, it lacks %d bundles: %v", len(lacking), err)
	}
}

func TestAVoterMissesTheChaptersOfASegmentThatIsGoneAsItStarts(t *testing.T) {
	script, d := newScript(20, 100_000), simhost.NewDisk(0)
	sound := create(t, simhost.NewDisk(1).Mount())
	must(t, errors.Join(script.Play(sound, 0, 20), script.Play(create(t, d.Mount()), 0, 20)))
	must(t, d.Mount().Remove(named(t, d.Mount(), "bundles-")[0]))
	voter := open(t, d.Mount())
	for asked := range 2 {
		if voter.Usage().MissingBlocks == 0 || voter.WholeThrough() > 0 {
			t.Fatalf("asked %d times, it misses %d blocks, and is whole through %d", asked, voter.Usage().MissingBlocks, voter.WholeThrough())
		}
		_, err := offer(voter, 5, voter.Bundles.Store)
		must(t, err)
	}
	mendFrom(t, voter, sound)
	voter = open(t, d.Mount())
	if must(t, script.Verify(voter, 0, 20)); voter.Usage().MissingBlocks > 0 {
		t.Errorf("once mended, %d blocks are missing", voter.Usage().MissingBlocks)
	}
}

func TestASegmentThatIsCutShortIsMissedAtTheStart(t *testing.T) {
	script, own, apart := newScript(20, 100_000), simhost.NewDisk(0), simhost.NewDisk(1)
	voter := createVoter(t, simhost.NewDisk(2))
	_, err := playThrough(script, script.Blocks, voter, openStore(t, apart))
	must(t, errors.Join(err, script.Play(create(t, own.Mount()), 0, 20)))
	for _, d := range []*simhost.Disk{own, apart} {
		name := named(t, d.Mount(), "bundles-")[0]
		content, err := disk.ReadFile(d.Mount(), name)
		must(t, errors.Join(err, disk.WriteFile(d.Mount(), name, content[:len(content)/4])))
	}
	if open(t, own.Mount()).Usage().MissingBlocks == 0 {
		t.Error("a voter misses nothing")
	}
	if lacking, err := offer(voter, 5, openStore(t, apart)); err != nil || len(lacking) == 0 {
		t.Errorf("a store lacks nothing: %v", err)
	}
}

func TestAStoreDoesNotClaimTheBundlesThatAnOldCopyWasLaidOver(t *testing.T) {
	script, voter, d, old := newScript(10, 1000), createVoter(t, simhost.NewDisk(0)), simhost.NewDisk(1), simhost.NewDisk(1)
	s := openStore(t, d)
	_, err := playThrough(script, script.Blocks[:5], voter, s)
	old.Restore(d.Snapshot())
	_, later := playThrough(script, script.Blocks[5:], voter, s)
	must(t, errors.Join(err, later))
	for _, name := range named(t, old.Mount(), "") {
		content, err := disk.ReadFile(old.Mount(), name)
		must(t, errors.Join(err, disk.WriteFile(d.Mount(), name, content)))
	}
	s = openStore(t, d)
	for height, whole := range map[uint64]bool{5: true, 10: false} {
		if lacking, err := offer(voter, height, s); err != nil || len(lacking) == 0 != whole {
			t.Errorf("it lacks %d bundles of chapter %d: %v", len(lacking), height, err)
		}
	}
}

func TestAStoreTellsOfDamageAgainUntilItsVoterHasAsked(t *testing.T) {
	script, d, voter := newScript(20, 1000), simhost.NewDisk(0), createVoter(t, simhost.NewDisk(1))
	s := openStore(t, d)
	_, err := playThrough(script, script.Blocks, voter, s)
	must(t, err)
	d.FlipBit(named(t, d.Mount(), "bundles")[0], 200)
	pass := func() []payloads.Chapter {
		_, err := s.Scrub(math.MaxInt64)
		must(t, err)
		return s.TakeDamaged()
	}
	first, second := pass(), pass()
	if len(first) != 1 || !slices.Equal(first, second) {
		t.Fatalf("it told of %v, and then of %v", first, second)
	}
	f, err := voter.Filing(first[0].Height)
	must(t, err)
	_, err = s.File(f.Chapter, nil)
	must(t, err)
	if third := pass(); len(third) > 0 {
		t.Errorf("once asked, it still told of %v", third)
	}
}

// The voter goes back to height 5, and its next chapter ends at 9 where the store's ends at 10.
func TestAStoreLosesNoBundleOfAGivenUpChapterAtAnyOperation(t *testing.T) {
	script := newScript(20, 1000)
	voter, filed := createVoter(t, simhost.NewDisk(0)), simhost.NewDisk(0)
	_, err := playThrough(script, script.Blocks, voter, openStore(t, filed))
	must(t, err)
	kept, err := voter.Filing(5)
	must(t, err)
	var want []*batch.Bundle
	for _, o := range script.Blocks[5:] {
		want = append(want, o.Bundles...)
	}
	fork := func(s *datadir.Store) error {
		s.VoterAt(5)
		for _, c := range []payloads.Chapter{{After: 5, Height: 9}, {After: 9, Height: 20}} {
			if _, err := s.File(c, nil); err != nil {
				return err
			}
			if err := s.Tend(); err != nil {
				return err
			}
		}
		return nil
	}
	for n, ended := 0, false; !ended; n++ {
		d := simhost.NewDisk(uint64(n))
		d.Restore(filed.Snapshot())
		s := openStore(t, d)
		if n > 0 {
			d.PowerLossAt(n)
			ended = fork(s) == nil
		} else {
			// With no room even in the reserve, the chapters stay.
			must(t, errors.Join(d.Mount().Remove("ballast"), d.Mount().SyncDir()))
			s = openStore(t, d)
			d.SetCapacity(1)
			if err := fork(s); !errors.Is(err, datadir.ErrFull) {
				t.Fatalf("on a full disk, the error was %v", err)
			}
			d.SetCapacity(1 << 30)
		}
		d.PowerLoss()
		must(t, fork(openStore(t, d)))
		d.PowerLoss()

		s = openStore(t, d)
		for _, b := range want {
			if got, err := s.ReadBundle(payloads.Name{Ref: b.Ref}); !s.Has(b.Ref) || !bytes.Equal(got, b.Bytes) {
				t.Fatalf("operation %d: bundle %d is not loose and whole: %v", n, b.Number, err)
			}
		}
		if held, err := s.File(kept.Chapter, nil); err != nil || len(kept.Lacking(held)) > 0 || len(s.Loose()) != len(want) {
			t.Fatalf("operation %d: the kept chapter has %v, and %d bundles are loose: %v", n, held, len(s.Loose()), err)
		}
	}
}

func TestGivenUpBundlesLeaveRoomForNewOnes(t *testing.T) {
	d := simhost.NewDisk(0)
	d.SetCapacity(64 << 20)
	voter, written := create(t, d.Mount()), uint64(0)
	var err error
	for ; err == nil; written++ {
		err = voter.KeepGivenUp(batch.Ref{Number: written}, make([]byte, 1<<20))
	}
	must(t, voter.Tend())
	if !errors.Is(err, datadir.ErrFull) || written < 16 || voter.Usage().Room < 4<<20 {
		t.Errorf("file %d gave %v, and left %+v", written, err, voter.Usage())
	}
}

// A slow copy has the places of a chapter whose bundles were written after it had taken their file.
func TestAVoterClaimsNoBundleByPlacesAboveItsCheckpoint(t *testing.T) {
	script, d := newScript(10, 1000), simhost.NewDisk(0)
	voter := create(t, d.Mount())
	must(t, script.Play(voter, 0, 5))
	copied := simhost.NewDisk(0)
	copied.Restore(d.Snapshot())
	must(t, script.Play(voter, 5, 10))
	for _, name := range named(t, d.Mount(), "places") {
		content, err := disk.ReadFile(d.Mount(), name)
		must(t, errors.Join(err, disk.WriteFile(copied.Mount(), name, content)))
	}
	f, err := voter.Filing(10)
	must(t, err)
	if held, err := open(t, copied.Mount()).Bundles.File(f.Chapter, f.Table); err != nil || slices.Contains(held, true) {
		t.Errorf("it claims %v, with the error %v", held, err)
	}
}
