package feed

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

var firstLane = lane.ID{Topic: identitytest.TopicID}

// survey says that a group needs the first lane from an offset on.
func (r *rig) survey(from uint64) (held spoollink.Holdings) {
	s := &spoollink.Survey{Stamp: r.feed.stamp, Needs: lane.Table[uint64]{firstLane.Topic: {from}}, Late: []lane.ID{firstLane}, SweptBelow: []uint64{r.sweptBelow}, Rivalled: r.rivalled}
	r.feed.Keeper().Survey(s, func(h spoollink.Holdings) { held = h })
	r.RunFor(ms)
	return held
}

func (r *rig) step(from, to int) *spoollink.Step {
	whole := lane.Run{Entries: r.truth[payments(0)]}
	one := payloads.Stretch{Lane: firstLane, Before: whole.Head(from)}
	for _, e := range whole.Entries[from:to] {
		one.Rows = append(one.Rows, payloads.Row{Origin: e.Origin, Chain: e.Chain, Local: slices.Clone(e.Event)})
	}
	return &spoollink.Step{Stamp: r.feed.stamp, Stretches: []payloads.Stretch{one}}
}

func (r *rig) refill(s *spoollink.Step) (kept bool) {
	r.feed.Keeper().Refill(s, func(ok bool) { kept = ok })
	r.RunFor(5 * ms)
	return kept
}

// lateRig has ten events in the first lane that are in neither the cache nor the spool, and then a group that needs them.
func lateRig(t *testing.T) *rig {
	r := newRig(t, Config{})
	r.append(100, slices.Repeat([]uint32{0}, 10)...)
	r.RunFor(2 * cacheAge)
	r.survey(0)
	return r
}

func TestUncommittedEventsGoFromTheCacheToTheSpoolAndStayUntilTheyAreCommitted(t *testing.T) {
	r := newRig(t, Config{})
	r.append(100, 0, 0, 0, 0, 0, 1)
	r.survey(2)
	if r.RunFor(2 * cacheAge); !slices.Equal(r.survey(2).Lanes[0].Ranges, lane.Ranges{{From: 2, To: 5}}) {
		t.Errorf("the feed has %v", r.survey(2).Lanes[0].Ranges)
	}
	p := r.worker()
	if p.subscribe(plenty, 0); r.reads != 2 || p.lastPart().GetEnd() != 5 {
		t.Errorf("%d events were read from their bundles, for a lane that was sent up to %d", r.reads, p.lastPart().GetEnd())
	}
	if held := r.survey(5); len(held.Lanes[0].Ranges) > 0 || held.Room != held.Capacity {
		t.Errorf("with all committed, the feed has %+v", held)
	}
}

func TestAStepWithFalseBytesOrOfAnotherHistoryIsNotKept(t *testing.T) {
	r := lateRig(t)
	damaged, foreign := r.step(0, 10), r.step(0, 10)
	damaged.Stretches[0].Rows[0].Local[50] ^= 1
	foreign.Term++
	if r.refill(damaged) || r.refill(foreign) || len(r.survey(0).Lanes[0].Ranges) > 0 {
		t.Errorf("the feed has %v", r.survey(0).Lanes[0].Ranges)
	}
	if !r.refill(r.step(0, 10)) || !slices.Equal(r.survey(0).Lanes[0].Ranges, lane.Ranges{{From: 0, To: 10}}) {
		t.Errorf("after a true step, it has %v", r.survey(0).Lanes[0].Ranges)
	}
}

func TestARecoveryEmptiesTheSpoolAndNoSiblingOfAnotherHistoryIsAnswered(t *testing.T) {
	r := lateRig(t)
	r.refill(r.step(0, 10))
	r.append(100, 0)
	found := func(stamp spoollink.Stamp) (bytes int) {
		asks := []spool.Ask{{Lane: firstLane, Range: lane.Range{To: 10}}, {Lane: firstLane, Range: lane.Range{From: 10, To: 11}}}
		asks[0].FirstBytes, asks[1].FirstBytes = math.MaxInt, math.MaxInt
		r.feed.Keeper().Look(stamp, asks, func(pieces []spool.Piece) { bytes = pieces[0].Size() + pieces[1].Size() })
		r.RunFor(ms)
		return bytes
	}
	r.RunFor(ms)
	before, after := r.feed.stamp, spoollink.Stamp{Era: r.feed.stamp.Era, Term: 7}
	if want := 2 * (spool.Overhead + len(r.truth[payments(0)][0].Event)); found(before) != want || found(after) > 0 {
		t.Errorf("a sibling got %d bytes of %d, and one that has heard of a recovery %d", found(before), want, found(after))
	}
	r.feed.Publish(Block{Height: r.feed.block.Height + 1, Lanes: r.feed.block.Lanes, Recoveries: control.Recoveries{{Term: after.Term}}})
	if r.RunFor(ms); r.feed.stamp != after || found(before)+found(after) > 0 {
		t.Errorf("after the recovery, they got %d bytes and %d", found(before), found(after))
	}
}

// fewLanes leaves no owner to read for itself, since each lane is over a tenth of a bundle.
func fewLanes(c *wire.Cluster) { c.Topics[0].Lanes = loneParts - 1 }

func TestAnOwnerWaitsForWhatTheSweepHasPromisedButNotForEver(t *testing.T) {
	const end = 2 * farEvents
	r := newRig(t, Config{}, fewLanes)
	r.append(100, make([]uint32, end)...)
	r.RunFor(2 * cacheAge)
	r.sweptBelow = end
	r.survey(0)
	p, reads := r.worker(), r.reads
	p.subscribe(plenty, 0)
	r.RunFor(time.Second)
	r.refill(r.step(0, 3))
	r.RunFor(time.Second)
	if r.refill(r.step(3, 6)); r.reads > reads || p.lastPart().GetEnd() != 6 {
		t.Errorf("the lane was sent up to %d, with %d reads of bundles", p.lastPart().GetEnd(), r.reads-reads)
	}
	if r.RunFor(sweepPatience + 2*statusPeriod); p.lastPart().GetEnd() != end {
		t.Errorf("after the sweep had stopped, it was sent up to %d", p.lastPart().GetEnd())
	}
}

func TestAnOwnerNearItsLanesEndDoesNotWaitForTheSweep(t *testing.T) {
	r := lateRig(t)
	r.sweptBelow = 10
	r.survey(0)
	p := r.worker()
	p.subscribe(plenty, 0)
	if r.RunFor(50 * ms); p.lastPart().GetEnd() != 10 {
		t.Errorf("it was sent up to %d", p.lastPart().GetEnd())
	}
}

func TestAnOwnerThatIsFarBehindWaitsForTheFirstSurveyButNotForEver(t *testing.T) {
	r := newRig(t, Config{CacheBytes: 1}, fewLanes)
	r.append(100, make([]uint32, 2*farEvents)...)
	p := r.worker()
	if p.subscribe(plenty, 0); r.reads > 0 {
		t.Errorf("it read %d events from their bundles at once", r.reads)
	}
	if r.RunFor(3 * statusPeriod); p.lastPart().GetEnd() != 2*farEvents {
		t.Errorf("with no survey, it was sent up to %d", p.lastPart().GetEnd())
	}
}

// A voter of the sixth release sends its stores blocks, and no survey.
func TestASpoolIsEmptiedIfBlocksComeWithNoSurveyButOutlastsAnOutage(t *testing.T) {
	r := lateRig(t)
	r.refill(r.step(0, 10))
	play := func(span time.Duration, surveyed bool) (memory int64) {
		for range span / statusPeriod {
			if r.append(100, 0); surveyed {
				r.survey(0)
			}
			r.RunFor(statusPeriod)
		}
		memory, _ = r.feed.spool.Bytes()
		return memory
	}
	play(time.Minute, true)
	r.RunFor(10 * time.Minute)
	if play(2*time.Second, false); r.feed.spool.Held(firstLane).Next(0) != 0 {
		t.Errorf("after an outage, the spool has only %v", r.feed.spool.Held(firstLane))
	}
	if memory := play(time.Minute, false); memory > 0 {
		t.Errorf("after a minute with no word of commits, the spool has %d bytes", memory)
	}
}

func TestASpoolsFilesGiveWayThoughNoSurveyComes(t *testing.T) {
	room, folder := int64(1<<30), spool.In(simhost.New(1).Machine("store").Start(nil, nil).Disk)
	r := newRig(t, Config{Spool: spool.Config{Memory: 64 << 10, Folder: folder, Room: func() int64 { return room }}})
	r.append(100, 0)
	r.survey(0)
	for range 20 {
		r.append(10_000, 0)
		r.RunFor(statusPeriod)
	}
	_, before := r.feed.spool.Bytes()
	room = 0
	r.RunFor(2 * time.Second)
	if _, after := r.feed.spool.Bytes(); before == 0 || after > 0 {
		t.Errorf("the files had %d bytes, and have %d on a disk with no room", before, after)
	}
}

// twoBacklogs has a worker's first two lanes far behind and in no spool, in a topic of so many lanes. It returns their survey.
func twoBacklogs(t *testing.T, lanes uint32) (*rig, *peer, func() (told int)) {
	r := newRig(t, Config{}, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes })
	r.append(100, slices.Repeat([]uint32{0, 1}, 4*farEvents)...)
	p := r.worker()
	r.RunFor(2 * cacheAge)
	r.readTime = 10 * ms
	survey := func() (told int) {
		s := &spoollink.Survey{
			Stamp: r.feed.stamp, Needs: lane.Table[uint64]{firstLane.Topic: {0, 0}}, Late: []lane.ID{payments(0), payments(1)}, SweptBelow: []uint64{4 * farEvents, 4 * farEvents},
		}
		r.feed.Keeper().Survey(s, func(h spoollink.Holdings) { told = len(h.Lanes[0].Owners) + len(h.Lanes[1].Owners) })
		r.RunFor(ms)
		return told
	}
	survey()
	return r, p, survey
}

func TestOwnersThatHaveJustComeReadAtOnceAndAreSweptForOnlyIfTheyAreMany(t *testing.T) {
	for lanes, swept := range map[uint32]int{3 * loneParts: 0, 2 * loneParts: 2} {
		r, p, survey := twoBacklogs(t, lanes)
		p.subscribe(plenty, 0, 1)
		if r.RunFor(50 * ms); p.lanesSent() != 2 {
			t.Errorf("of %d lanes, %d were sent at once", lanes, p.lanesSent())
		}
		told := survey()
		r.RunFor(50 * ms)
		reads := r.reads
		if r.RunFor(50 * ms); told != swept || (r.reads == reads) != (swept > 0) {
			t.Errorf("of %d lanes, the sweep was told of %d, and %d more reads followed", lanes, told, r.reads-reads)
		}
	}
}

func TestAnOwnerWaitsForTheSweepInItsSecondBacklogAsInItsFirst(t *testing.T) {
	const end = 2 * farEvents
	r := newRig(t, Config{CacheBytes: 1, Spool: spool.Config{Memory: 1 << 20}}, fewLanes)
	p := r.worker()
	p.subscribe(plenty, 0)
	r.log.Executed = func(_ *control.Decided, o *state.Outcome) {
		for _, run := range o.Runs() {
			r.truth[run.Lane] = append(r.truth[run.Lane], run.Entries...)
		}
		b := BlockOf(r.log.Signed(0, o))
		for i := range b.Runs {
			g := GrowthOf(&b.Runs[i])
			b.Unread = append(b.Unread, Growth{Lane: g.Lane, From: g.From, To: g.To})
		}
		b.Runs = nil
		r.feed.Publish(b)
	}
	for backlog := range 2 {
		r.sweptBelow += end
		r.survey(0)
		r.append(100, make([]uint32, end)...)
		if r.RunFor(time.Second); r.reads > 0 {
			t.Fatalf("in backlog %d, it read %d events from their bundles", backlog, r.reads)
		}
		r.refill(r.step(backlog*end, (backlog+1)*end))
		if r.RunFor(2 * sweepPatience); p.lastPart().GetEnd() != r.sweptBelow {
			t.Fatalf("it was sent up to %d", p.lastPart().GetEnd())
		}
	}
}

func TestTheSweepIsToldOnceOfOwnersThatWaitBeforeASurveyHasShownThem(t *testing.T) {
	r, p, survey := twoBacklogs(t, loneParts-1)
	told := 0
	r.feed.Keeper().OnWait(func() { told++ })
	p.subscribe(plenty, 0, 1)
	r.RunFor(time.Second)
	survey()
	if r.RunFor(time.Second / 2); told != 1 || r.reads > 0 {
		t.Errorf("it was told %d times, and the owner read %d events itself", told, r.reads)
	}
}
