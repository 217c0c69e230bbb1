package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestAPeerPaysForConnectionsAndForFramesThatEndThem(t *testing.T) {
	for size, most := range map[int]int{1: 250, 1 << 20: 50} {
		c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
		c.Nodes[3].Kill()
		hostile, _ := c.Client(3, identity.Broker)
		spent := c.Nodes[0].Usage.With(simhost.Party{Channel: order.Channel.Name, Member: 3, Calls: true})
		before, malformed := spent.Frames, make([]byte, size)
		loop.Every(hostile.Loop, 2*time.Millisecond, func() {
			hostile.Network.Dial(hostile.Loop, order.Channel, hostile.Target(0), func(conn transport.Conn) transport.Handler {
				conn.Send(malformed)
				return transport.Handler{}
			}, func(error) {})
		})
		if c.RunFor(time.Second); spent.Frames-before < 10 || spent.Frames-before > most {
			t.Errorf("%d malformed frames of %d bytes were read in a second", spent.Frames-before, size)
		}
	}
}

// The leader's block is free, once a height, and there are hundreds of heights in a second.
func TestAFollowerPaysForTheBlocksThatItSends(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	var victim transport.Conn
	c.impersonate(func(conn transport.Conn) {
		if conn.Peer().Member == 1 {
			victim = conn
		}
	})
	c.RunFor(100 * time.Millisecond)
	block := make([]byte, 1<<20)
	for end := c.Elapsed() + 2*time.Second; c.Elapsed() < end; {
		height := uint64(len(c.chain)) + 1
		vote := agree.Sign(c.keys.Notary(3), agree.Claim{Kind: agree.Write, Height: height, Block: proof.Hash{1}})
		transport.Send(victim, &wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: vote.Signed, Block: block}}})
		c.await(time.Second, "a block", func() bool { return uint64(len(c.chain)) >= height })
	}
	if read := c.brokers[1].process.Usage.ReadFrom(3) >> 20; read < 20 || read > 100 {
		t.Errorf("%d MiB were read in two seconds", read)
	}
}
