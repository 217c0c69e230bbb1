package control

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// DuePerMember bounds one member's requests in a Due, and so in evidence.
const DuePerMember = 4

// Due is what a valid block could have included at one moment, and so all that a timer
// may run for. It is immutable. Its Reports and Requests are the evidence of it: an
// honest leader that is given them meets it.
type Due struct {
	Reports []*Report
	Bundles []batch.Ref
	// Requests holds only each member's oldest few, so that a flood cannot make an
	// honest leader look late.
	Requests []*identity.Request
	// Time is what the block's steady time would be, if at least IdleStep later; otherwise 0.
	Time int64

	height   uint64 // of the state that it was taken from
	version  uint64 // that the reports put in force, or 0
	corrects bool   // block time, by a step
}

// Due returns what the leader owes this broker now, or nil if nothing.
func (p *Pool) Due(s *State) *Due {
	var queues [][]*identity.Request
	for _, q := range inTurn(p.queues, s.height) {
		queues = append(queues, q.requests)
	}
	if due := s.due(p.latest(s), queues, s.height); due != nil && !due.Met(s) {
		return due
	}
	return nil
}

// due returns what a next block could do with reports that count and the first few of
// each queue of requests, or nil if the reports are too few.
func (s *State) due(reports []*Report, queues [][]*identity.Request, since uint64) *Due {
	now, ok := s.clockAfter(reports)
	if !ok {
		return nil
	}
	d := s.draft(now, reports)
	for _, requests := range queues {
		d.addRequests(requests, DuePerMember)
	}
	due := &Due{Reports: reports, Bundles: s.bundlesIn(reports), Requests: d.requests, height: since, corrects: s.astray(reports)}
	if now.steady-s.steady >= int64(IdleStep) {
		due.Time = now.steady
	}
	if s.enacts(reports) {
		due.version = s.cluster.Version() + 1
	}
	return due
}

// Met reports whether all that was due has been ordered, or can no longer be. A member
// that has since filled its share of a block is owed nothing more but a revocation.
func (d *Due) Met(s *State) bool {
	// A liar can end its own report at will, so what the others prove is still owed.
	if left := s.counting(d.Reports); len(left) < len(d.Reports) {
		rest := s.due(left, slices.Collect(slices.Chunk(d.Requests, 1)), d.height)
		return rest == nil || rest.Met(s)
	}
	if s.cluster.Version() < d.version && s.enacts(d.Reports) || d.corrects && s.astray(d.Reports) {
		return false
	}
	unordered := func(ref batch.Ref) bool {
		stream, open := s.streams.Get(ref.Stream)
		return open && stream.Next <= ref.Number
	}
	waiting := func(r *identity.Request) bool {
		served := s.sated
		if IsRevocation(r) {
			served = s.revoked
		}
		return s.owed(r) && served[r.Peer.Member] <= d.height && authentic(s.cluster, r)
	}
	// A block may have crossed the evidence, and left too small a step to be worth another.
	return d.Time-s.steady < int64(IdleStep) && !slices.ContainsFunc(d.Bundles, unordered) && !slices.ContainsFunc(d.Requests, waiting)
}

// owed reports whether a leader that has no other cause for a block would take a request. That
// leader's time is not this broker's, so a request at the edge of its dates is not owed.
func (s *State) owed(r *identity.Request) bool {
	late := s.clock
	late.steady, late.time = s.steady+int64(IdleStep), s.time+int64(maxStep)
	return s.pending(r, s.clock) == nil && s.admit(late).take(r) == nil
}
