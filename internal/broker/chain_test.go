package broker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// startWithLostLinks returns a stopped cluster as the fifth release left one that was upgraded, and then admitted
// and dropped a candidate: no broker has a link for either vote.
func startWithLostLinks(t *testing.T) *loaded {
	l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(identity.FourthRules) })
	next := control.Upgraded(l.Keys.Cluster, identity.FifthRules)
	l.Carry(next, 0, 1, 2)
	l.RunFor(2 * time.Second)
	upgraded, err := l.Keys.Cluster.Next(next)
	if err != nil {
		t.Fatal(err)
	}
	next = upgraded.Unchanged()
	if err := identity.Admit(next, l.Keys.Member(4)); err != nil {
		t.Fatal(err)
	}
	l.Carry(next, 0, 1, 2)
	l.RunFor(time.Second)
	if !l.changeVoters(identity.Cancel, 0, 1, 2).Cluster().Gone(4) {
		t.Fatal("the export lacks the votes")
	}
	l.appendMany(60, 2000)
	for _, node := range l.Nodes {
		if err := node.Disk.Remove("chain"); err != nil {
			t.Fatal(err)
		}
		node.Kill()
	}
	return l
}

func TestBrokersRestateAConfigurationWhoseLinksAllHaveLost(t *testing.T) {
	t.Parallel()
	l := startWithLostLinks(t)
	for id := range wire.Seat(3) {
		l.Restart(id)
	}
	l.RunFor(3 * time.Second)
	if file := l.exportFile(); !file.Cluster().Gone(4) || !identity.Restates(file.Changes()[0]) {
		t.Errorf("the export has %d links, and ends at version %d", len(file.Links()), file.Cluster().Version())
	}
}

// Brokers 2 and 3 stand for voters that have left since, and destroyed their keys.
func TestLostLinksAreMendedWithoutAQuorumOfTheVotersOfThen(t *testing.T) {
	known.Limit(t)
	l := startWithLostLinks(t)
	l.Restart(0)
	l.Restart(1)
	if l.RunFor(3 * time.Second); !l.exportFile().Cluster().Gone(4) {
		t.Error("the export lacks the votes")
	}
}

func TestOneFolderWithLostLinksIsEnoughForARecovery(t *testing.T) {
	t.Parallel()
	l := startWithLostLinks(t)
	l.Restart(0)
	for _, node := range l.Nodes[1:] {
		node.Machine.Disk.Wipe()
	}
	// Empty brokers cannot restate what they have yet to fetch, which from a backup takes the plan.
	late := true
	for id := range wire.Seat(3) {
		l.Restart(id+1, func(c *broker.Config) { c.Network = lateToAgree{c.Network, &late} })
	}
	l.RunFor(2 * time.Second)
	if refusal := l.apply(l.plan(3))[0]; refusal != nil {
		t.Fatal(refusal)
	}
	late = false
	l.expectRecovered(1, 2, 3)
	if !l.exportFile().Cluster().Gone(4) {
		t.Error("the export still lacks the votes")
	}
}

// The client counts the votes of only three brokers, and any three may have opened the era.
func TestAClientEntersAnEraThatGaveUpAnExpulsion(t *testing.T) {
	for absent := range wire.Seat(3) {
		t.Run(fmt.Sprint("a plan without ", absent), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings = keepAll() })
			l.RunFor(time.Second)
			l.Nodes[3].Kill()
			file := l.changeVoters(func(c *wire.Cluster) error { return identity.Expel(c, 3) }, 0, 1, 2)
			core, _ := l.ClientWith(file, 0, identity.Reader)
			core.Connect()
			for _, node := range l.Nodes[:3] {
				node.Kill()
			}
			l.Restart(3)
			l.wipe(0, 1, 2)
			l.apply(l.plan(3, absent))
			l.Await("the client enters the era", 30*time.Second, func() bool { return core.Era().Serial > 0 })
		})
	}
}

// leaveOutTheBest recovers a cluster from an old folder, while broker 3 is down with later blocks.
func leaveOutTheBest(t *testing.T) *loaded {
	l := startLoaded(t, 4, keepAll())
	l.appendMany(2, 100)
	l.Nodes[0].Kill()
	l.appendMany(5, 100)
	for _, node := range l.Nodes[1:] {
		node.Kill()
	}
	l.Restart(0)
	l.wipe(1, 2)
	l.apply(l.plan(3))
	l.Await("the others vote", 20*time.Second, l.AllVoting)
	l.RunFor(time.Second)
	return l
}

func TestAnEmptyBrokerIsNotFedBlocksThatWereGivenUp(t *testing.T) {
	l := leaveOutTheBest(t)
	for _, node := range l.Nodes[:3] {
		node.Kill()
	}
	l.Restart(3)
	l.wipe(2)
	l.RunFor(5 * time.Second)
	l.Nodes[3].Kill()
	l.Restart(0)
	l.Restart(1)
	l.RunFor(10 * time.Second) // a broker that stops fails the test
}

func TestABrokerOnABetterFolderStaysUpForASecondRecovery(t *testing.T) {
	l := leaveOutTheBest(t)
	l.filed = l.exportFile().Links()
	for _, node := range l.Nodes[:3] {
		node.Kill()
	}
	l.Restart(3)
	l.wipe(0, 1, 2)
	l.apply(l.plan(3))
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
}

// Broker 5 has missed the step at which a seventh began to vote, and only a quorum of the seven are up.
func TestABrokerThatMissedAChangeOfVotersCatchesUpBesideAQuorumOfTheNew(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 6, keepAll())
	file := l.changeVoters(func(c *wire.Cluster) error {
		return errors.Join(identity.Admit(c, l.Keys.Member(6)), identity.SetFaulty(c, l.Keys.Cluster.Roster(), 2))
	}, 0, 1, 2, 3, 4)
	l.RunFor(time.Second)
	l.Nodes[5].Kill()
	l.Join(file)
	if l.RunFor(5 * time.Second); !l.exportFile().Cluster().Votes(6) {
		t.Fatal("the change was not made")
	}
	l.Nodes[0].Kill()
	l.Nodes[1].Kill()
	l.Restart(5)
	if !l.append(100, 30*time.Second) {
		t.Error("nothing is appended")
	}
}
