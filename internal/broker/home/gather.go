package home

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/feed"
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
)

const (
	// maxGathering bounds the cost of the events that are being gathered. Those past it are read as
	// old ones, at the pace of their owners' credit.
	maxGathering = 64 << 20
	// slowGathering is several round trips within a site, so a block that takes longer met a queue.
	slowGathering = 10 * time.Millisecond
)

// gatherer fetches the events of many blocks at once, and publishes the blocks in order.
type gatherer struct {
	loop      loop.Loop
	stores    payloads.Reader
	publish   func(feed.Block)
	published bool
	queue     []*gathering // oldest first
	cost      uint64       // of those
	excess    int          // of slow blocks over quick ones, since delayed was called
}

type gathering struct {
	*block
	arrived time.Time
	cost    uint64
	done    bool
}

func (g *gatherer) add(b *block, arrived time.Time) {
	job := &gathering{block: b, arrived: arrived, cost: b.limit(maxGathering - g.cost)}
	g.queue, g.cost = append(g.queue, job), g.cost+job.cost
	if len(b.rows) == 0 {
		g.finish(job)
		return
	}
	payloads.Fill(g.loop, g.stores, b.rows, func() { g.loop.Go(b.check, func() { g.finish(job) }) })
}

func (g *gatherer) finish(job *gathering) {
	job.done = true
	for len(g.queue) > 0 && g.queue[0].done {
		first := g.queue[0]
		g.queue[0], g.queue, g.cost = nil, g.queue[1:], g.cost-first.cost
		g.time(first)
		g.publish(first.Block)
	}
}

func (g *gatherer) time(job *gathering) {
	now := g.loop.Now()
	g.loop.Measures().Observe(measure.Gathering, measure.Cohort{Since: job.arrived, Events: len(job.rows)}, now)
	if now.Sub(job.arrived) > slowGathering {
		g.excess++
	} else if len(job.rows) > 0 {
		g.excess--
	}
}

// delayed reports whether most blocks were slow since the last call. The voter cannot see that
// readers crowd the links between its stores.
func (g *gatherer) delayed() bool {
	slow := g.excess > 0
	g.excess = 0
	return slow
}
