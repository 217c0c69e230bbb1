package intake_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

func TestReadersGiveWayForAsLongAsNewEventsAreDelayed(t *testing.T) {
	t.Parallel()
	c := start(t)
	core, _ := c.Client(0, identity.Producer)
	producer.Open(producer.Config{Client: core}, time.Second, func(p *producer.Producer, err error) {
		if err != nil {
			t.Fatal(err)
		}
		add := func(number uint32, size int) {
			if _, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: identitytest.TopicID, Number: number}, Value: make([]byte, size)}}); err != nil {
				t.Error(err)
			}
		}
		add(0, 400<<10)
		loop.Every(core.Loop, 20*time.Millisecond, func() { add(1, 1) })
	})
	reader, _ := c.Client(6, identity.Reader)
	reader.Keep(delivery.Channel, 0, func(conn transport.Conn) transport.Handler {
		transport.Send(conn, &wire.FeedUp{Hello: &wire.FeedHello{Topic: uint32(identitytest.TopicID), NewestRules: uint32(identity.NewestRules)}})
		var id uint64
		loop.Every(reader.Loop, 10*time.Millisecond, func() {
			id++
			transport.Send(conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: id, Credit: 1 << 30}}})
		})
		return transport.Handler{}
	})
	spent := c.Nodes[0].Usage.With(simhost.Party{Channel: delivery.Channel.Name, Member: 6, Calls: true})
	// sent returns the MiB that the reader gets in a second, once the cluster is used to such a disk.
	sent := func(syncTime, settling time.Duration) int {
		for _, node := range c.Nodes {
			node.Machine.SyncTime = syncTime
		}
		c.RunFor(settling)
		before := spent.Sent
		c.RunFor(time.Second)
		return (spent.Sent - before) >> 20
	}
	if before, during, after := sent(0, time.Second), sent(20*time.Millisecond, 3*time.Second), sent(0, 3*time.Second); before < 30 || during > 12 || after < 30 {
		t.Errorf("the reader got %d, %d and %d MiB a second before, during and after the delay", before, during, after)
	}
}
