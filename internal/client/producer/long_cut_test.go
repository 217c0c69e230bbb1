package producer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// longCut outlasts both a session's idle time and the minute for which an ended one keeps its results.
const longCut = state.SessionIdle + 90*time.Second

func TestProducersGoOnAfterALongCutOrPause(t *testing.T) {
	t.Parallel()
	c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Settings.MaxProducers = 2 }).Cheap(), 1)
	relay, displaced := c.Relay(3), open(t, c, 0, "")
	cut, deaf, paused, withItsBank := open(t, c, 0, "outbox"), open(t, c, 1, ""), open(t, c, 2, ""), open(t, c, 3, "")
	all := []*sender{cut, deaf, paused, withItsBank}
	load(c, 20*time.Millisecond, all...)
	c.RunFor(time.Second)

	c.Partition(cut.machine)
	c.Partition(withItsBank.machine, relay.Machine, c.Nodes[3].Machine)
	for _, node := range c.Nodes {
		c.Cut(node.Machine, deaf.machine)
	}
	paused.process.Freeze()
	displaced.process.Freeze()
	load(c, 20*time.Millisecond, cut, deaf, withItsBank)
	c.RunFor(time.Second)
	c.Partition(deaf.machine) // its batches are appended, and it has heard of none
	c.RunFor(longCut)
	open(t, c, 0, "") // takes the place of the one that has been quiet longest

	c.Heal()
	paused.process.Thaw()
	displaced.process.Thaw()
	load(c, 20*time.Millisecond, all...)
	for _, s := range all {
		s.expectAllOnceInOrder()
	}
	if err := displaced.outcome(displaced.send(nil)); !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrSessionIdled) {
		t.Errorf("the producer that lost its place got %v", err)
	}
}

func TestProducersThatWereCutOffWithTheirRelayStayThere(t *testing.T) {
	t.Parallel()
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
	relay := c.Relay(3)
	c.Relay(0)
	s := open(t, c, 3, "")
	load(c, 100*time.Millisecond, s)
	for _, node := range c.Nodes {
		c.Cut(node.Machine, relay.Machine) // so that it misses some results
	}
	load(c, 20*time.Millisecond, s)
	c.Partition(s.machine, relay.Machine)
	load(c, 5*time.Second, s)
	c.Heal()
	for _, node := range c.Nodes {
		c.Cut(relay.Machine, node.Machine)
	}
	load(c, 900*time.Millisecond, s)
	c.Heal()
	if load(c, 2*time.Second, s); s.relay.Address != relay.Machine.Address {
		t.Errorf("it has gone to %s", s.relay.Address)
	}
	s.expectAllOnceInOrder()
}

func TestAProducerGoesOnWhoseCertificateWasReplacedAndExpiredDuringACut(t *testing.T) {
	t.Parallel()
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
	lasting := c.Keys.Credential(0, identity.Producer)
	issue := func(valid time.Duration) []byte {
		peer := lasting.Peer
		peer.NotAfter = c.Now().Add(valid).UnixNano()
		der, err := c.Keys.Authority(0).Issue(peer)
		if err != nil {
			t.Fatal(err)
		}
		return der
	}
	// Each is healed at another point between its tries to renew.
	var all []*sender
	for lane := range uint32(5) {
		credential, err := identity.NewCredential(c.Keys.Cluster, 0, issue(30*time.Second), lasting.Signer)
		if err != nil {
			t.Fatal(err)
		}
		trust := identity.NewTrust(c.Keys.Cluster)
		host := c.Machine(fmt.Sprint("producer:", lane+1)).Start(trust, credential)
		s := &sender{t: t, cluster: c, lane: lane, core: client.New(client.Config{Loop: host.Loop, Network: host.Network, Trust: trust, Credential: credential})}
		producer.Open(producer.Config{Client: s.core}, 5*time.Second, func(p *producer.Producer, _ error) { s.Producer = p })
		c.Await("the producer opens", 10*time.Second, func() bool { return s.Producer != nil })
		c.Partition(host.Machine)
		c.RunFor(time.Second)
		all = append(all, s)
	}
	c.RunFor(15 * time.Second)
	for _, s := range all {
		if err := s.core.Credential.Renew(c.Keys.Cluster, issue(time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
	c.RunFor(time.Minute)
	load(c, 20*time.Millisecond, all...)
	c.RunFor(10 * time.Second)
	c.Heal()
	for _, s := range all {
		s.expectAllOnceInOrder()
	}
}
