package control

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A proposal that raises the rules stays open after its approval, until one block's reports
// say that every broker has them. No lower count is safe: f of the claims may be false, and
// each honest broker that lacks the rules stops. So that f brokers cannot hold it up for
// ever, the proposal may name up to f that it goes without, which the members then approve.

// claimLife is for how long a report shows that its broker is there to follow new rules.
// Reports outlive their brokers, and those that an upgrade waits for may be a bare quorum.
const claimLife = 10 * time.Second

// raises returns the rules that a proposal asks for, if they are later than those in force.
func (s *State) raises(op *wire.Propose) (identity.Rules, bool) {
	rules := identity.RulesOf(op.GetNext())
	return rules, rules > s.cluster.Rules()
}

// proposed returns a proposal's configuration, without the fields that the rules in force lack.
func (s *State) proposed(op *wire.Propose) *wire.Cluster { return s.cluster.Rules().Read(op.GetNext()) }

// checkRules lets an upgrade change nothing else, so that brokers with and without the
// new rules judge it alike.
func (s *State) checkRules(op *wire.Propose) *wire.Refusal {
	c := s.cluster
	rules, raises := s.raises(op)
	unknown := func(broker uint32) bool { return c.Broker(wire.Seat(broker)) == nil }
	switch without := op.GetWithout(); {
	case !raises && len(without) > 0:
		return wire.Refuse(wire.Refusal_INVALID, "only an upgrade can go without brokers")
	case len(without) > c.Faulty() || slices.ContainsFunc(without, unknown):
		return wire.Refuse(wire.Refusal_INVALID, "an upgrade can go without at most %d of the cluster's brokers", c.Faulty())
	case raises && !proto.Equal(s.proposed(op), Upgraded(c, rules)):
		return wire.Refuse(wire.Refusal_INVALID, "a proposal that raises the rules cannot change anything else")
	}
	return nil
}

// Unchanged returns the configuration of a proposal that changes nothing.
func Unchanged(c *identity.Cluster) *wire.Cluster { return c.Unchanged() }

// Upgraded returns the configuration of a proposal that puts other rules in force.
func Upgraded(c *identity.Cluster, rules identity.Rules) *wire.Cluster {
	next := Unchanged(c)
	next.Rules = uint32(rules)
	return next
}

// readyUpgrade returns the oldest approved upgrade that a block with these reports would put in force.
func (s *State) readyUpgrade(reports []*Report) *proposal {
	for _, p := range s.proposals {
		op := p.Body.GetPropose()
		if rules, raises := s.raises(op); raises && s.locked == nil && s.approved(p) && s.allHave(rules, reports, op.GetWithout()) {
			return p
		}
	}
	return nil
}

func (s *State) approved(p *proposal) bool {
	return !s.lapsed(p.Request) && 1+len(slices.DeleteFunc(slices.Clone(p.approvals), s.lapsed)) >= s.cluster.Quorum()
}

func (s *State) allHave(rules identity.Rules, reports []*Report, without []uint32) bool {
	for _, broker := range s.cluster.Roster().Held() {
		has := func(r *Report) bool {
			return r.Broker() == broker && identity.Rules(r.Body.GetNewestRules()) >= rules && r.Body.GetSteady() > s.steady-int64(claimLife)
		}
		if !slices.Contains(without, uint32(broker)) && !slices.ContainsFunc(reports, has) {
			return false
		}
	}
	return true
}

// enacts reports whether a block with these reports would put a waiting proposal in force.
func (s *State) enacts(reports []*Report) bool {
	return s.AtBoundary() || s.confirmedBy(reports) != nil || s.readyUpgrade(reports) != nil
}

// enactUpgrade comes after a block's requests, so that all of them ran under one version.
func (s *State) enactUpgrade(reports []*Report) {
	if p := s.readyUpgrade(reports); p != nil {
		s.lapse()
		s.carry(p)
	}
}
