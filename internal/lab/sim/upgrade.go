package sim

import (
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// One seed in upgradeEvery starts under the rules of one of the last two releases, and upgrades during its storm.
const upgradeEvery = 8

// upgrade is the members' way from earlier rules to the newest.
type upgrade struct {
	run      *run
	without  []uint32
	old      map[*brokerNode]bool // whose build has only those rules
	executed uint64               // the highest block that such a build has
	switched uint64               // the block that brought the new rules; the highest, until it is known
	done     bool
}

// planUpgrade draws nothing, so the other seeds are as they would be without it.
func (r *run) planUpgrade() {
	p := &r.plan
	r.upgrade = &upgrade{run: r, old: map[*brokerNode]bool{}, done: r.result.Seed%upgradeEvery != 0}
	if !r.upgrade.done {
		p.rules, r.upgrade.switched = identity.NewestRules-1-identity.Rules(r.result.Seed/upgradeEvery%2), math.MaxUint64
		if n := len(p.characters); n%3 != 1 { // which those rules do not allow
			p.dropSoundBrokers((n - 1) % 3)
		}
		if t := p.topics; t != nil {
			t.early = t.batches / 2
		}
	}
}

// begin has each member install the new build at a moment of its own, and the members
// vote at another. They go without the brokers that may never say that they have it.
func (u *upgrade) begin() {
	r := u.run
	if u.done {
		return
	}
	for id, c := range r.plan.characters {
		if c != sound && (c != forgetful || r.rand.IntN(2) == 0) {
			u.without = append(u.without, uint32(id))
		}
	}
	if flood := r.plan.flood; flood != nil && flood.withoutBroker() {
		u.without = []uint32{uint32(len(r.brokers) - 1)}
	}
	for _, b := range r.brokers {
		u.old[b] = true
		if !slices.Contains(u.without, uint32(b.id)) || r.rand.IntN(2) == 0 {
			r.After(time.Duration(r.rand.Int64N(int64(r.plan.storm*3/4))), func() { u.install(b) })
		}
	}
	r.addAdmins()
	r.After(time.Duration(r.rand.Int64N(int64(r.plan.storm/2))), u.vote)
}

func (u *upgrade) vote() {
	r := u.run
	if current := r.exported.Cluster(); current.Rules() < identity.NewestRules {
		// Any member proposes, since a vandal may have used up the open proposals of its own.
		op := &wire.Propose{Next: control.Upgraded(current, identity.NewestRules), Without: u.without}
		pick(r.rand, r.admins).Submit(&wire.Request{Op: &wire.Request_Propose{Propose: op}}, requestDeadline, func(result *wire.Result, err error) {
			if approvedBy(r.admins)(result, err); errors.Is(err, client.ErrLimit) {
				u.approveOpen(op)
			}
		})
		r.After(time.Second, u.vote)
		return
	}
	history := &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{HistoryFrom: 1}}}
	r.admins[0].Submit(history, requestDeadline, func(result *wire.Result, err error) {
		if err != nil {
			r.After(time.Second, u.vote)
			return
		}
		r.result.Fired["upgrade"]++
		changes := result.GetCluster().GetHistory()
		u.switched = changes[slices.IndexFunc(changes, func(c *wire.AppliedChange) bool { return c.After.Rules > c.Before.Rules })].Height
		u.judge()
	})
}

// approveOpen approves copies of a proposal whose answers were lost. They can use up every member's open proposals.
func (u *upgrade) approveOpen(op *wire.Propose) {
	list := &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{Proposals: true}}}
	u.run.admins[0].Submit(list, requestDeadline, func(result *wire.Result, _ error) {
		for _, open := range result.GetCluster().GetProposals() {
			if proto.Equal(open.Next, op.Next) && slices.Equal(open.Without, op.Without) {
				approvedBy(u.run.admins)(&wire.Result{Value: &wire.Result_Proposal{Proposal: open}}, nil)
				return
			}
		}
	})
}

// judge waits until every old build has stopped or been replaced.
func (u *upgrade) judge() {
	if u.executed >= u.switched {
		u.run.violate(OneHistory, "a build without the new rules executed block %d, and they came with block %d", u.executed, u.switched)
	}
	if u.done = !slices.ContainsFunc(u.run.brokers, func(b *brokerNode) bool { return u.old[b] && b.character.honest() && !b.gone }); !u.done {
		u.run.After(superviseEvery, u.judge)
	}
}

func (u *upgrade) install(b *brokerNode) {
	if u.old[b] {
		u.noteExecuted(b)
		u.old[b] = false
		b.kill()
	}
}

// installEverywhere reports whether any broker still had the old build.
func (u *upgrade) installEverywhere() (installed bool) {
	for _, b := range u.run.brokers {
		installed = installed || u.old[b]
		u.install(b)
	}
	return installed
}

func (u *upgrade) noteExecuted(b *brokerNode) {
	if b.broker != nil {
		u.executed = max(u.executed, b.broker.Status().Executed)
	}
}

// build gives a broker that is about to start the rules that its member has installed.
func (u *upgrade) build(b *brokerNode, trust *identity.Trust) {
	if u.old[b] {
		trust.NewestRules = u.run.plan.rules
	}
}

// leftBehind reports whether a broker stopped because the members upgraded without it.
// Its operator then installs the new build, after a few more starts of the old one.
func (u *upgrade) leftBehind(b *brokerNode, err error) bool {
	if !errors.Is(err, identity.ErrOutdated) || !slices.Contains(u.without, uint32(b.id)) {
		return false
	}
	u.noteExecuted(b)
	u.run.result.Fired["too-old"]++
	u.run.After(between(u.run.rand, 10*time.Millisecond, time.Second), func() { u.install(b) })
	return true
}

// inForce reports whether the newest rules are known to have come before a block.
func (u *upgrade) inForce(height uint64) bool { return height > u.switched }

func (u *upgrade) left() error {
	if !u.done {
		return errors.New("the cluster, or a broker that it went without, has yet to upgrade")
	}
	return nil
}
