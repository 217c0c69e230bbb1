package consumer

import (
	"cmp"
	"math"
	"time"
)

// parting is what was known of a client when its consumer ended.
type parting struct {
	heard  time.Time // last, if ever
	tracks map[int]track
}

// part needs the lock, and must come before the grants are dropped.
func (c *Consumer) part() parting {
	p := parting{heard: c.heard, tracks: map[int]track{}}
	for _, grants := range []map[int]*Grant{c.dropped, c.grants} {
		for number, g := range grants {
			p.tracks[number] = g.track()
		}
	}
	return p
}

// track is where a client was in a lane: over a new connection it would ask for an offset in [from, to), unless it seeks.
type track struct{ from, to uint64 }

// track is zero for a lane that the consumer has not had.
func (c *Consumer) track(lane int) track {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := cmp.Or(c.grants[lane], c.dropped[lane]); g != nil {
		return g.track()
	}
	return c.parted.tracks[lane]
}

// fetchedElsewhere reports whether a link that is sure to be the client's holds a lane, and has begun a fetch
// since some time. A client that has moved to a new connection asks no more on the old one.
func (c *Consumer) fetchedElsewhere(lane int, since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.grants[lane]
	if g == nil {
		return false
	}
	holder := g.holder.Load()
	return holder != nil && (holder.proved.Load() == c || holder == c.link.Load()) && holder.asked.Load().After(since)
}

func (g *Grant) track() track {
	if g.lane == nil {
		return track{to: math.MaxUint64}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return track{g.asked, g.served.end + 1}
}
