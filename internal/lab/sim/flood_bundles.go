package sim

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

const (
	// A flooder's stream has streamAhead bundles under way, of batchesEach batches.
	streamAhead, batchesEach = 8, 8
	// readAhead is the frames of one connection that are read before their cost is known.
	readAhead = 256
)

// floodStream is a stream whose relay sends to the brokers of its choice.
type floodStream struct {
	packer         batch.Packer
	next, executed uint64
	twoFaced       bool // every second broker gets an empty bundle instead
}

// openStream sends the batches that fill returns, if any, whenever a bundle has been executed.
func (f *flooder) openStream(address string, to []*brokerNode, fill func() []*batch.Batch) *floodStream {
	s := &floodStream{}
	open := &wire.OpenStream{Address: address, Key: f.Credential.Peer.Key[:], Embedded: true}
	f.submit(&wire.Request{Op: &wire.Request_OpenStream{OpenStream: open}}, func(result *wire.Result) {
		s.packer = f.packer(wire.StreamID(result.GetStream().GetId()))
		var ready []transport.Conn
		for _, b := range to {
			f.Keep(channel.Stream, b.id, func(c transport.Conn) transport.Handler {
				transport.Send(c, &wire.ToIntake{Stream: uint64(s.packer.Stream)})
				return transport.Handler{Receive: transport.Decoding(func(m *wire.ToRelay, _ []byte) (func(), error) {
					s.executed = max(s.executed, m.GetStatus().GetExecuted())
					for _, result := range m.Bundles { // a status comes only once a tick
						s.executed = max(s.executed, result.Number+1)
					}
					if m.Status != nil && m.Status.Resend != nil && !slices.Contains(ready, c) {
						ready = append(ready, c)
					}
					return nil, nil
				})}
			})
		}
		loop.Every(f.Loop, 5*pumpEvery, func() {
			if len(ready) >= len(to) && s.next < s.executed+streamAhead {
				s.send(ready, fill())
			}
		})
	})
	return s
}

func (s *floodStream) send(to []transport.Conn, batches []*batch.Batch) {
	if len(batches) == 0 {
		return
	}
	parts, _ := s.packer.Pack(s.next, batches) // the cheap scheme cannot fail
	for i, c := range to {
		if s.twoFaced && i%2 == 1 {
			other, _ := s.packer.Pack(s.next, nil)
			c.Send(nil, other...)
		} else {
			c.Send(nil, parts...)
		}
	}
	s.next++
}

func (f *flooder) packer(id wire.StreamID) batch.Packer {
	return batch.Packer{Cluster: f.Trust.Cluster(), Signer: f.Credential.Signer, Key: f.Credential.Peer.Key, Stream: id}
}

func (f *flooder) batch(session wire.SessionID, events int) *batch.Batch {
	event := lane.Fields{Lane: lane.ID{Topic: sandboxTopic}}
	return batchtest.Batch(f.Trust.Cluster(), f.Credential, batch.Terms{Session: session}, slices.Repeat([]lane.Fields{event}, events)...)
}

// tinyBatches cost brokers most for their size. Each names another session that was
// never opened, so brokers take the member for a crowd that needs a large share.
func (f *flooder) tinyBatches() (batches []*batch.Batch) {
	for range batchesEach {
		batches = append(batches, f.batch(wire.SessionID(f.run.rand.Uint64()|1<<40), 1))
	}
	return batches
}

// signatures returns the most that a broker lets one member's bundles cost in a second, and at once.
func (f *flooder) signatures() (perSecond float64, burst int) {
	budget := f.Trust.Cluster().BatchBudget()
	return 1.25 * float64(budget), budget
}

// withholdBundles gives each of its streams to one honest broker, and to its own, which
// takes all that comes. That makes f+1 reports, so the rest pull.
func withholdBundles(f *flooder) func() {
	own, cluster := f.run.brokers[f.seat], f.Trust.Cluster()
	unheld := func(c transport.Conn) transport.Conn { return &unheldConn{c} }
	own.wrapCallers(channel.Stream, unheld)
	own.wrapCallers(pass.Channel(f.member), unheld)
	var streams []*floodStream
	for _, b := range f.run.brokers[:f.seat] {
		streams = append(streams, f.openStream("to-"+b.Address, []*brokerNode{own, b}, f.tinyBatches))
	}
	return func() {
		checks := 0
		for _, s := range streams {
			checks += int(s.executed) * (1 + batchesEach)
		}
		// f+1 of the n-f honest brokers have charged for each.
		perSecond, burst := f.signatures()
		burst += len(streams) * streamAhead * (1 + batchesEach)
		f.mustCostAtMost(perSecond, burst, checks*cluster.Witnesses()/cluster.Quorum(), "signatures in ordered bundles")
	}
}

// unheldConn is never kept from being read.
type unheldConn struct{ transport.Conn }

func (unheldConn) Hold(bool) {}

// strayBundles sends sound bundles of a stream that was never opened.
func strayBundles(f *flooder) func() {
	parts, _ := f.packer(1<<40).Pack(0, f.tinyBatches()) // the cheap scheme cannot fail
	conn := f.keep(channel.Stream, f.victim.id)
	f.pump(conn, transport.Frame{Body: slices.Concat(parts...)})
	return func() {
		perSecond, burst := f.signatures()
		checks := f.run.meter.checked[signing{f.victim.front(channel.Stream).process, f.Credential.Peer.Key}]
		f.mustCostAtMost(perSecond, burst+readAhead*(1+batchesEach), checks, "signature checks")
	}
}

// crowdRelays sends tiny batches through the victim's relay, at the victim's expense.
func crowdRelays(f *flooder) func() {
	f.pump(f.keep(channel.Produce, f.victim.id), transport.Frame{Body: f.batch(0, 1).Bytes})
	return func() {
		_, budget := f.signatures()
		f.mustCostAtMost(float64(budget)/8, budget/8+readAhead, f.traffic(f.victim, channel.Produce).Checks, "of its host's signatures")
	}
}

// hoardResults appends one batch of many events in each of many sessions.
func hoardResults(f *flooder) func() {
	const sessions, events = 900, 4096
	var unused []wire.SessionID
	for range sessions {
		f.submit(&wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{}}}, func(result *wire.Result) {
			unused = append(unused, wire.SessionID(result.GetProducer().GetSession()))
		})
	}
	s := f.openStream("hoard:1", f.run.brokers[:f.seat], func() (batches []*batch.Batch) {
		if len(unused) > 0 {
			batches, unused = append(batches, f.batch(unused[0], events)), unused[1:]
		}
		return batches
	})
	return func() {
		if s.executed < sessions {
			f.run.violate(Progress, "only %d of the flood's %d bundles were executed", s.executed, sessions)
		}
	}
}
