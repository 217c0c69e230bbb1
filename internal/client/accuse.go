package client

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// accusation is what the client holds against a broker.
type accusation struct {
	key  identity.PublicKey // that told the lie
	call []byte             // that hands the evidence in, if there is any
}

// Accuse remembers that a broker signed something false, and hands any evidence to
// every broker, now and whenever it connects.
func (c *Client) Accuse(liar wire.Seat, e *wire.Evidence) {
	c.Connect()
	if c.closed {
		return
	}
	b := c.brokers[liar]
	if !c.Caught(liar) {
		key, _ := c.Trust.Cluster().BrokerKey(liar)
		b.accused = &accusation{key: key}
		if c.Lied != nil {
			c.Lied(liar)
		}
	}
	if e == nil || b.accused.call != nil || proto.Size(e) > evidence.MaxSize {
		return
	}
	b.accused.call = wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Accuse{Accuse: e}})
	for _, other := range c.brokers {
		if conn := other.link.Conn(); conn != nil {
			conn.Send(b.accused.call)
		}
	}
}

// Caught reports whether this client has seen the broker's present key sign something false.
func (c *Client) Caught(broker wire.Seat) bool {
	if c.brokers == nil || c.brokers[broker].accused == nil {
		return false
	}
	key, _ := c.Trust.Cluster().BrokerKey(broker)
	return key == c.brokers[broker].accused.key
}

func (c *Client) handInEvidence(conn transport.Conn) {
	for _, b := range c.brokers {
		if b.accused != nil && b.accused.call != nil {
			conn.Send(b.accused.call)
		}
	}
}

// falseRoots compares the roots of one request's answers. It runs off the loop.
func falseRoots(cluster *identity.Cluster, answers []*wire.Proven) []*wire.Evidence {
	var roots []*wire.Signed
	for _, a := range answers {
		roots = append(roots, a.GetRoots()...)
	}
	return evidence.FalseRoots(cluster, roots)
}
