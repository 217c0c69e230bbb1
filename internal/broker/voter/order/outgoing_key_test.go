package order_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// caller stands in for a broker, and knows whether its one connection is open.
type caller struct{ conn transport.Conn }

func (c *cluster) call(to *broker, cluster *identity.Cluster, as *identity.Credential) *caller {
	k, p := &caller{}, c.Machine("caller:1").Start(identity.NewTrust(cluster), as)
	p.Network.Dial(p.Loop, order.Channel, transport.BrokerOf(cluster, wire.MemberID(to.id)), func(conn transport.Conn) transport.Handler {
		k.conn = conn
		return transport.Handler{Closed: func(error) { k.conn = nil }}
	}, func(error) {})
	c.RunFor(50 * time.Millisecond)
	return k
}

// A broker has seen the proof of a member's new key, and has yet to decide the block that puts it in force.
func TestANewKeyDisplacesTheOldAndNeverTheReverse(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		member wire.Seat
		floods bool
	}{"of an earlier member": {0, false}, "of a later member": {3, false}, "whose thief has used up its allowance": {3, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4, 1)
			b, key, config := c.brokers[1], c.keys.Key("replacement"), control.Unchanged(c.keys.Cluster)
			config.Members[test.member].BrokerKey = key.Public().(ed25519.PublicKey)
			next, err := c.keys.Cluster.Next(config)
			c.must(err)
			c.start(b)
			c.RunFor(50 * time.Millisecond)
			b.order.Trust().Set(next)

			old := c.keys.Credential(wire.MemberID(test.member), identity.Broker)
			thief := c.call(b, c.keys.Cluster, old)
			if thief.conn == nil {
				t.Fatal("the old key is not admitted")
			}
			if test.floods {
				for range 4 {
					transport.Send(thief.conn, &wire.OrderFrame{Content: &wire.OrderFrame_Ping{Ping: &wire.OrderPing{Padding: make([]byte, 8<<20)}}})
					c.RunFor(20 * time.Millisecond)
				}
			}
			heir := c.call(b, next, c.keys.BrokerCredential(wire.MemberID(test.member), key))
			if heir.conn == nil || thief.conn != nil {
				t.Fatalf("the new key is connected: %v, and the old: %v", heir.conn != nil, thief.conn != nil)
			}
			if thief = c.call(b, c.keys.Cluster, old); heir.conn == nil || thief.conn != nil {
				t.Errorf("after the old key called again, the new is connected: %v, and the old: %v", heir.conn != nil, thief.conn != nil)
			}
		})
	}
}

// The broker dials an earlier member again and again, and whoever has the old key answers.
func TestAnOldKeyThatAnswersACallDisplacesNoNewOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	b, key, config := c.brokers[1], c.keys.Key("replacement"), control.Unchanged(c.keys.Cluster)
	config.Members[0].BrokerKey = key.Public().(ed25519.PublicKey)
	next, err := c.keys.Cluster.Next(config)
	c.must(err)
	c.start(c.brokers[0], b)
	c.RunFor(100 * time.Millisecond)
	b.order.Trust().Set(next)
	heir := c.call(b, next, c.keys.BrokerCredential(0, key))
	if c.RunFor(700 * time.Millisecond); heir.conn == nil {
		t.Error("the new key has lost its connection")
	}
}
