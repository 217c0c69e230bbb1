package consumer

import "time"

const (
	// portionTime is about how long a client should take over an answer. With its heartbeats, it can then give
	// up a stalled lane in time.
	portionTime = 500 * time.Millisecond
	// portionLag allows for a client that asks for an answer before it hands out the last.
	portionLag = 2
)

// portion is how many events a link gets in an answer, once its consumer has lost a lane with work on it. Many clients
// commit and give up lanes only between polls, and a poll returns what has been fetched. So large answers could
// cost a slow program every lane before its commit. A quick one asks again at once, and is soon not held back.
type portion struct {
	size   int // 0 until it is first used
	streak int // the answers in a row that have had events at this size
	// base is the least time that the client has taken, which smaller answers would not save.
	base time.Duration

	// These are of the present fetch, or the last.
	lanes, sent int
	cut         bool // some events were held back
	answered    time.Time
}

// begin is for a fetch of some lanes.
func (p *portion) begin(now time.Time, lanes int) {
	if p.streak++; p.sent == 0 {
		p.streak = 0
	} else if p.streak >= portionLag {
		p.adjust(now.Sub(p.answered))
	}
	p.lanes, p.sent, p.cut = lanes, 0, false
}

// adjust goes by the time that the client took over an answer like the last.
func (p *portion) adjust(took time.Duration) {
	if p.size == 1 || took < p.base {
		p.base = took
	}
	switch portions := int((took - p.base) / portionTime); {
	case portions == 0 && p.cut:
		p.size, p.streak = 2*p.size, 0
	case portions >= 4:
		p.size, p.streak = max(1, p.sent/portions), 0
	}
}

// take returns how many of a lane's events may be sent. Each lane has a share, since one that gets no work is soon taken.
func (p *portion) take(now time.Time, atHand int) int {
	p.size = max(p.size, 1)
	count := min(atHand, p.size-p.sent, 1+p.size/p.lanes)
	p.sent, p.cut, p.answered = p.sent+count, p.cut || count < atHand, now
	return count
}

// Portion returns how many of the events at hand under a grant may go into the answer to the present fetch.
func (l *Link) Portion(g *Grant, atHand int) int {
	if !g.consumer.cutOff.Load() {
		return atHand
	}
	return l.portion.take(time.Now(), atHand)
}
