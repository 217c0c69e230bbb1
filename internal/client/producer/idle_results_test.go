package producer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// renewals notes what the renewals that it carries say was had.
type renewals struct {
	transport.Network
	had []uint64
}

type renewalsConn struct {
	transport.Conn
	to *renewals
}

func (n *renewals) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		if ch.Name == channel.Request.Name {
			conn = renewalsConn{conn, n}
		}
		return open(conn)
	}, failed)
}

func (c renewalsConn) Send(head []byte, body ...[]byte) {
	var call wire.FrontCall
	var request wire.Request
	if wire.Decode(head, &call) == nil && wire.Decode(call.GetSubmit().GetBody(), &request) == nil && request.GetRenewProducer() != nil {
		c.to.had = append(c.to.had, request.GetRenewProducer().Had)
	}
	c.Conn.Send(head, body...)
}

func TestAProducerThatFallsIdleFreesItsResultsIfTheyAreLarge(t *testing.T) {
	t.Parallel()
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
	core, _ := c.Client(0, identity.Producer)
	s, seen := &sender{}, &renewals{Network: core.Network}
	core.Network = seen
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, _ error) { s.Producer = p })
	c.Await("the producer opens", 10*time.Second, func() bool { return s.Producer != nil })
	for _, step := range []struct {
		events int
		want   []uint64
	}{{1, nil}, {2000, slices.Repeat([]uint64{2}, len(c.Nodes))}} {
		if _, _, err := s.Add(nil, slices.Repeat(s.event(0), step.events)); err != nil {
			t.Fatal(err)
		}
		if c.RunFor(20 * time.Second); !slices.Equal(seen.had, step.want) {
			t.Errorf("after %d events its renewals had %v", step.events, seen.had)
		}
	}
}
