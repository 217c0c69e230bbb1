package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/pace"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// Fed takes the workers after an executed block, and how many lanes that gave events. Calls must not overlap.
func (o *Order) Fed(workers group.Workers, lanes int) {
	o.audience.Fed(o.cfg.Trust.Cluster().Faulty(), workers, lanes)
}

func (o *Order) conditions() pace.Conditions {
	d := o.delays()
	return pace.Conditions{
		Lateness: o.medianLateness(), Stores: o.state.Cluster().FewestStores(), Fed: int(tempo.Fed*float64(o.audience.Size())),
		Lead: d.Lead(), Distance: d.Distance(), Explained: d.Granted(), Beat: o.rhythm.beating(o.cfg.Loop.Now()),
	}
}

// firstProposal is when a height's first proposal was seen.
type firstProposal struct {
	height  uint64
	at      time.Time
	charged time.Duration // up to when its wait for bundles has been excused or paid for
}

func (o *Order) proposalAt(height uint64) *firstProposal {
	return &o.proposals[height%uint64(len(o.proposals))]
}

func (o *Order) sawProposal(height uint64) bool { return o.proposalAt(height).height == height }

func (o *Order) noteProposal(height uint64) {
	if !o.sawProposal(height) {
		*o.proposalAt(height) = firstProposal{height: height, at: o.cfg.Loop.Now()}
		measure.BlockProposed.OfBlock(height, 0).At(o.cfg.Loop.Now())
		o.restartPace()
		o.planReport()
	}
}

func (o *Order) restartPace() {
	var backlog, blockTime time.Duration
	if o.cfg.Backlog != nil {
		backlog = o.cfg.Backlog()
	}
	if o.cfg.BlockTime != nil {
		blockTime = o.cfg.BlockTime()
	}
	o.pace.Restart(o.clock.now(), o.conditions(), pace.Brake(backlog, blockTime))
}

// reached reports whether a part of the schedule has passed. If not, the loop is woken when it has.
func (o *Order) reached(step time.Duration) bool {
	wait := o.pace.Until(o.clock.now(), step)
	if wait > 0 {
		o.paceAlarm.Within(wait)
	}
	return wait == 0
}
