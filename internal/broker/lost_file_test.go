package broker_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// exportFile returns the changes of a file that is exported from the first.
func (l *loaded) exportFile() (file client.Changes) {
	core, _ := l.Client(0, identity.Admin)
	core.Export(l.Keys.Cluster, 5*time.Second, func(changes client.Changes, _ error) { file = changes })
	l.Await("the file is exported", 10*time.Second, func() bool { return file.Cluster != nil })
	return file
}

// startWithLostFile returns a cluster whose recovery gave up version 5, and the file of that version, which every broker has.
func startWithLostFile(t *testing.T, rules identity.Rules) (*loaded, client.Changes) {
	l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(rules) })
	l.RunFor(time.Second)
	l.Nodes[3].Kill()
	for version := uint64(2); version <= 5; version++ {
		next := control.Unchanged(l.Keys.Cluster)
		if next.Version = version; version == 5 {
			next.Members[3].BrokerKey = l.Keys.Key("given up").Public().(ed25519.PublicKey)
		}
		next.Settings.RetentionAge -= int64(version)
		l.Carry(next, 0, 1, 2)
	}
	l.RunFor(3 * time.Second)
	file := l.exportFile()
	if file.Cluster.Version() != 5 {
		t.Fatalf("the file has version %d", file.Cluster.Version())
	}
	l.Restart(3)
	l.wipe(0, 1, 2)
	l.apply(l.plan(3))
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
	l.RunFor(time.Second) // for the recovery's first block
	for _, node := range l.Nodes {
		node.File = file
	}
	return l, file
}

// Without the broker whose new key the file hides, there is no quorum for the read that would put things right.
func TestAGivenUpChangeInAFileHidesNoNewKey(t *testing.T) {
	for rules := identity.SecondRules; rules <= identity.NewestRules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			l, lost := startWithLostFile(t, rules)
			next, key := control.Unchanged(l.Keys.Cluster), l.Keys.Key("replacement")
			next.Members[2].BrokerKey = key.Public().(ed25519.PublicKey)
			l.Carry(next, 0, 1, 3)
			l.RunFor(3 * time.Second)
			l.Nodes[2].Key, l.Nodes[2].File = key, l.exportFile()
			for _, node := range l.Nodes {
				node.Kill()
			}
			for id := range wire.MemberID(3) {
				l.Restart(id)
			}
			core, _ := l.ClientWith(lost, 0, identity.Reader)
			if l.request(core, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}}, 20*time.Second) == nil {
				t.Error("three brokers are up, and the client gets no answer")
			}
		})
	}
}

// Before the third rules, no broker tells of a recovery.
func TestAGivenUpChangeInAFileIsLeftThoughNoRecoveryIsNamed(t *testing.T) {
	t.Parallel()
	l, lost := startWithLostFile(t, identity.SecondRules)
	core, _ := l.ClientWith(lost, 0, identity.Reader)
	core.Connect()
	l.Await("the client goes back", 10*time.Second, func() bool { return core.Trust.Cluster().Version() == 1 })
}

// No peer is up to tell it.
func TestABrokerLeavesAGivenUpChangeByItsOwnHistory(t *testing.T) {
	t.Parallel()
	l, _ := startWithLostFile(t, identity.NewestRules)
	for _, node := range l.Nodes {
		node.Kill()
	}
	var trust *identity.Trust
	l.Restart(0, func(c *broker.Config) { trust = c.Trust })
	l.Await("the broker goes back", 10*time.Second, func() bool { return trust.Cluster().Version() == 1 })
}
