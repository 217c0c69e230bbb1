package consumer

import "sync"

// maxSendBacks allows for an answer from before the client joined, and for one from the epoch that this ends.
const maxSendBacks = 2

// carried tells a seek from a position that a client has carried over from an earlier epoch, as kafka-python does by
// handing out an answer that it had kept. Such a client goes back if the epoch ends, and one that seeks does so again.
// It is safe for concurrent use.
type carried struct {
	// returning says that the client was a member before it joined, and so may have had any lane.
	returning bool

	mu    sync.Mutex
	lanes map[int]*laneTrail
}

type laneTrail struct {
	reached uint64 // the end of what it has been served, in any epoch
	// The client has been sent back so often to this offset.
	offset    uint64
	sendBacks int
}

// trail needs the lock.
func (c *carried) trail(lane int) *laneTrail {
	if c.lanes == nil {
		c.lanes = map[int]*laneTrail{}
	}
	if c.lanes[lane] == nil {
		c.lanes[lane] = &laneTrail{}
	}
	return c.lanes[lane]
}

func (c *carried) serve(lane int, to uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	trail := c.trail(lane)
	trail.reached = max(trail.reached, to)
}

// Ration returns how many of the events at hand from an offset may be sent. A client may fetch them while its program
// is still on a kept answer, and then drop them. An epoch's first answer is therefore short, so that going on
// from the kept one passes it. If mayProbe it is empty, which shows even a kept answer of one event.
func (g *Grant) Ration(offset uint64, atHand int, mayProbe bool) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case offset > g.start || g.served.end > g.start+1:
		return atHand
	case mayProbe && !g.probed && g.served.end == g.start:
		g.probed = true
		return 0
	}
	return int(min(uint64(atHand), g.start+1-offset))
}

// sendBack ends the epoch of a grant whose client is at an offset beyond what that has served, and
// reports whether it has. It does not if that must be a seek. It needs the grant's lock.
func (c *carried) sendBack(g *Grant, offset uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	trail := c.trail(g.place.lane)
	if g.wentOn || !c.returning && offset > trail.reached {
		return false
	}
	if committed := g.lane.Committed(); committed != trail.offset {
		trail.offset, trail.sendBacks = committed, 0
	}
	if trail.sendBacks == maxSendBacks {
		return false
	}
	trail.sendBacks++
	g.dispute()
	return true
}
