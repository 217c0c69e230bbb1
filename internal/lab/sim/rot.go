package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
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
func (s *server) watchFeed() { s.wrapCallers(delivery.Channel, sending(s.feed)) }

func (s *server) feed(c transport.Conn, head []byte, body [][]byte) {
	var down wire.FeedDown
	_ = wire.Decode(head, &down) // a real server encoded it
	r, rest := s.run, slices.Concat(body...)
	for _, part := range down.Parts {
		for offset := part.End - uint64(len(part.Origins)/delivery.OriginSize); offset < part.End; offset++ {
			var event lane.Event
			var err error
			if event, rest, err = lane.CutEvent(rest); err != nil {
				r.violate(SendsNoDamage, "%s sent a malformed event", s.Address)
			} else if id := event.Lane(); id.Topic == identitytest.TopicID {
				if taken, ok := r.delivered[part.Lane][offset]; ok && !bytes.Equal(event, taken) {
					r.violate(SendsNoDamage, "%s sent another event at offset %d of lane %d", s.Address, offset, part.Lane)
				}
			}
		}
	}
	c.Send(head, body...)
}

// rotOldVotes damages, on every sound broker, a vote that a checkpoint and a later decision
// have made needless, and then cuts all power. The cluster must go on by itself.
func rotOldVotes(r *run, lasts time.Duration) string {
	var strikes []func()
	for _, b := range r.soundBrokers() {
		// Whatever else is in the vote's frame was synced by now, and so is at or below top.
		vote, top, _ := b.syncedVotes()
		// A later certificate may repeat the signature, in a frame that is still needed.
		own := b.find("votes-", vote)
		strikes = append(strikes, func() {
			_, _, decided := b.syncedVotes()
			if vote != nil && b.alive() && min(decided, b.broker.Status().Checkpoint) > top && b.find("votes-", vote) == own {
				b.flipIn("votes-", vote, 0)
			}
		})
	}
	r.After(1500*time.Millisecond, func() {
		if !r.calm {
			for _, strike := range strikes {
				strike()
			}
			blackout(r, min(lasts, 300*time.Millisecond))
		}
	})
	return "every sound broker"
}

// syncedVotes returns the signature of the last vote in the synced log, the highest height
// there, and the highest that is decided.
func (b *brokerNode) syncedVotes() (signature []byte, top, decided uint64) {
	s, err := b.openCopy((*simhost.Disk).Synced)
	if err != nil {
		return nil, 0, 0
	}
	for record, err := range s.Votes.Scan(0) {
		var m wire.Agreement
		if err != nil || wire.Decode(record.Data, &m) != nil {
			return nil, 0, 0
		}
		top = max(top, record.Height)
		if claim, err := agree.Peek(&m); m.Vote != nil {
			signature = m.Vote.Signature
		} else if err == nil && claim.Kind == agree.Accept {
			decided = max(decided, record.Height)
		}
	}
	return signature, top, decided
}
