package producer

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// This file takes a producer whose relay's link is full to one with room, which may be another member's.
// Nobody is believed about that room. The producer stays only while it is served promptly, or faster than it was at home.

const (
	// roomTries is how many other members' relays one search asks.
	roomTries = 2
	// A rate spans between one and two of rateSpan, and a new relay's is unknown for the first.
	rateSpan  = 400 * time.Millisecond
	soonLevel = 3 * time.Second
)

// overflow is how fast a producer's relay takes its bytes, and how fast the one that it left for lack of room did.
type overflow struct {
	atHome float64 // bytes a second, or 0 unless it is a guest for that reason
	// So many bytes have had results at this relay since two times.
	older, newer tally
	wait         time.Duration // of the last batch's events, for their result
}

type tally struct {
	since time.Time
	bytes int
	wait  time.Duration // as it was then
}

func (o *overflow) arrive(now time.Time, guest bool) {
	if o.older, o.newer = (tally{since: now, wait: o.wait}), (tally{since: now, wait: o.wait}); !guest {
		o.atHome = 0
	}
}

func (o *overflow) count(bytes int, wait time.Duration, now time.Time) {
	if o.wait = wait; now.Sub(o.newer.since) >= rateSpan {
		o.older, o.newer = o.newer, tally{since: now, wait: wait}
	}
	o.older.bytes, o.newer.bytes = o.older.bytes+bytes, o.newer.bytes+bytes
}

func (o *overflow) rate(now time.Time) float64 {
	return float64(o.older.bytes) / max(now.Sub(o.older.since), rateSpan).Seconds()
}

// gains reports whether the producer is no worse off than it was at home, as far as it can yet tell.
func (o *overflow) gains(now time.Time) bool {
	return o.atHome > 0 && (now.Sub(o.older.since) < rateSpan || o.rate(now) >= o.atHome)
}

// losing reports whether the producer has a backlog that this relay will not soon have taken. Without that test a relay,
// which is full until then, would send away far more than it must.
func (r *route) losing() bool {
	o := &r.overflow
	gain := (o.older.wait - o.wait).Seconds() / max(r.p.loop.Now().Sub(o.older.since), rateSpan/2).Seconds()
	return len(r.p.inFlight) > 0 && o.wait > r.watch.least+slowAfter && o.wait.Seconds() > gain*soonLevel.Seconds()
}

// seekRoom asks a few relays in turn. It begins with one of its own member's.
func (r *route) seekRoom() {
	if r.scout.line != nil || r.conn == nil || !r.losing() {
		return
	}
	tries := r.relays.draw(ownStandalone, 1, r.current)
	r.scout = scout{why: fullRelay, next: append(tries, r.relays.draw(otherStandalone, roomTries, r.current)...)}
	r.tryNext()
}

// tryNext blames nobody, since a relay that has no room now may have some in a moment.
func (r *route) tryNext() {
	why, next := r.scout.why, r.scout.next
	if r.recall(); len(next) > 0 {
		r.scout = scout{line: r.connect(next[0]), why: why, since: r.p.loop.Now(), next: next[1:]}
	}
}

// lacksRoom reports whether the scout's relay is no use for that reason, by its greeting.
func (r *route) lacksRoom(m *wire.ToProducer) bool {
	if r.scout.why == fullRelay {
		return !m.Invites
	}
	if r.scout.why != betterRelay && r.scout.why != sentOn || !m.NoRoom || r.relays.rank(r.scout.line.to) != ownStandalone {
		return false
	}
	r.relays.turn++ // its sibling may have some
	return true
}

// draw returns up to n relays of a rank by lot, each of another member, so that none gains by opening many.
func (rs *relays) draw(of rank, n int, except *wire.StreamInfo) (drawn []*wire.StreamInfo) {
	left := slices.DeleteFunc(slices.Clone(rs.streams), func(s *wire.StreamInfo) bool { return rs.rank(s) != of || s.Id == except.Id })
	var members []uint32
	for _, s := range left {
		if !slices.Contains(members, s.Member) {
			members = append(members, s.Member)
		}
	}
	lots := rs.p.loop.Rand()
	lots.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	lots.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, member := range members[:min(n, len(members))] {
		drawn = append(drawn, left[slices.IndexFunc(left, func(s *wire.StreamInfo) bool { return s.Member == member })])
	}
	return drawn
}
