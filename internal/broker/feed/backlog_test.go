package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOnlyAGroupThatIsLateBesideAnotherEarnsByTheDelayOfNewEvents(t *testing.T) {
	for _, c := range []struct {
		otherGroup                   string
		otherLate, pressed, strained bool
		gain                         float64
	}{
		{"b", false, true, false, leastGain}, {"b", false, false, false, fullGain}, {"b", true, true, true, fullGain}, {"a", false, true, true, fullGain},
		{"b", true, true, false, mostGain}, {"a", true, true, false, mostGain}, {"a", false, false, false, fullGain},
	} {
		r := newRig(t, Config{Delay: func() time.Duration { return 20 * ms }})
		f := &Feed{cfg: r.feed.cfg, lateGain: 1}
		f.leeway.Pressed, f.leeway.Strained = c.pressed, c.strained
		owner := func(group string, member wire.MemberID) *subscription {
			s := &subscription{lane: lane.ID{Topic: 1}, allowance: allowance{from: 1}}
			s.consumer = &consumer{feed: f, member: member, hello: &wire.FeedHello{Group: group}, owned: []*wire.Grant{{}}, subscriptions: map[uint32]*subscription{0: s}}
			f.consumers = append(f.consumers, s.consumer)
			return s
		}
		late, other := owner("a", 0), owner(c.otherGroup, 1)
		for range 30 {
			r.append(10, make([]uint32, 10)...)
			r.RunFor(statusPeriod)
			if f.block = r.feed.block; !c.otherLate {
				other.next = f.block.Lanes.End(other.lane)
			}
			f.surveyBacklogs()
		}
		if late.gain() != c.gain {
			t.Errorf("%+v: it earns %v times what is appended", c, late.gain())
		}
	}
}
