package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// SendsNoDamage says that an honest server whose disk rots gives consumers only true events.
const SendsNoDamage check.Promise = "sends-no-damage"

// rottenPerLane is about how many events one fault damages in each lane.
const rottenPerLane = 8

// rotEvents damages events that have been delivered, and restarts the reader, which then asks for old ones.
func (s *server) rotEvents(time.Duration) {
	r := s.run
	for _, events := range r.delivered {
		for _, offset := range some(r.rand, slices.Sorted(maps.Keys(events)), rottenPerLane/float64(len(events))) {
			s.flipIn("bundles-", events[offset], len(events[offset])-1)
		}
	}
	r.reader.kill()
}

// watchFeed compares what the server sends with what consumers have taken from f+1 brokers.
func (s *server) watchFeed() {
	s.wrapCallers(delivery.Channel, func(c transport.Conn) transport.Conn { return &feedingConn{c, s} })
}

type feedingConn struct {
	transport.Conn
	server *server
}

func (c *feedingConn) Send(head []byte, body ...[]byte) {
	var down wire.FeedDown
	_ = wire.Decode(head, &down) // a real server encoded it
	r, rest := c.server.run, slices.Concat(body...)
	for _, part := range down.Parts {
		for offset := part.End - uint64(len(part.Origins)/delivery.OriginSize); offset < part.End; offset++ {
			var event lane.Event
			var err error
			if event, rest, err = lane.CutEvent(rest); err != nil {
				r.violate(SendsNoDamage, "%s sent a malformed event", c.server.Address)
			} else if id := event.Lane(); id.Topic == identitytest.TopicID {
				if taken, ok := r.delivered[part.Lane][offset]; ok && !bytes.Equal(event, taken) {
					r.violate(SendsNoDamage, "%s sent another event at offset %d of lane %d", c.server.Address, offset, part.Lane)
				}
			}
		}
	}
	c.Conn.Send(head, body...)
}
