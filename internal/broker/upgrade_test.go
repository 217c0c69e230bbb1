package broker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// upgrading is four brokers on the first rules, of which the last has a build with no others.
type upgrading struct {
	*brokertest.Cluster
	t       *testing.T
	stopped error // the last broker
}

const oldBroker = 3

func startUpgrading(t *testing.T) *upgrading {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules, c.Settings.RetentionAge = 0, int64(4*time.Second) }).Cheap()
	u := &upgrading{Cluster: brokertest.Start(t, keys, 1), t: t}
	u.Nodes[oldBroker].Kill()
	u.startOldBuild()
	u.Await("it votes", 10*time.Second, u.AllVoting)
	return u
}

func (u *upgrading) startOldBuild() {
	u.stopped = nil
	u.Restart(oldBroker, func(c *broker.Config) {
		c.Trust.NewestRules = identity.FirstRules
		c.Fatal = func(err error) { u.stopped = err }
	})
}

func (u *upgrading) ask(c *client.Client, request *wire.Request) (result *wire.Result, err error) {
	c.Loop.Post(func() { c.Submit(request, 10*time.Second, func(r *wire.Result, e error) { result, err = r, e }) })
	u.Await("the request ends", time.Minute, func() bool { return result != nil || err != nil })
	return result, err
}

func (u *upgrading) vote(without ...uint32) {
	request := &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: control.Upgraded(u.Keys.Cluster, identity.NewestRules), Without: without}}}
	for member := range wire.MemberID(3) {
		admin, _ := u.Client(member, identity.Admin)
		result, err := u.ask(admin, request)
		if err != nil {
			u.t.Fatal(err)
		}
		request = &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: result.GetProposal().GetId()}}}
	}
}

func (u *upgrading) switched() bool {
	return identity.Rules(u.Nodes[0].Broker.Status().Rules) == identity.NewestRules
}

func (u *upgrading) wantOutdated(when string) {
	u.t.Helper()
	u.Await("the old broker stops "+when, time.Minute, func() bool { return u.stopped != nil })
	if !errors.Is(u.stopped, identity.ErrOutdated) {
		u.t.Fatalf("%s it stopped with: %v", when, u.stopped)
	}
	u.Nodes[oldBroker].Kill()
}

func TestAHalfUpgradedClusterSwitchesWhenItsLastBrokerHasTheRules(t *testing.T) {
	u := startUpgrading(t)
	u.vote()
	if u.RunFor(3 * time.Second); u.switched() || u.stopped != nil || !u.AllVoting() {
		t.Fatalf("the cluster did not go on under the old rules: %v", u.stopped)
	}
	u.Nodes[oldBroker].Kill()
	u.Restart(oldBroker)
	u.Await("the rules change", 10*time.Second, func() bool { return u.switched() && u.AllVoting() })
}

func TestABrokerThatLacksTheRulesStopsWhereverItMeetsThem(t *testing.T) {
	u := startUpgrading(t)
	u.vote(oldBroker)
	u.wantOutdated("at the vote")
	executed := u.Nodes[oldBroker].Broker.Status().Executed
	u.RunFor(3 * time.Second)

	u.startOldBuild()
	u.wantOutdated("at its next start")
	history, _ := u.Client(0, identity.Reader)
	result, err := u.ask(history, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{HistoryFrom: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	if executed, at := max(executed, u.Nodes[oldBroker].Broker.Status().Executed), result.GetCluster().GetHistory()[0].Height; executed >= at {
		t.Errorf("it executed block %d, and the rules changed in block %d", executed, at)
	}

	u.Nodes[oldBroker].Machine.Disk.Wipe()
	u.startOldBuild()
	u.wantOutdated("on an empty disk")

	u.Restart(oldBroker)
	u.Await("a new build has a checkpoint of the new rules", time.Minute, func() bool {
		return u.AllVoting() && u.Nodes[oldBroker].Broker.Status().Checkpoint > result.Height
	})
	node := u.Nodes[oldBroker]
	node.Kill()
	trust := identity.NewTrust(u.Keys.Cluster)
	trust.NewestRules = identity.FirstRules
	_, err = broker.Start(broker.Config{Loop: node.Loop, Disk: node.Machine.Disk.Mount(), Genesis: u.Keys.Cluster, Trust: trust, Notary: u.Keys.Notary(oldBroker)})
	if !errors.Is(err, identity.ErrOutdated) {
		t.Errorf("on that checkpoint the old build started with: %v", err)
	}
}

func TestAClientThatLacksTheRulesSaysSo(t *testing.T) {
	u := startUpgrading(t)
	old, _ := u.Client(0, identity.Reader)
	old.Trust.NewestRules = identity.FirstRules
	ping := &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}
	if _, err := u.ask(old, ping); err != nil {
		t.Fatal(err)
	}
	u.vote(oldBroker)
	u.RunFor(time.Second)
	if _, err := u.ask(old, ping); !errors.Is(err, identity.ErrOutdated) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("got %v", err)
	}
}

// The members go without the old broker, and have overlooked that another is dead. That one
// comes back on an empty disk, and needs the old broker's votes to rejoin.
func TestAnUpgradeNeverLeavesTooFewBrokersToGoOn(t *testing.T) {
	const other = 2
	u := startUpgrading(t)
	u.Nodes[other].Kill()
	u.RunFor(15 * time.Second)
	u.vote(oldBroker)
	if u.RunFor(3 * time.Second); u.switched() || u.stopped != nil {
		t.Fatalf("the rules changed, and two brokers of four are left: %v", u.stopped)
	}
	u.Nodes[other].Machine.Disk.Wipe()
	u.Restart(other)
	u.wantOutdated("once the other is back")
	u.Await("three brokers go on", time.Minute, func() bool { return u.switched() && u.AllVoting() })
}
