package fetch

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// Full brokers cannot mend the gaps in their histories until a group's commits free some room.
// Each event is held by f+1 honest brokers, but no f+1 need hold a whole range. So a
// consumer goes in steps: up to the next gap, and then on with the brokers that stopped before it.

// cutPatience is how long a request for vouchers stands before each cut. Most that are
// overdue only wait for a slow source, while some other one denies.
const cutPatience = time.Second

// resumeAt is where a new track starts. A worker goes back to its committed offset,
// because a source vouches only for what it has itself delivered.
func (c *cursor) resumeAt() uint64 {
	if c.fetcher.cfg.Group != "" {
		return c.committed
	}
	return c.end()
}

// workAroundGaps is for when something is held up, and there is no other broker to ask.
func (f *Fetcher) workAroundGaps() {
	for _, c := range f.cursors {
		c.passGaps()
		c.askIfTrimmed()
	}
	for _, r := range f.vouchers {
		if f.loop.Now().Sub(r.since) >= cutPatience {
			r.settleForLess(f)
		}
	}
}

// passGaps asks sources that are stuck at an event that is no longer needed to go on past it.
// All must then send bytes, since one source's heads may lie beyond another's gap.
func (c *cursor) passGaps() {
	if !slices.ContainsFunc(c.tracks, func(t *track) bool { return t.denies() }) {
		return
	}
	for _, t := range slices.Clone(c.tracks) {
		if t.headsOnly || t.denies() && t.Known() < c.resumeAt() {
			c.restart(t)
		}
	}
}

// askIfTrimmed is for a reader whose next events some sources sent just before retention took them, and others
// call removed. Neither side has f+1, so the first are asked again. Ever more rarely, since the others may be lying.
func (c *cursor) askIfTrimmed() {
	if c.fetcher.cfg.Group != "" || !slices.ContainsFunc(c.tracks, func(t *track) bool { return t.trimmedTo > c.end() }) {
		return
	}
	now, wait := c.fetcher.loop.Now(), claimLife<<c.reasked
	for _, t := range slices.Clone(c.tracks) {
		if m := t.Pending(); m != nil && now.Sub(m.Arrived) > wait {
			c.restart(t)
			c.reasked++
		}
	}
}

// settleForLess cuts a request down, and gives the sources time to vouch for that. Each cut lets in
// one more source: going straight to the one with least would let a liar keep commits to one event.
func (r *voucherRequest) settleForLess(f *Fetcher) {
	oneLane := false
	for i := range r.needs {
		n := &r.needs[i]
		var stop uint64 // the furthest that falls short
		for _, t := range n.cursor.tracks {
			switch {
			case !t.denies() || !t.coversUncommitted() || t.Shown().To >= n.to:
			case t.Shown().To > n.cursor.committed:
				stop = max(stop, t.Shown().To)
			default:
				oneLane = true // another lane may need this source
			}
		}
		if stop > 0 {
			r.cut(n, stop)
			r.since, r.overdue, r.stuck = f.loop.Now(), false, false
		}
	}
	if !oneLane {
		return
	}
	kept := f.loop.Rand().IntN(len(r.needs))
	for i := range r.needs {
		if n := &r.needs[i]; i != kept {
			r.cut(n, n.cursor.committed)
		}
	}
}

func (r *voucherRequest) cut(n *need, to uint64) { n.to, r.short[n.cursor.strand] = to, to }

// maxLostReady bounds a lane's untaken events after a hole is added, since no credit does. Each costs 1.
const maxLostReady = 1024

// incomparable stands for the running hash after a hole, which no broker has signed. So unless a recovery
// is known to have kept that position, it counts as given up.
var incomparable = proof.Hash{1}

// passLost releases the events that f+1 sources say are voted lost, and lets each source skip those that are behind the verified end.
func (c *cursor) passLost() {
	f, had := c.fetcher, len(c.ready)
	if !c.ending {
		c.ready = c.verifier.AdvanceLost(c.ready, maxLostReady-had)
	}
	if count := len(c.ready) - had; count > 0 {
		if had == 0 {
			c.announceSoon()
		}
		c.readyCost, c.disputed = c.readyCost+uint64(count), false
		f.cfg.History.noteVerified(c)
		c.unhandled.Join(measure.Cohort{Since: f.loop.Now(), Events: count})
		c.mendTracks()
	}
	for _, t := range c.tracks {
		if t.MaySkip() && t.skipTo < c.end() {
			t.skipTo = c.end()
			t.source.change(c.strand)
		}
	}
}
