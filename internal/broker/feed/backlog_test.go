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
		f := &Feed{cfg: r.feed.cfg, lateGain: 1, catchingUp: map[string]time.Time{}}
		f.leeway.Pressed, f.leeway.Strained = c.pressed, c.strained
		owner := func(group string, member wire.MemberID) *subscription {
			s := &subscription{lane: lane.ID{Topic: 1}, allowance: allowance{from: 1}}
			s.consumer = &consumer{feed: f, member: member, hello: &wire.FeedHello{Group: group}, owned: []*wire.Grant{{}}, subscriptions: map[wire.Strand]*subscription{0: s}}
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

func TestTheLastLanesOfAGroupThatWasLateEarnWhatTheOthersNoLongerTakeButNotForEver(t *testing.T) {
	r := newRig(t, Config{Delay: func() time.Duration { return 20 * ms }})
	f := &Feed{cfg: r.feed.cfg, lateGain: 1, catchingUp: map[string]time.Time{}}
	var owners []*subscription
	for member := range wire.MemberID(3) {
		s := &subscription{lane: lane.ID{Topic: 1}, allowance: allowance{from: 1}}
		s.consumer = &consumer{feed: f, member: member, hello: &wire.FeedHello{Group: "a"}, owned: []*wire.Grant{{}}, subscriptions: map[wire.Strand]*subscription{0: s}}
		f.consumers, owners = append(f.consumers, s.consumer), append(owners, s)
	}
	gainAfter := func(d time.Duration, level ...*subscription) float64 {
		for range d / statusPeriod {
			r.append(10, make([]uint32, 100)...)
			r.RunFor(statusPeriod)
			f.block = r.feed.block
			for _, s := range level {
				s.next = f.block.Lanes.End(s.lane)
			}
			f.surveyBacklogs()
		}
		return owners[0].gain()
	}
	whole, last, stuck := gainAfter(4*time.Second), gainAfter(time.Second, owners[1:]...), gainAfter(stragglersFor, owners[1:]...)
	if whole != mostGain || last+2 != 3*mostGain || stuck != fullGain {
		t.Errorf("a lane earned %v times its load with all late, %v as the last, and then %v", whole, last, stuck)
	}
}

func TestALateGroupKeepsItsRateWhenAppendsAreHeldBack(t *testing.T) {
	r := newRig(t, Config{CacheBytes: 1, Delayed: func() bool { return true }})
	r.fullReads = true
	const size, perSecond = 100_000, 200
	p := r.worker()
	flow := func(d time.Duration, size int) (sent int) {
		before := p.bytes
		for range d * perSecond / time.Second {
			r.append(size, 0)
			r.RunFor(time.Second / perSecond)
		}
		return p.bytes - before
	}
	flow(8*time.Second, size)
	p.subscribe(plenty, 0)
	flow(time.Second, size)
	flow(time.Second, 1)
	if sent := flow(time.Second, 1); sent < size*perSecond*3/4 {
		t.Errorf("it was sent %d bytes in a second, where %d had been appended in each", sent, size*perSecond)
	}
}
