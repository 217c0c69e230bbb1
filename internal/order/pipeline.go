package order

import (
	"slices"

	"github.com/tallyway/tallylog/internal/agree"
	"github.com/tallyway/tallylog/internal/control"
)

// depth is how many heights may be undecided at once. Each has a core of its own.
//
// This is enough to measure a healthy cluster, and is not safe under faults: a leader
// change may replace a block that later ones were checked against, the vote log restores
// only one height, and a rejoin or a new configuration does not wait for those in flight.
const depth = 4

func (o *Order) coreFor(height uint64) *agree.Core { return o.cores[height%depth] }

// jump gives each core one of the heights that follow the control state.
func (o *Order) jump() {
	for i := range uint64(depth) {
		o.coreFor(o.height()+i).Jump(o.state.Height()+i, o.state.Term())
	}
	o.core, o.speculated = o.coreFor(o.height()), nil
	clear(o.ready)
}

// ahead returns the control state as the proposals in flight will leave it.
func (o *Order) ahead() *control.State {
	if o.speculated == nil || o.speculated.Height() < o.state.Height() {
		o.speculated, _ = control.Restore(o.state.Cluster(), o.state.Snapshot()) // its own snapshot
	}
	return o.speculated
}

// coresFor returns the cores that a message is for. A complaint is for all.
func (o *Order) coresFor(m *agree.Message) []*agree.Core {
	if claim := m.Claim(); claim.Kind != agree.Complaint {
		return []*agree.Core{o.coreFor(claim.Height)}
	}
	return slices.Clone(o.cores[:])
}

// proposeAhead spreads the heights in flight evenly over the time that one takes.
func (o *Order) proposeAhead() bool {
	if o.core.Leader() != o.self || o.pacing {
		return false
	}
	next := o.ahead().Height() + 1
	core := o.coreFor(next)
	if next >= o.height()+depth || core.Stage().Height != next || !core.MayPropose() {
		return false
	}
	block := o.pool.Build(o.ahead(), core.Stage().Term)
	if block == nil {
		return false
	}
	core.Propose(agreeBlock(block))
	o.ahead().Apply(block)
	o.pacing = true
	o.cfg.Loop.After(o.quorumDelay((*delays).typical)*3/8/depth, func() {
		o.pacing = false
		o.settle()
	})
	return true
}
