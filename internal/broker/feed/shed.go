package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// A worker tries all other homes before it comes back, so one that does within insistFor can use no other.
	insistFor = 10 * time.Second
	// Workers that have lanes open here leave a few at each survey, since their new homes must first read from this one's spool.
	ownersShed = 4
)

// shedding keeps a slow home to its share of workers. One that is turned away dials a sibling.
type shedding struct {
	cut    uint32 // percent
	salt   uint64
	turned map[wire.WorkerID]time.Time
}

// SetCut has a home turn away so many of all workers. Call it on Loop.
func (f *Feed) SetCut(percent uint32) {
	if f.shedding.cut = percent; f.shedding.turned == nil {
		f.shedding.salt, f.shedding.turned = f.cfg.Loop.Rand().Uint64(), map[wire.WorkerID]time.Time{}
	}
}

func (f *Feed) shed() {
	maps.DeleteFunc(f.shedding.turned, func(_ wire.WorkerID, at time.Time) bool { return f.cfg.Loop.Now().Sub(at) > insistFor })
	if f.shedding.cut == 0 {
		return
	}
	left := ownersShed
	for _, c := range slices.Clone(f.consumers) {
		if owner := len(c.subscriptions) > 0; (!owner || left > 0) && c.turnAway() && owner {
			left--
		}
	}
}

// turnAway closes the connection of a worker that is not among this home's share, and reports whether it did.
func (c *consumer) turnAway() bool {
	s, id := &c.feed.shedding, wire.WorkerID(c.hello.GetWorker())
	if s.cut == 0 || c.insists || homelink.Takes(s.cut, s.salt, uint64(id)) || c.session() == nil {
		return false
	}
	if _, c.insists = s.turned[id]; c.insists {
		return false
	}
	s.turned[id] = c.feed.cfg.Loop.Now()
	c.dropAll()
	c.conn.Close()
	return true
}
