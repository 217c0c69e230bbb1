package consumer

import (
	"cmp"
	"math"
	"time"
)

// steadyBeats is how many gaps in a row show a client's heartbeat interval. One may be cut short.
const steadyBeats = 2

// parting is what was known of a client when its consumer ended.
type parting struct {
	// hungUp says that the client had itself closed its connections, so it waits for no answer on one that is dead.
	hungUp bool
	// prompt says that it had also been sending heartbeats within hearingTime of each other.
	prompt bool
	heard  time.Time // last, if ever
	tracks map[int]track
}

// HangUp notes that the client, and not the gateway or a timeout, has ended the connection. Any goroutine may call it.
func (l *Link) HangUp() { l.hungUp.Store(true) }

// countBeat needs the lock, and must come before lastBeat moves.
func (c *Consumer) countBeat() {
	switch {
	case c.lastBeat.IsZero() || c.beatIn != c.generation: // a rebalance brings a heartbeat forward
	case time.Since(c.lastBeat) > hearingTime:
		c.steady = 0
	default:
		c.steady++
	}
	c.beatIn = c.generation
}

// part needs the lock, and must come before the grants are dropped.
func (c *Consumer) part() parting {
	link := c.link.Load()
	p := parting{hungUp: link != nil && link.hungUp.Load(), heard: c.heard, tracks: map[int]track{}}
	for _, grants := range []map[int]*Grant{c.dropped, c.grants} {
		for number, g := range grants {
			if holder := g.holder.Load(); holder != nil && !holder.hungUp.Load() {
				p.hungUp = false
			}
			p.tracks[number] = g.track()
		}
	}
	p.prompt = p.hungUp && c.steady >= steadyBeats
	return p
}

// track is where a client was in a lane, and so where it might go on over a new connection.
type track struct {
	// floor is the lower of what it has committed and where it last fetched. A program may go back that far after a failure.
	floor uint64
	// It would otherwise ask for an offset in [from, to).
	from, to uint64
}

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
	return track{min(g.asked, g.lane.Committed()), g.asked, g.served.end + 1}
}
