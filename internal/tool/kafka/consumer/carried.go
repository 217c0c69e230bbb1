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
