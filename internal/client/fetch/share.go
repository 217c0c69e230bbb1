package fetch

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

// A fetcher holds about budget bytes of events that were not yet taken. A lane gets its share of that
// once in a round trip, so an even one would starve a busy lane among many idle ones. Each has
// an even base, and those that use theirs up quickly share the rest.
const (
	budget   = 64 << 20
	evenPart = budget * 3 / 4
	maxBase  = 2 << 20
	maxExtra = budget - evenPart
	// On a full link, more would let some sources run far ahead of the one that the lane waits for.
	narrowBase = 256 << 10
)

// width is what a lane has beyond its base.
type width struct {
	extra uint64 // that its credit goes by
	// reserved is at least that. Credit cannot be taken back, so it falls only as the lane's is used.
	reserved uint64
	taken    uint64 // lately: it is halved at each survey
	inHand   uint64 // of the last Take, while the consumer may still hold that
}

func (f *Fetcher) base() uint64 {
	most := maxBase
	if !(try("wide") && f.arrived.Before(f.choice.catchingUpUntil)) && f.conditions.Narrow(f.arrived) { // the clock would be read several times for each part
		most = narrowBase
	}
	lanes := max(len(f.cursors), 1)
	if all := f.cfg.AllLanes; all != nil {
		lanes = max(lanes, min(int(all()), identity.MaxLanes))
	}
	if all := f.cfg.Commons; all != nil {
		lanes = max(lanes, int(all.lanes.Load()))
	}
	return uint64(min(max(evenPart/lanes, 1), most))
}

func (f *Fetcher) pool() uint64 {
	pool := budget - f.base()*uint64(len(f.cursors))
	if all := f.cfg.Commons; all != nil {
		return min(pool, uint64(max(commonPool-all.reserved.Load()+f.stake.reserved, 0)))
	}
	return pool
}

func (c *cursor) share() uint64 { return c.fetcher.base() + c.extra }

// fairExtra is the most that a lane may have beside the other busy ones.
func (f *Fetcher) fairExtra() uint64 {
	fair := min(f.pool()/uint64(max(f.busyLanes, 1)), maxExtra)
	if all := f.cfg.Commons; all != nil {
		return min(fair, uint64(commonPool/max(all.busyLanes.Load(), 1)))
	}
	return fair
}

// noteTaken widens a lane whose consumer has lately taken twice its share.
func (c *cursor) noteTaken(cost uint64) {
	f := c.fetcher
	base := f.base()
	if c.inHand, c.taken = cost, c.taken+cost; c.taken < 2*(base+c.extra) {
		return
	}
	if try("noextra") && f.conditions.Narrow(f.arrived) {
		return
	}
	wanted := min(2*c.taken-base, f.fairExtra())
	if wanted > c.room() && !f.reclaimed {
		f.reclaim()
	}
	if extra := min(wanted, c.room()); extra > c.extra {
		c.extra = extra
		c.reserve(max(c.reserved, extra))
		c.leaveLine() // it may need no loan now
	}
}

// room is the most of the pool that the lane could have.
func (c *cursor) room() uint64 {
	f := c.fetcher
	pool := f.pool()
	return c.reserved + pool - min(f.reserved, pool)
}

func (c *cursor) reserve(bytes uint64) {
	c.fetcher.reserved += bytes - c.reserved
	c.reserved = bytes
	c.fetcher.cfg.Commons.follow(c.fetcher)
}

// surveyShares narrows the lanes that are less busy than they were, or have more than is fair.
func (f *Fetcher) surveyShares() {
	base := f.base()
	f.reclaimed, f.busyLanes = false, quorum.Count(f.cursors, func(c *cursor) bool { return c.taken > base })
	for _, c := range f.cursors {
		c.extra, c.taken = min(c.extra, c.taken-min(c.taken, base), f.fairExtra()), c.taken/2
		c.release()
	}
	f.largest -= f.largest / 8
	f.cfg.Commons.follow(f)
}

// release gives back what the lane no longer needs of the pool.
func (c *cursor) release() {
	if c.reserved > c.extra {
		base := c.fetcher.base() // once, since other fetchers change it
		c.reserve(min(c.reserved, max(c.promised(), c.inHand, base+c.extra)-base))
	}
}

// reclaim ends the credit that lanes have gone too quiet to use up.
func (f *Fetcher) reclaim() {
	f.reclaimed = true
	for _, c := range f.cursors {
		if c.reserved > c.extra && c.promised() > c.share()+2*c.taken && c.cheapToRewind() {
			for _, t := range slices.Clone(c.tracks) {
				c.rewind(t.source)
			}
		}
		c.release()
	}
}

// promised is the most that the lane may come to hold on the credit that it has given.
func (c *cursor) promised() uint64 {
	most := c.readyCost
	for _, t := range c.tracks {
		most = max(most, t.held()+t.credit-t.spent)
	}
	return most
}

// cheapToRewind reports whether new subscriptions would have little to send again. They are the only way to end unused credit.
func (c *cursor) cheapToRewind() bool {
	return !c.ending && c.vouching == 0 && c.loan == nil && c.readyCost == 0 && (c.end()-c.resumeAt())*c.eventCost <= c.share()
}
