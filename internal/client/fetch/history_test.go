package fetch

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/queries"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// endsOf is a history that knows only where lanes ended, and their running hashes.
type endsOf struct {
	queries.History
	rig *rig
}

func (h endsOf) EndAt(id lane.ID, height uint64) (uint64, error) {
	if h.rig.asked++; h.rig.expired {
		return 0, datadir.ErrTrimmed
	}
	end, _ := slices.BinarySearch(h.rig.heights[id.Number], height+1)
	return uint64(end), nil
}

func (h endsOf) OffsetAt(id lane.ID, _ int64) (uint64, error) {
	h.rig.asked++
	return uint64(len(h.rig.heights[id.Number])), nil
}

func (h endsOf) HeadAt(id lane.ID, offset uint64) (lane.Head, error) {
	if offset < h.rig.starts[id.Number] {
		return lane.Head{}, datadir.ErrTrimmed
	}
	if lacks := h.rig.brokers[0].lacks; lacks != nil && lacks(id.Number, int(offset)) {
		return lane.Head{}, datadir.ErrMissing
	}
	return (&lane.Run{Entries: h.rig.truth[id.Number]}).Head(int(offset)), nil
}

func (r *rig) height() uint64 { return r.log.State.Height() }

// open has every broker enter an era, and execute its first block.
func (r *rig) open(opening *wire.Opening) {
	link := identitytest.Certify(r.keys.Cluster, opening, r.keys.Notaries()...)
	for _, b := range r.brokers {
		if err := b.trust.Follow(link); err != nil {
			r.t.Fatal(err)
		}
	}
	r.log.Execute(nil)
}

// recover cuts the era that the brokers are in. Its serial is higher than any before.
func (r *rig) recover(proven, last uint64) {
	r.serial++
	r.open(identitytest.Opening(r.brokers[0].trust.Cluster(), r.serial, proven, last))
}

// wantOutcome requires that lane 0 fails as it should, or else that the consumer takes new events in the brokers' era.
func (c *consumer) wantOutcome(name string, within time.Duration, want error) {
	r := c.rig
	r.t.Helper()
	r.idle(within)
	r.append(1, 10, 0)
	r.idle(time.Second)
	if !errors.Is(c.failures[0], want) || want == nil && (!c.caughtUp() || c.cfg.History.seen.Era.ID != r.brokers[0].trust.Cluster().Era().ID) {
		r.t.Errorf("%s: in era %d the lane failed with %v, at offset %d of %d", name, c.cfg.History.seen.Era.Serial, c.failures[0], c.next[0], len(r.truth[0]))
	}
}

// settled returns a consumer that has taken two events of lanes 1 and then 0, and heard every broker's height.
func settled(t *testing.T, worker wire.WorkerID) (*rig, *consumer) {
	r := newRig(t, setup{seed: 1})
	c := r.consume(worker, 0, 1)
	r.append(2, 10, 1)
	c.mustCatchUp(time.Second)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	r.world.RunFor(2 * time.Second)
	return r, c
}

func TestAConsumerStopsOnlyIfARecoveryCutsBelowWhatItSaw(t *testing.T) {
	for back, want := range map[uint64]error{0: nil, 1: client.ErrHistoryLost} {
		for worker := range wire.WorkerID(2) {
			r, c := settled(t, worker)
			r.recover(r.height()-back, r.height()-back)
			if c.wantOutcome("a cut", 2*time.Second, want); r.asked > 0 {
				t.Errorf("it took %d queries to judge a proven height", r.asked)
			}
		}
	}
}

// The two name a plan that was abandoned, show such votes as they have of it, and sign their heads in its era.
func TestColludersCannotLeadAConsumerIntoAnEraThatNoQuorumOpened(t *testing.T) {
	r, c := settled(t, 0)
	link := identitytest.Certify(r.keys.Cluster, identitytest.Opening(r.keys.Cluster, 9, 0, 0), r.keys.Notaries()[:4]...)
	for _, id := range c.sourceIDs()[:2] {
		// They are given a whole certificate, which then loses its last vote.
		whole := identitytest.Certify(r.keys.Cluster, identitytest.Opening(r.keys.Cluster, 9, 0, 0), r.keys.Notaries()...)
		if err := r.brokers[id].trust.Follow(whole); err != nil {
			t.Fatal(err)
		}
		whole.Kind = link.Kind
	}
	r.flow(time.Second, 0)
	if c.mustCatchUp(5 * time.Second); c.failures[0] != nil || c.cfg.Client.Era().Serial != 0 {
		t.Errorf("it is in era %d, and the lane failed with %v", c.cfg.Client.Era().Serial, c.failures[0])
	}
}

// Two liars and a broker that missed the second recovery are f+1 in the dead era, and have events there.
func TestAConsumerTakesNothingFromADeadSiblingEra(t *testing.T) {
	r, c := settled(t, 0)
	cut := r.height()
	dead, _ := r.keys.Recover(1, cut, cut)
	alive, _ := r.keys.Recover(2, cut, cut)
	for id, b := range r.brokers {
		if err := b.trust.Follow(map[bool]*wire.Link{true: dead, false: alive}[id < 3]); err != nil {
			t.Fatal(err)
		}
	}
	r.idle(3 * time.Second)
	for _, b := range r.brokers[3:] {
		b.cutOff = true
	}
	r.append(2, 10, 0)
	if r.idle(10 * time.Second); c.next[0] != 2 || c.cfg.Client.Era().Serial != 2 {
		t.Errorf("it is in era %d, at offset %d", c.cfg.Client.Era().Serial, c.next[0])
	}
}

func TestAConsumerStopsWhenMoreThanFBrokersContradictWhatItVerified(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	for _, b := range r.brokers {
		b.feed.SetServing(false)
	}
	r.world.RunFor(time.Second)
	clear(r.truth)
	r.log = statetest.New(r.keys)
	r.log.Executed = r.executed
	r.flow(time.Second, 0)
	for _, b := range r.brokers {
		b.feed.SetServing(true)
	}
	if r.idle(time.Minute); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}

func TestAConsumerStopsIfALaterRecoveryGaveUpTheOneThatItFollowed(t *testing.T) {
	r, c := settled(t, 0)
	r.recover(r.height(), r.height())
	c.wantOutcome("the first", 2*time.Second, nil)
	r.open(identitytest.Opening(r.keys.Cluster, 2, 1000, 1000))
	c.wantOutcome("the second", 2*time.Second, client.ErrHistoryLost)
}

// The disks are lost before any idle source has told of the last block, and the new era has as many events.
func TestASourceThatUnderstatesItsHeightCannotHideALoss(t *testing.T) {
	r, c := settled(t, 0)
	kept := r.height()
	for id, b := range r.brokers {
		b.cutOff = !slices.Contains(c.sourceIDs(), wire.Seat(id))
	}
	r.brokers[c.sourceIDs()[0]].understated = kept
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	r.startOver()
	r.append(2, 10, 1)
	r.append(2, 10, 0)
	r.recover(kept, kept)
	r.append(2, 11, 0)
	c.wantOutcome("an understated height", 2*time.Second, client.ErrHistoryLost)
}

func TestASourceThatOverstatesItsHeightStopsNoConsumerAtARecoveryThatLostNothing(t *testing.T) {
	r, c := settled(t, 0)
	r.brokers[c.sourceIDs()[0]].understated = 1 << 40
	r.flow(time.Second, 0)
	r.world.RunFor(2 * time.Second)
	r.brokers[0].lacks = func(uint32, int) bool { return true } // so no comparison could clear it
	r.recover(r.height(), r.height())
	r.idle(askFor + 2*time.Second)
	r.brokers[0].lacks = nil
	c.wantOutcome("an overstated height", 2*time.Second, nil)
}

// The recovery carried the last block over from a lock, which need not be the block that the consumer saw.
func TestAConsumerComparesEventsThatARecoveryCarried(t *testing.T) {
	for name, test := range map[string]struct {
		edit func(r *rig)
		want error
	}{
		"the same events":          {func(*rig) {}, nil},
		"those, just expired":      {func(r *rig) { r.expired, r.starts = true, map[uint32]uint64{0: 2} }, nil},
		"fewer events":             {func(r *rig) { r.heights[0] = r.heights[0][:1] }, client.ErrHistoryLost},
		"other events":             {func(r *rig) { r.truth[0][1].Chain[0]++ }, client.ErrHistoryLost},
		"a place that has expired": {func(r *rig) { r.expired, r.starts = true, map[uint32]uint64{0: 3} }, client.ErrHistoryLost},
	} {
		r, c := settled(t, 0)
		test.edit(r)
		r.recover(r.height()-1, r.height())
		c.wantOutcome(name, 2*time.Second, test.want)
	}
}

// A reader that starts at a lane's end in a replaced block would skip the next events.
func TestAReaderStopsIfARecoveryMayHaveReplacedTheBlockThatItTookTheEndsFrom(t *testing.T) {
	for name, test := range map[string]struct {
		end     uint64
		expired bool
		want    error
	}{"the same end": {2, false, nil}, "a later end": {3, false, client.ErrHistoryLost}, "an end that has expired": {2, true, client.ErrHistoryLost}} {
		r := newRig(t, setup{seed: 1})
		c := r.consume(0, 0)
		r.append(2, 10, 1)
		*c.cfg.History = *HistoryFrom(client.Basis{Position: identity.Position{Era: r.keys.Cluster.Era(), Height: r.height()}, Topic: c.cfg.Topic, Ends: []uint64{0, test.end}})
		r.expired = test.expired
		r.recover(r.height()-1, r.height())
		r.append(2, 10, 1)
		c.wantOutcome(name, 2*time.Second, test.want)
	}
}

// It has no way to ask whether the records that it has given were kept.
func TestALedgerScanDoesNotRestOnABlockThatARecoveryMayHaveReplaced(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	c := r.client(identity.Reader)
	link, _ := r.keys.Recover(1, 47, 49)
	if err := c.Trust.Follow(link); err != nil {
		t.Fatal(err)
	}
	for height, kept := range map[uint64]bool{0: true, 47: true, 48: false, 49: false, 50: false} {
		at := identity.Position{Era: r.keys.Cluster.Era(), Height: height}
		for _, basis := range []client.Basis{{Position: at}, {Config: at}} {
			if how := c.Lacks(basis, false); (how == "") != kept {
				t.Errorf("block %d: %q", height, how)
			}
		}
	}
}

// The worker has left lane 1, and the recovery went on from folders with a gap there or at its last events.
func TestAWorkerWhoseLastEventsLieInAGapNeverWaitsForGood(t *testing.T) {
	for name, test := range map[string]struct {
		gap     uint32
		carried uint64
		want    error
	}{
		"an old place":                  {1, 1, nil},
		"its last events":               {0, 0, nil},
		"those, in a block of a lock":   {0, 1, client.ErrHistoryLost},
		"an old place, which is a lock": {1, 2, client.ErrHistoryLost},
	} {
		r, c := settled(t, 1)
		c.Drop(1)
		for _, b := range r.brokers {
			b.lacks = func(number uint32, offset int) bool { return number == test.gap && offset <= 2 }
		}
		r.recover(r.height()-test.carried, r.height())
		c.wantOutcome(name, askFor+2*time.Second, test.want)
	}
}

// It has left lane 1, as a worker does, and later events of that lane have expired.
func TestAConsumerWhosePlaceHasExpiredGoesOnIfTheCutProvesIt(t *testing.T) {
	r, c := settled(t, 0)
	c.Drop(1)
	delete(c.next, 1)
	r.append(2, 10, 1)
	r.expired, r.starts = true, map[uint32]uint64{1: 3}
	r.recover(r.height()-2, r.height())
	c.wantOutcome("an expired place", 2*time.Second, nil)
}

// The consumer took its last events of lane 1 from a lock that the first recovery carried. Brokers on newer disks had
// decided another block there, and serve from far above it before a second recovery goes on from them.
func TestAConsumerIsToldOfAnUndoneLockThoughItCannotCompare(t *testing.T) {
	for name, hide := range map[string]func(*rig){
		"it can compare":        func(*rig) {},
		"its place has expired": func(r *rig) { r.expired, r.starts = true, map[uint32]uint64{1: 3} },
		"the brokers lack it":   func(r *rig) { r.brokers[0].lacks = func(number uint32, _ int) bool { return number == 1 } },
	} {
		r := newRig(t, setup{seed: 1})
		c := r.consume(0, 0, 1)
		r.world.RunFor(time.Second)
		r.serial = 1
		link, _ := r.keys.Recover(1, r.height(), r.height()+1)
		for _, b := range r.brokers {
			if err := b.trust.Follow(link); err != nil {
				t.Fatal(err)
			}
		}
		r.append(2, 10, 1) // the carried block, whose opening never comes
		c.mustCatchUp(3 * time.Second)
		c.Drop(1)
		r.startOver()
		for range 20 {
			r.append(2, 11, 1)
		}
		r.world.RunFor(5 * time.Second)
		hide(r)
		r.recover(r.height(), r.height())
		c.wantOutcome(name, askFor+2*time.Second, client.ErrHistoryLost)
	}
}

// The cluster had a recovery under an earlier release, so its upgrade opens an era that proves no block.
func TestAnUpgradeStopsNoConsumerEvenIfItsPlaceHasExpired(t *testing.T) {
	r, c := settled(t, 1)
	c.Drop(1)
	r.expired, r.starts = true, map[uint32]uint64{1: 3}
	opening := identitytest.Opening(r.keys.Cluster, 1, 0, r.height())
	opening.Plan, opening.Term = nil, 5
	r.open(opening)
	if c.wantOutcome("an upgrade", 2*time.Second, nil); c.cfg.Client.Recovery() != "5" {
		t.Errorf("the client names the recovery %s", c.cfg.Client.Recovery())
	}
}
