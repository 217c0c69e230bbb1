package control

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// SerialStep is the least by which a recovery's serial passes the last. It is more ids or epochs than an era uses.
	SerialStep = 1 << 32
	// MaxUndecided bounds the heights at which one broker may hold locks. Each opening records how many it carried.
	MaxUndecided = 16
)

// IDFloor is that of the last applied block's Decided.
func (s *State) IDFloor() uint64 { return max(s.idFloor, s.recoveries.IDFloor()) }

// OpensEra reports whether the last block brought eras to a cluster that has had a recovery. Its first era
// may hold several histories, whose proofs look alike, so the next block must open another.
func (s *State) OpensEra() bool {
	if s.cluster.Rules() < identity.FifthRules || s.cluster.Era().Parent != nil || len(s.history) == 0 {
		return false
	}
	last := s.history[len(s.history)-1]
	upgraded := last.GetHeight() == s.height && identity.RulesOf(last.GetBefore()) < identity.FifthRules
	return upgraded && (len(s.recoveries) > 0 || agree.Supersedes(s.term, 0))
}

// upgradesOpening gives up nothing. Of the first era, it proves only what was signed as of its last history.
func (s *State) upgradesOpening() *Block {
	opening := s.cluster.Era().Child(max(s.term, s.IDFloor())+1, 0, s.height)
	opening.Members, opening.Term = s.cluster.Contacts(), max(s.Doubts().Term(), 1)
	body := &wire.Block{Height: s.height + 1, Opening: wire.Encode(opening)}
	return newBlock(body, wire.Encode(body))
}

// NewerContacts returns those for an era that opens next: a plan's, unless this state has later ones.
// A locked change counts, since liars may hold its proof. So no recovery gives up a change of keys, or brings back a leaver.
func (s *State) NewerContacts(plan *wire.RecoveryStatement) (members []*wire.Member, roster []byte, rules uint32) {
	own, version := s.cluster, uint64(0)
	if s.locked != nil {
		own = s.after(s.locked)
	}
	if s.locked != nil || own.Rules() >= identity.FifthRules {
		version = own.Version()
	} else if n := len(s.changes); n > 0 {
		version = s.changes[n-1].GetVersion()
	}
	if identity.StageOf(plan.GetKeys()).Compare(identity.Stage{Serial: own.Era().Serial, Version: version}) < 0 {
		return own.Contacts(), own.Roster().Later(), own.KeptRules()
	}
	return plan.GetMembers(), plan.GetRoster(), plan.GetRules()
}

// openedBy returns the configuration that an opening puts in force.
func (s *State) openedBy(b *Block) (*identity.Cluster, error) {
	next, err := s.cluster.Opened(b.opening)
	if err != nil {
		return nil, err
	}
	era := next.Era()
	if era.Parent.ID != s.cluster.Era().ID || era.Last != s.height {
		return nil, fmt.Errorf("the opening follows block %d of another era or height", era.Last)
	}
	members := era.Terms.GetMembers()
	next, err = next.Recovered(era.Terms)
	for id, m := range members {
		if err == nil && next.Rules() >= identity.SixthRules && len(m.GetTopicKeys()) > 0 {
			next, err = next.Publishing(s.cluster.Version()+1, wire.MemberID(id), m.TopicKeys)
		}
	}
	if err != nil || next.Rules() < identity.SixthRules || !slices.ContainsFunc(members, func(m *wire.Member) bool { return len(m.GetRevoked()) > 0 }) {
		return next, err
	}
	return next.Revoking(func(m wire.MemberID) [][]byte { return members[m].GetRevoked() })
}

// openEra applies an opening. It has no reports, so time stands still. All that was signed before names
// another era, and so counts no more: reports, requests, open proposals and the bundles of every stream.
func (s *State) openEra(b *Block) *Decided {
	next, _ := s.openedBy(b) // as open has
	era := next.Era()
	if s.idFloor = s.IDFloor(); !era.Upgrade {
		s.idFloor = max(era.Serial, s.idFloor+SerialStep)
	}
	if s.height == 0 {
		s.time, s.steady = era.Terms.GetTime(), era.Terms.GetTime()
	}
	if !s.started() {
		s.settled, s.agreedAt = s.time, s.elapsed
	}
	s.advanceBeacon(b)
	s.height, s.term, s.last = b.Height, 0, b.Hash
	s.recoveries, s.lastBlocks, s.changes, s.proposals, s.locked = nil, nil, nil, nil, nil
	open := s.streams
	s.streams = Streams{last: max(s.streams.last, wire.StreamID(s.idFloor))}
	if next.Version() > s.cluster.Version() {
		s.change(next, &wire.ProposalInfo{}, "made by a recovery, which keeps the newest keys and addresses, under rules that have eras")
	}
	s.cluster = next
	noteSilentRelays(s, open)
	for broker := range s.cluster.Seats() {
		s.voidReports(broker)
	}
	return &Decided{
		Block: b, Height: s.height, Time: s.time, Steps: s.steps, Settled: s.settledTime(), Elapsed: s.elapsed, Steady: s.steady,
		Disks: s.noteDisks(nil), Cluster: s.cluster, Streams: s.streams, IDFloor: s.idFloor,
	}
}

// OpenDecision returns the block that an untrusted record decides at the next height of a course. It blocks.
func (s *State) OpenDecision(course Course, w *wire.Agreement) (*Block, error) {
	b, err := s.OpenNext(w.GetBlock())
	if err != nil {
		return nil, err
	}
	if cut := course.After(s.cluster.Era()); cut != nil && b.Height > Decidable(cut) {
		cut = Full(s.cluster, cut, w)
		if b.Hash == cut.ID {
			return b, nil
		} else if !Carries(cut, b.Height, b.Hash) {
			return nil, errors.New("a recovery gave the block up")
		}
		b.CarriedBy = cut
		return b, nil
	}
	m, err := agree.Open(s.cluster, &wire.Agreement{Certificate: w.GetCertificate()}, nil)
	if err == nil && (m.Certificate.Kind != agree.Accept || m.Certificate.Block != b.Hash || b.Opens()) {
		return nil, errors.New("the votes do not decide the block")
	}
	return b, err
}
