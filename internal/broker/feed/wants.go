package feed

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// wants keeps a home's voter told of the lanes whose new events are to be gathered here.
type wants struct {
	told  map[wire.WorkerID][]uint32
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
	var topic wire.TopicID
	var lanes []uint32
	if c := f.workers[id]; c != nil {
		topic = wire.TopicID(c.hello.Topic)
		for _, g := range c.grantsHere() {
			if c.subscriptions[g.Lane] != nil {
				lanes = append(lanes, g.Lane)
			}
		}
	}
	if slices.Equal(lanes, f.wants.told[id]) {
		return
	}
	if f.wants.told[id] = lanes; lanes == nil {
		delete(f.wants.told, id)
	}
	f.cfg.Want(id, topic, lanes)
}
