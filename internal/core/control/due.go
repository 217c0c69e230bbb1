package control

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// DuePerMember bounds one member's Requests in a Due, and so in evidence.
	DuePerMember = 4
	// BacklogPerMember bounds its Backlog.
	BacklogPerMember = shareRequests - DuePerMember

	// smallRequest is the largest body that is always worth forwarding.
	smallRequest = 1 << 10
	// passedOverAfter is how many blocks must have had room for a request before it counts as backlog.
	passedOverAfter = 3
)

// Due is what a valid block could have included at one moment, and so all that a timer
// may run for. It is immutable. Its Reports, Requests and Backlog are the evidence of it: an
// honest leader that is given them meets it.
type Due struct {
	Reports []*Report
	Bundles []batch.Ref
	// Requests holds each member's oldest few that are owed.
	Requests []*identity.Request
	// Backlog holds later ones that blocks have passed over, or a leader could order only those few.
	// The two fit in one block's shares, so that a flood cannot make an honest leader look late.
	Backlog []*identity.Request
	// Time is what the block's steady time would be, if at least IdleStep later; otherwise 0.
	Time int64

	height   uint64                     // of the state that it was taken from
	proposed Streams                    // as in the pool then
	version  uint64                     // that the reports put in force, or 0
	revokers map[wire.MemberID]revokers // at that height
	corrects bool                       // block time, by a step
	disks    []*Report                  // those that are news of a disk
	proves   uint64                     // the checkpoint that they would be the first to, or 0
}

// Due returns what the leader owes this broker now, or nil if nothing.
func (p *Pool) Due(s *State) *Due {
	return p.DueWithin(s, func(*identity.Request) bool { return true })
}

// DueWithin is Due for a broker that has a budget for each member's evidence. It calls pay for each
// request but a member's first few small ones, oldest first, until that refuses one of the member's.
func (p *Pool) DueWithin(s *State, pay func(*identity.Request) bool) *Due {
	due, d := s.due(p.latest(s), p.proposed, s.height)
	if due == nil {
		return nil
	}
	due.revokers = maps.Clone(s.revokers)
	var queues [][]*identity.Request
	for _, q := range inTurn(p.queues.Values(), s.height) {
		queues = append(queues, s.inOrder(q.requests))
	}
	// All participants count as one member here, or they could make evidence as large as they liked.
	for _, queue := range append(queues, p.crowdByTurn(s, nil)) {
		taken, broke := 0, false
		for _, r := range queue {
			first := taken < DuePerMember
			if !first && (broke || taken == shareRequests || max(p.queued[r.ID], s.satedAt(r))+passedOverAfter > s.height) {
				break
			}
			if d.full(r) || !s.owed(r) || !authentic(s.cluster, r) {
				continue
			}
			// Later requests must not spend what an older and larger one is waiting for.
			if !first || len(r.Signed.GetBody()) > smallRequest {
				if broke = broke || !pay(r); broke {
					continue
				}
			}
			before := len(d.requests)
			if d.addRequests([]*identity.Request{r}, 1); len(d.requests) == before {
				continue
			}
			if taken++; first {
				due.Requests = append(due.Requests, r)
			} else {
				due.Backlog = append(due.Backlog, r)
			}
		}
	}
	if due.Met(s) {
		return nil
	}
	return due
}

// due returns what a next block could do with reports that count, and that block with no
// requests yet. Both are nil if the reports are too few.
func (s *State) due(reports []*Report, proposed Streams, since uint64) (*Due, *draft) {
	now, ok := s.clockAfter(reports)
	if !ok {
		return nil, nil
	}
	due := &Due{Reports: reports, proposed: proposed, height: since, corrects: s.astray(reports), disks: s.diskNews(reports), proves: s.newlyProven(reports)}
	due.Bundles = append(s.bundlesIn(reports), s.bundlesAfter(proposed, reports)...)
	if now.steady-s.steady >= int64(IdleStep) {
		due.Time = now.steady
	}
	if s.enacts(reports) {
		due.version = s.cluster.Version() + 1
	}
	return due, s.draft(now, reports)
}

// Met reports whether all that was due has been ordered, or can no longer be. A member
// that has since filled its share of a block is owed nothing more but a revocation.
func (d *Due) Met(s *State) bool {
	requests := slices.Concat(d.Requests, d.Backlog)
	// A liar can end its own report at will, so what the others prove is still owed.
	if left := s.counting(d.Reports); len(left) < len(d.Reports) {
		rest, block := s.due(left, d.proposed, d.height)
		if rest == nil {
			return true
		}
		block.addRequests(requests, len(requests))
		rest.Requests, rest.revokers = block.requests, d.revokers
		return rest.Met(s)
	}
	if s.cluster.Version() < d.version && s.enacts(d.Reports) || d.corrects && s.astray(d.Reports) || slices.ContainsFunc(d.disks, s.isDiskNews) || d.proves > s.proven {
		return false
	}
	unordered := func(ref batch.Ref) bool {
		stream, open := s.streams.Get(ref.Stream)
		return open && stream.Next <= ref.Number
	}
	waiting := func(r *identity.Request) bool {
		excused := s.satedAt(r) > d.height
		if IsRevocation(r) && !s.cluster.Participant(r.Peer.Member) {
			excused = d.excuses(s, r)
		}
		return s.owed(r) && !excused && authentic(s.cluster, r)
	}
	// A block may have crossed the evidence, and left too small a step to be worth another.
	return d.Time-s.steady < int64(IdleStep) && !slices.ContainsFunc(d.Bundles, unordered) && !slices.ContainsFunc(requests, waiting)
}

// owed reports whether a leader that has no other cause for a block would take a request. That
// leader's time is not this broker's, so a request at the edge of its dates is not owed.
func (s *State) owed(r *identity.Request) bool {
	late := s.clock
	late.steady, late.time = s.steady+int64(IdleStep), s.time+int64(maxStep)
	return s.pending(r, s.clock) == nil && s.pending(r, late) == nil && !(&admission{state: s}).full(r)
}
