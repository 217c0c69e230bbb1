package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func (env Env) firstRules() bool { return env.Cluster.Rules() == identity.FirstRules }

// firstVouchersPerBroker times the number of brokers bounds a commit's vouchers.
const firstVouchersPerBroker = 4

// openUnderFirstRules goes on past a bad voucher, and takes one of any size.
func (v *vouchers) openUnderFirstRules() {
	sound := v.env.Cluster.SoundVouchers(v.request)
	for _, signed := range v.request.Body.GetGroup().GetCommit().GetVouchers() {
		var voucher wire.Voucher
		if slices.Contains(sound, signed) && wire.Decode(signed.Body, &voucher) == nil || v.env.Cluster.Open(DomainVoucher, signed, &voucher) == nil {
			v.keep(signed.Broker, &voucher)
		}
	}
}

// leaveFirstRules forgives all strikes. The first rules forgot deleted groups, but an epoch
// or a version rose at most once a block, so the height is above them all.
func (gs *Groups) leaveFirstRules(env Env) {
	// It took a change of the configuration to delete a group, and another to leave these rules.
	reused := gs.state.ClusterVersion > 0 && env.Cluster.Version() > 2
	if reused {
		gs.state.Deleted = []*wire.DeletedGroup{{Height: env.Height, Epoch: env.Height, Version: env.Height}}
	}
	for _, g := range gs.groups {
		if reused && g.Lanes[0].Epoch == 0 && len(g.Workers) == 0 { // it has no history, and no worker knows it
			g.succeed(env)
		} else if reused {
			g.Identity = &wire.GroupIdentity{Follows: env.Height}
		}
		for member := range g.Standings {
			g.Standings[member] = &wire.GroupStanding{}
		}
		for _, l := range g.Lanes {
			l.Suspicion = nil
		}
		g.noteWorkersChanged(env) // they may have, without a new version
	}
}
