package wan

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// A connection has the link for one turn, or one packet if that is longer, and then queues again.
	turn       = time.Millisecond
	packetSize = 1500
	// savedTurns is what an idle link saves up, so that a sleep that ends late costs it no capacity.
	savedTurns = 4
)

// Cap is what a machine's link carries each way, from a time on. Its zero value is no limit.
type Cap struct {
	BytesPerSecond float64
	From           time.Duration
}

// Mbit returns a cap of so many million bits a second.
func Mbit(perSecond float64, from time.Duration) Cap { return Cap{perSecond * 1e6 / 8, from} }

// link is one direction of a machine's link, which its connections share. A nil one has no limit.
type link struct {
	now     func() time.Duration
	from    time.Duration
	turn    int // in bytes
	limiter *rate.Limiter
}

func newLink(now func() time.Duration, c Cap) *link {
	if c.BytesPerSecond == 0 {
		return nil
	}
	bytes := max(int(c.BytesPerSecond*turn.Seconds()), packetSize)
	return &link{now, c.From, bytes, rate.NewLimiter(rate.Limit(c.BytesPerSecond), savedTurns*bytes)}
}

func (l *link) capped() bool { return l != nil && l.now() >= l.from }

// slice cuts p to one turn.
func (l *link) slice(p []byte) []byte {
	if !l.capped() {
		return p
	}
	return p[:min(len(p), l.turn)]
}

// carry waits until the link has had time for a slice.
func (l *link) carry(bytes int) {
	if l.capped() {
		// A read that began before the cap may be longer than a turn.
		time.Sleep(l.limiter.ReserveN(time.Now(), min(bytes, l.turn)).Delay())
	}
}
