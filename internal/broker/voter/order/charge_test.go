package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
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
