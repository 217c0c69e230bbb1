package feed

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// wants keeps a home's voter told of the lanes whose new events are to be gathered here.
type wants struct {
	told  map[wire.WorkerID]*wire.HomeWant
	stale []*consumer
}

// reviewWant is for a change of the consumer's lanes or grants. All that come together are told once.
func (c *consumer) reviewWant() {
	f := c.feed
	if f.cfg.Want == nil || c.hello.GetWorker() == 0 || c.inReview {
		return
	}
	c.inReview, f.wants.stale = true, append(f.wants.stale, c)
	if len(f.wants.stale) == 1 {
		f.cfg.Loop.Post(f.tellWants)
	}
}

// tellWants looks at each worker once, however many connections name it.
func (f *Feed) tellWants() {
	var workers []wire.WorkerID
	for _, c := range f.wants.stale {
		c.inReview = false
		if !c.gone {
			c.grantsHere() // makes it the worker's newest connection, if it is that
		}
		workers = append(workers, wire.WorkerID(c.hello.Worker))
	}
	f.wants.stale = nil
	slices.Sort(workers)
	for _, id := range slices.Compact(workers) {
		f.tellWant(id)
	}
}

func (f *Feed) tellWant(id wire.WorkerID) {
	want, told := &wire.HomeWant{Worker: uint64(id)}, f.wants.told[id]
	if c := f.workers[id]; c != nil {
		want.Topic = c.hello.Topic
		for _, g := range c.grantsHere() {
			if s := c.subscriptions[g.Strand()]; s != nil {
				if want.Lanes = append(want.Lanes, g.Lane); s.allowance.ungathered {
					want.FarBehind = append(want.FarBehind, g.Lane)
				}
			}
		}
		want.Idle = want.Lanes == nil
	}
	if want.Idle == told.GetIdle() && slices.Equal(want.Lanes, told.GetLanes()) && slices.Equal(want.FarBehind, told.GetFarBehind()) {
		return
	}
	if f.wants.told[id] = want; want.Lanes == nil && !want.Idle {
		delete(f.wants.told, id)
	}
	f.cfg.Want(want)
}
