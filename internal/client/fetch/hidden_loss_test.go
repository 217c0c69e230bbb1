package fetch

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/queries"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// The clocks were an hour ahead for a while, so a kept block is dated past the lost events.
func TestASourceCannotHideALossAfterBlockTimeSteppedBack(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0)
	r.flow(time.Second, 0)
	r.world.RunFor(2 * time.Second)
	kept := r.brokers[0].latest
	for id, b := range r.brokers {
		b.cutOff = !slices.Contains(c.sourceIDs(), wire.Seat(id))
	}
	r.brokers[c.sourceIDs()[0]].understated = kept.Height
	r.log.Advance(blockTime)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	r.startOver()
	for range time.Second / blockTime {
		r.append(2, 100, 0)
	}
	r.log.Advance(blockTime)
	r.append(2, 11, 0)
	for _, b := range r.brokers {
		b.misstate = func(s *wire.FeedStatus) {
			s.Recoveries = []*wire.Recovery{{Height: kept.Height + 1, Term: agree.RecoveryGap, KeptUntil: kept.Time + int64(time.Hour)}}
		}
	}
	if r.world.RunFor(2 * time.Second); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}

func TestASourceThatOverstatesItsHeightStopsNoConsumerAtARecoveryThatLostNothing(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0)
	r.flow(time.Second, 0)
	r.brokers[c.sourceIDs()[0]].understated = 1 << 40
	r.flow(time.Second, 0)
	r.world.RunFor(2 * time.Second)
	nameRecovery(r.brokers[0].latest.Height+1, r.brokers...)
	r.world.RunFor(2 * time.Second)
	r.flow(time.Second, 0)
	if r.world.RunFor(time.Second); c.failures[0] != nil || !c.caughtUp() || r.asked == 0 {
		t.Errorf("after %d queries the lane failed with %v, at offset %d of %d", r.asked, c.failures[0], c.next[0], len(r.truth[0]))
	}
}

// endsOf is a history that knows only where lanes ended.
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

func (h endsOf) OffsetAt(id lane.ID, time int64) (uint64, error) {
	if time == 0 {
		return h.rig.starts[id.Number], nil
	}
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
