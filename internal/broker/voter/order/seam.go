package order

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// maxSeams is those of the last few recoveries, which have one or two each.
	maxSeams = 8
	// maxVoteBytes is about twice a signed vote.
	maxVoteBytes = 256
)

// A seam is the ACCEPTs of a block that was decided an earlier release's recovery later than the block before it.
// The recovery may have given up another block of that height, which proves itself just as well.
// So brokers show their seams to all peers, and one that missed the recovery takes the later block.
type seam struct {
	agree.Claim
	certificate []*wire.Signed // perhaps unchecked
}

// open returns nil unless the votes prove a decision.
func (s seam) open(cluster *identity.Cluster) *agree.Certificate {
	m, err := agree.Open(cluster, &wire.Agreement{Certificate: s.certificate}, nil)
	if err != nil || m.Certificate.Claim != s.Claim || s.Kind != agree.Accept {
		return nil
	}
	return m.Certificate
}

// givesUp is for a broker with no block to compare. A recovery may have kept that very block of
// the old terms, but a checkpoint does not show which it is of.
func (s seam) givesUp(state *control.State) bool {
	return state.Height() >= s.Height && agree.Supersedes(s.Term, state.Term())
}

func addSeam(seams []seam, s seam) []seam { return append(seams[max(len(seams)-maxSeams+1, 0):], s) }

// noteSeam looks at a decision before it is applied.
func (o *Order) noteSeam(decision *agree.Message) {
	if o.state.Cluster().Rules() < identity.FifthRules && agree.Supersedes(decision.Certificate.Term, o.state.Term()) {
		s := seam{decision.Certificate.Claim, decision.Wire().Certificate}
		o.seams = addSeam(o.seams, s)
		o.sendSeams(agree.Everyone, s)
		o.storeSeams()
	}
}

// storeSeams is for a peer that is away for longer than the vote log lasts.
func (o *Order) storeSeams() {
	stored := new(wire.OrderDecisions)
	for _, s := range o.seams {
		stored.Decisions = append(stored.Decisions, &wire.Agreement{Certificate: s.certificate})
	}
	o.seamsFile.keep(wire.Encode(stored), func() {})
}

// readSeams blocks.
func readSeams(votes *datadir.Votes) (seams []seam, _ error) {
	var stored wire.OrderDecisions
	encoded, err := votes.Seams()
	if err := errors.Join(err, wire.Decode(encoded, &stored)); err != nil {
		return nil, err
	}
	for _, w := range stored.GetDecisions() {
		if claim, err := agree.Peek(w); err == nil {
			seams = addSeam(seams, seam{claim, w.GetCertificate()})
		}
	}
	return seams, nil
}

// Seams returns the unchecked votes for the first blocks after recoveries, or none if they cannot be read. It blocks.
func Seams(votes *datadir.Votes) (certificates []*wire.Agreement) {
	seams, _ := readSeams(votes)
	for _, s := range seams {
		certificates = append(certificates, &wire.Agreement{Certificate: s.certificate})
	}
	return certificates
}

func (o *Order) sendSeams(to wire.Seat, seams ...seam) {
	for _, s := range seams {
		o.send(to, &wire.OrderFrame{Content: &wire.OrderFrame_Seam{Seam: &wire.Agreement{Certificate: s.certificate}}})
	}
}

// checkSeam charges now for the checks and the read that a seam may cause later.
func (l *link) checkSeam(certificate []*wire.Signed, cluster *identity.Cluster, a *arrival) error {
	claim, err := agree.Peek(&wire.Agreement{Certificate: certificate})
	oversized := func(s *wire.Signed) bool { return proto.Size(s) > maxVoteBytes }
	if err != nil || len(certificate) > cluster.Roster().Size() || slices.ContainsFunc(certificate, oversized) {
		return errors.New("a seam that is no certificate")
	}
	a.work += signatureWork*len(certificate) + scanWork
	a.step = func() {
		l.peer.seams = addSeam(l.peer.seams, seam{claim, certificate})
		l.order.followSeams()
	}
	return nil
}

// followSeams acts on the peers' seams that this broker has come to. Only then does it know the keys to check them with.
func (o *Order) followSeams() {
	for _, p := range o.peers {
		p.seams = slices.DeleteFunc(p.seams, func(s seam) bool {
			if s.Height <= o.height() && o.state.Cluster().Rules() < identity.FifthRules && agree.Supersedes(s.Term, o.state.Term()) {
				o.followSeam(s)
			}
			return s.Height <= o.height()
		})
	}
}

// seamRulesOut reports whether a peer's seam would stop this broker once it had jumped to a state.
func (o *Order) seamRulesOut(state *control.State) bool {
	return slices.ContainsFunc(o.peers, func(p *peer) bool {
		return slices.ContainsFunc(p.seams, func(s seam) bool { return s.givesUp(state) && s.open(state.Cluster()) != nil })
	})
}

func (o *Order) followSeam(s seam) {
	votes := s.open(o.state.Cluster())
	if votes == nil {
		return
	}
	if s.Height == o.height() {
		if o.shownSeam == nil || o.shownSeam.Compare(s.Claim) < 0 {
			o.shownSeam = votes
		}
		o.core.IgnoreBefore(s.Term - agree.RecoveryGap/2)
		return
	}
	past := s.givesUp(o.state) // for a broker that has jumped or trimmed
	o.readDecision(s.Height, func(own *wire.Agreement) {
		if claim, err := agree.Peek(own); err != nil && past || err == nil && claim.Block != s.Block && agree.Supersedes(s.Term, claim.Term) {
			o.stopAsGivenUp(s.Height)
		}
	})
}

// history has a span for each recovery within the first era since the broker's start, and one before them.
type history []span

// span is the first height known to be of one recovery, and the term of its last block.
type span struct{ since, term uint64 }

func (h *history) follow(state *control.State) {
	if state.Cluster().Rules() >= identity.FifthRules {
		return
	}
	if agree.Supersedes(state.Term(), (*h)[len(*h)-1].term) {
		*h = append(*h, span{since: state.Height()})
	}
	(*h)[len(*h)-1].term = state.Term()
}

func (h history) termAt(height uint64) (term uint64) {
	for _, e := range h {
		if e.since <= height {
			term = e.term
		}
	}
	return term
}

// gaveUp reports whether the block of a height and term is of a history that this one has replaced.
func (h history) gaveUp(height, term uint64) bool { return agree.Supersedes(h.termAt(height), term) }

// ofOtherHistory reports whether a recovery within the first era lies between a checkpoint and this broker's blocks, or its plan's.
func (o *Order) ofOtherHistory(state *control.State) bool {
	if state.Cluster().Rules() >= identity.FifthRules {
		return false
	}
	if o.history.gaveUp(state.Height(), state.Term()) || o.seamRulesOut(state) {
		return true
	}
	if state.Height() >= o.height() {
		return o.core.BoundPast(state.Term())
	}
	return agree.Supersedes(state.Term(), o.history.termAt(state.Height())) // its own blocks do not follow from it
}
