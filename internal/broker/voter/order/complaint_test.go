package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestLostComplaintsAreSentAgainThoughACensorKeepsDeciding(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.gang, c.brokers[0].lies = []wire.Seat{0}, []string{"censor"}
	c.start(c.brokers...)
	c.awaitProgress(2*time.Second, c.brokers...)
	c.openStream()
	c.load(10 * time.Millisecond)
	c.lying, c.losingComplaints = true, true
	c.hold(0, c.brokers...)
	c.RunFor(time.Second)
	c.wantTerm(c.brokers[4], 0)
	c.losingComplaints = false
	c.await(time.Second, "the bundle", func() bool { return c.bundles == 1 })
}

// lossyNetwork drops complaints while the cluster says so.
type lossyNetwork struct {
	transport.Network
	cluster *cluster
	from    wire.Seat
}

func (n lossyNetwork) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, n.wrap(open))
}

func (n lossyNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, n.wrap(open), failed)
}

func (n lossyNetwork) wrap(open transport.Opener) transport.Opener {
	return func(c transport.Conn) transport.Handler { return open(&lossyConn{c, n.cluster, n.from}) }
}

type lossyConn struct {
	transport.Conn
	cluster *cluster
	from    wire.Seat
}

func (c *lossyConn) Send(head []byte, body ...[]byte) {
	var frame wire.OrderFrame
	var vote wire.Vote
	if c.cluster.losingComplaints && wire.Decode(head, &frame) == nil {
		if signed := frame.GetAgreement().GetVote(); signed != nil && wire.Decode(signed.Body, &vote) == nil && vote.Kind == wire.Vote_COMPLAINT {
			return
		}
	}
	if c.cluster.edit != nil && wire.Decode(head, &frame) == nil {
		c.cluster.edit(c.from, wire.Seat(c.Peer().Member), &frame)
		head = wire.Encode(&frame)
	}
	c.Conn.Send(head, body...)
}
