package feed

import (
	"maps"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// A worker that must leave has leaveWithin to go by itself. One of an earlier release never does.
	leaveWithin = 2 * time.Second
	// One that is turned away tries all other homes before it comes back, so if it does within insistFor, it can use no other.
	insistFor = 10 * time.Second
)

// move tells a worker that the voter has a better home for it.
func (f *Feed) move(m *wire.HomeMove) {
	id := wire.WorkerID(m.Worker)
	c := f.workers[id]
	if c == nil || c.insists || !m.Must && c.behind() {
		return
	}
	c.betterHome = m.Address
	c.sendStatus()
	if c.betterHome = ""; !m.Must {
		return
	}
	f.cfg.Loop.After(leaveWithin, func() {
		if now := f.cfg.Loop.Now(); !c.gone {
			maps.DeleteFunc(f.turnedAway, func(_ wire.WorkerID, at time.Time) bool { return now.Sub(at) > insistFor })
			f.turnedAway[id] = now
			c.dropAll()
			c.conn.Close()
		}
	})
}

func (c *consumer) cameBack() bool {
	at, turned := c.feed.turnedAway[wire.WorkerID(c.hello.Worker)]
	return turned && c.feed.cfg.Loop.Now().Sub(at) <= insistFor
}

// behind reports whether another home would first have to fetch over a survey's worth of events that are here already.
func (c *consumer) behind() bool {
	for _, s := range c.subscriptions {
		if s.next < s.allowance.end-s.allowance.arrived {
			return true
		}
	}
	return false
}
