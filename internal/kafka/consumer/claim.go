package consumer

import (
	"cmp"
	"slices"
	"time"
)

const (
	// contestTime is how long two links may want one grant before its epoch is ended.
	contestTime = 2 * time.Second
	// hushTime is how long a consumer is kept from new lanes, so that links which fetch them anyway show themselves.
	hushTime = 200 * time.Millisecond
)

// Standing is how a link may be served a lane.
type Standing int

// A link that may be the owner's is never served without the epoch, since its client
// would pass over those records and then commit them.
const (
	// Outside means as to any reader, with no epoch.
	Outside Standing = iota
	// Owner means under the grant.
	Owner
	// Lapsed means not at all: the client has lost the lane, or may have, and does not know yet.
	Lapsed
	// Doubtful means not yet. Nothing wakes the link when that changes.
	Doubtful
)

// Claim decides how a lane of the present fetch may be served from an offset. One link at a time holds
// a grant, so only that link sees its epoch.
func (l *Link) Claim(topic string, lane int, offset uint64) (*Grant, Standing) {
	grants := l.registry.grantsAt(place{*l.caller, topic, lane})
	for _, g := range grants {
		if g.holder.Load() != l {
			continue
		}
		if l.mayBe(g.consumer) {
			return l.use(g)
		}
		g.dispute()
	}
	var free, held []*Grant
	for _, g := range grants {
		switch taken := g.holder.Load().isOpen(); {
		case !l.mayBe(g.consumer):
			g.bypassed.Store(!taken)
		case taken:
			held = append(held, g)
		default:
			free = append(free, g)
		}
	}
	switch {
	case len(free) == 0:
		standing := l.contest(held)
		if c := l.reader; c != nil && c != l.member && c.Topic == topic && !c.left.Load() {
			return nil, Doubtful // its consumer has just let go of the lane, and may get it back
		}
		return nil, standing
	case slices.ContainsFunc(free, func(g *Grant) bool { return l.givesWay(g, offset) }):
		return nil, Doubtful
	case len(free) == 1:
		return l.take(free[0])
	}
	// Consumers of several groups look alike. All but one must let go, which tells their links apart.
	if !slices.ContainsFunc(free, func(g *Grant) bool { return !g.live() }) {
		slices.SortFunc(free, func(a, b *Grant) int { return cmp.Compare(a.consumer.Group, b.consumer.Group) })
		for _, g := range free[1:] {
			g.dispute()
		}
	}
	return nil, Doubtful
}

// givesWay reports whether a link that looks like another program's should still leave a free grant to the
// consumer's own. Such is one that fetched while the consumer joined, or one that starts ahead of what
// it was served, as a client does that has yet to hear of a restart.
func (l *Link) givesWay(g *Grant, offset uint64) bool {
	c := g.consumer
	r, ahead := l.recordOf(c), g.skipsTo(offset) && !l.readOutside(g.place, offset)
	if l.member == c || l.proved.Load() == c || !r.suspect && !ahead {
		return false
	}
	if r.waiting.IsZero() {
		r.waiting = time.Now()
		l.note(c, r, l.reader)
	}
	if ahead && !c.MaySkip() {
		// The refusal of a seek stops most programs, so an outdated client gets the time to hear first.
		return time.Since(r.waiting) < hearingTime
	}
	return time.Since(r.waiting) < contestTime
}

func (l *Link) use(g *Grant) (*Grant, Standing) {
	delete(l.probations, g.place.topic)
	g.consumer.bell.notify(l.Wake) // first, so that no change is missed
	if !g.live() {
		return nil, Lapsed
	}
	return g, Owner
}

func (l *Link) take(g *Grant) (*Grant, Standing) {
	c, asked := g.consumer, *l.asked.Load()
	switch {
	case l.member == c:
	case l.recordOf(c).strayed.Equal(asked) || asked.Before(l.registry.lastChange(c.Caller)):
		// The client may have let go since it asked.
		l.nudge()
		return nil, Doubtful
	case !c.link.Load().isOpen():
		return nil, Doubtful // the consumer may be dead
	}
	if !g.bind(l) {
		return nil, Doubtful
	}
	r := l.recordOf(c)
	r.suspect = false
	l.note(c, r, c)
	delete(l.contests, g)
	return l.use(g)
}

// contest deals with grants that other links hold, though this one might be their consumer's.
func (l *Link) contest(grants []*Grant) Standing {
	standing := Outside
	for _, g := range grants {
		c, holder := g.consumer, g.holder.Load()
		since, ok := l.contests[g]
		if !ok {
			since = time.Now()
			l.contests[g] = since
			holder.nudge()
		}
		// A client that has moved to a new connection asks no more on the old one.
		if holder.proved.Load() == c && holder.asked.Load().After(since) {
			l.ruleOut(c, nil)
			continue
		}
		if holder == c.link.Load() || l.recordOf(c).suspect {
			l.ruleOut(c, holder)
			delete(l.contests, g) // if that proves wrong, the holder gets its time to close
			continue
		}
		if standing = Doubtful; time.Since(since) > contestTime {
			g.dispute()
		}
	}
	return standing
}
