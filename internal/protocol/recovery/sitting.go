package recovery

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainSeal is for a wire.EraSeal.
const DomainSeal identity.Domain = "tallylog/seal/1"

const (
	// RoundPeriod is how often a Sitting tells its peers where it stands.
	RoundPeriod = 100 * time.Millisecond
	// maxSealBytes holds the locks of a full window of heights, and an opening.
	maxSealBytes = 256 << 10
	sealsAtOnce  = 4
)

// Sitting is one broker's part in one plan. It has no leader, since it needs every named broker's seal
// anyway: each broker works the opening out for itself, and two rounds of votes certify it. So a liar can
// hold a plan up, and Awaited then names it. A broker votes once in each round, which takes no disk,
// since a plan names its run.
//
// The caller asks Next what is due, does that, and says so by the method that the Step names.
type Sitting struct {
	Plan *wire.RecoveryStatement
	// Parent is the era to end.
	Parent *identity.Era

	statement []byte
	keys      *identity.Cluster // under the plan's hash
	notary    *identity.Notary
	seals     [][]seal // by broker. The first counts, and a second shows a liar
	votes     [2][]*agree.Vote
	blocks    map[proof.Hash][]byte

	sought  *wire.MissingBundle // nil unless the broker's seal waits to learn that it is lost
	lacking []bool              // by broker

	cut     []Sealed // once it has been worked out
	carried []proof.Hash
	opening []byte
	claim   agree.Claim // of a WRITE for that

	nextRound time.Duration
	rounds    int
}

type seal struct {
	signed *wire.Signed
	hash   proof.Hash
	*wire.EraSeal
}

// The rounds of votes.
const writes, accepts = 0, 1

// NewSitting takes an authorised statement, and the keys that it names.
func NewSitting(keys *identity.Cluster, notary *identity.Notary, statement []byte) (*Sitting, error) {
	s := &Sitting{Plan: new(wire.RecoveryStatement), statement: statement, seals: make([][]seal, keys.Seats()), blocks: map[proof.Hash][]byte{}}
	s.votes[writes], s.votes[accepts] = make([]*agree.Vote, keys.Seats()), make([]*agree.Vote, keys.Seats())
	if err := wire.Decode(statement, s.Plan); err != nil {
		return nil, err
	}
	parent, err := keys.Opened(s.Plan.GetParent())
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(s.Plan.GetMembers(), keys.Config.GetMembers(), identity.SameContact) || !bytes.Equal(s.Plan.GetRoster(), keys.Roster().Later()) {
		return nil, errors.New("the broker knows other keys or addresses, or another roster, than the plan has")
	}
	if slices.ContainsFunc(s.Plan.GetRuns(), func(r *wire.RecoveryRun) bool { return keys.Broker(wire.Seat(r.GetBroker())) == nil }) {
		return nil, errors.New("the plan names an unknown broker")
	}
	name := &identity.Era{ID: proof.Sum(proof.KindPlan, statement)}
	s.Parent, s.keys, s.notary = parent.Era(), keys.In(name), notary.In(name)
	return s, nil
}

// Name is the hash of the plan's statement.
func (s *Sitting) Name() []byte { return s.keys.Era().ID[:] }

// Run returns what the plan says of a broker, or nil.
func (s *Sitting) Run(broker wire.Seat) *wire.RecoveryRun {
	if i := slices.IndexFunc(s.Plan.GetRuns(), func(r *wire.RecoveryRun) bool { return wire.Seat(r.GetBroker()) == broker }); i >= 0 {
		return s.Plan.GetRuns()[i]
	}
	return nil
}

// Standing is how far a broker has come.
type Standing struct {
	Era          *identity.Era
	Height, Term uint64 // of its last decision
	// Behind says that an honest peer has later decisions, or that a checkpoint is being installed.
	Behind bool
	// Executable is the last block up to which it is known to have every bundle.
	Executable uint64
}

// Step is what a Sitting needs of its broker next.
type Step int

const (
	// Wait for peers, blocks or time.
	Wait Step = iota
	// Seal needs what the broker knows, synced, and no block above that executed until an era opens.
	Seal
	// Cut needs the control state at Proven.
	Cut
	// Write needs every block up to the cut, and all their bundles, on the broker's disks.
	Write
	// Accept needs Lock synced.
	Accept
	// Open has a Certificate.
	Open
)

// Next returns the step that is due.
func (s *Sitting) Next(at Standing) Step {
	self := s.notary.Broker
	switch {
	case s.seals[self] == nil:
		return when(s.reached(at) && !at.Behind, Seal)
	case s.opening == nil:
		return when(len(s.unsealed()) == 0 && at.Height >= s.Proven() && len(s.wanted()) == 0, Cut)
	case s.votes[writes][self] == nil:
		return Write
	case s.certified(accepts) != nil:
		return Open
	}
	return when(s.votes[accepts][self] == nil && s.certified(writes) != nil, Accept)
}

func when(due bool, step Step) Step {
	if due {
		return step
	}
	return Wait
}

func (s *Sitting) reached(at Standing) bool {
	return at.Era.ID == s.Parent.ID && at.Height >= s.Plan.GetHeight() && !agree.Supersedes(s.Plan.GetTerm(), at.Term)
}

// Lost reports whether every named broker, this one too, has said that it lacks a bundle, and has them asked until
// then. No wait could tell a lost bundle from a slow or cut link, and its only holder may know nothing of its block.
func (s *Sitting) Lost(bundle *wire.MissingBundle) bool {
	if !proto.Equal(bundle, s.sought) {
		s.sought, s.lacking = bundle, make([]bool, s.keys.Seats())
	}
	return len(s.mayHold()) == 0
}

// Lacks takes a broker's word that it does.
func (s *Sitting) Lacks(broker wire.Seat, bundle *wire.MissingBundle) {
	if s.sought != nil && proto.Equal(bundle, s.sought) {
		s.lacking[broker] = true
	}
}

func (s *Sitting) mayHold() []wire.Seat {
	return s.named(func(b wire.Seat) bool { return s.sought != nil && !s.lacking[b] })
}

// Seal signs the broker's own, and keeps the blocks of its locks for whoever asks.
func (s *Sitting) Seal(own *wire.EraSeal, blocks ...[]byte) {
	for _, block := range blocks {
		s.blocks[control.HashOf(block)] = block
	}
	s.sought = nil
	s.takeSeal(s.notary.Sign(DomainSeal, own))
}

func (s *Sitting) takeSeal(signed *wire.Signed) {
	broker := wire.Seat(signed.GetBroker())
	if s.Run(broker) == nil || len(s.seals[broker]) > 1 || len(signed.GetBody()) > maxSealBytes {
		return
	}
	next := seal{signed, proof.Sum(proof.KindPlan, []byte{byte(broker)}, signed.GetBody()), new(wire.EraSeal)}
	known := slices.ContainsFunc(s.seals[broker], func(old seal) bool { return old.hash == next.hash })
	if !known && s.keys.Open(DomainSeal, signed, next.EraSeal) == nil {
		s.seals[broker] = append(s.seals[broker], next)
	}
}

func (s *Sitting) named(test func(wire.Seat) bool) (brokers []wire.Seat) {
	for _, run := range s.Plan.GetRuns() {
		if broker := wire.Seat(run.GetBroker()); test(broker) {
			brokers = append(brokers, broker)
		}
	}
	return brokers
}

func (s *Sitting) unsealed() []wire.Seat {
	return s.named(func(b wire.Seat) bool { return s.seals[b] == nil })
}

// sealed checks the locks under the keys of the proven block, or leaves them out if those are nil.
func (s *Sitting) sealed(keys *identity.Cluster) (all []Sealed) {
	for _, broker := range s.named(func(b wire.Seat) bool { return s.seals[b] != nil }) {
		first := s.seals[broker][0]
		sealed := Sealed{Broker: broker, Height: first.GetHeight(), Executable: first.GetExecutable()}
		if keys != nil {
			sealed.Opening = s.lockedOpening(first.GetOpening())
			for _, w := range first.GetLocks()[:min(len(first.GetLocks()), control.MaxUndecided)] {
				if lock := openLock(keys, w); lock.NamesBlock() {
					sealed.Locks = append(sealed.Locks, lock)
				}
			}
		}
		all = append(all, sealed)
	}
	return all
}

// openLock returns the zero claim unless a quorum has cast those WRITEs.
func openLock(keys *identity.Cluster, w *wire.Agreement) agree.Claim {
	m, err := agree.Open(keys, &wire.Agreement{Certificate: w.GetCertificate()}, nil)
	if err != nil || m.Certificate.Kind != agree.Write {
		return agree.Claim{}
	}
	return m.Certificate.Claim
}

func (s *Sitting) lockedOpening(w *wire.Agreement) *LockedOpening {
	opened, err := s.keys.Opened(w.GetBlock())
	if err != nil {
		return nil
	}
	era := opened.Era()
	plan, _ := proof.ToHash(era.Terms.GetPlan())
	if era.Parent == nil || era.Parent.ID != s.Parent.ID || openLock(s.keys.In(&identity.Era{ID: plan}), w).Block != era.ID {
		return nil
	}
	return &LockedOpening{era.Serial, era.Proven, control.CarriedBy(era)}
}

// Proven is that of the seals so far.
func (s *Sitting) Proven() uint64 { return Proven(s.Plan, s.sealed(nil)) }

// Cut takes the control state at Proven, and moves it past the carried blocks, which it returns.
// If it lacks one of those, it asks its peers, and Cut is due again later.
func (s *Sitting) Cut(state *control.State) (carried []*control.Decided, _ error) {
	if s.cut = s.sealed(state.Cluster()); !state.OpensEra() { // the lock would be an upgrade's opening, and this one takes its place
		s.carried = Carried(s.Plan, s.cut, Base{state.Instance(), state.Term()})
	}
	if len(s.wanted()) > 0 {
		return nil, nil
	}
	opening := s.Parent.Child(s.Plan.GetSerial(), state.Height(), state.Height()+uint64(len(s.carried)))
	streams := state.Streams()
	for _, hash := range s.carried {
		block, err := state.OpenNext(s.blocks[hash])
		if err != nil {
			return nil, err
		}
		carried, opening.Carried = append(carried, state.Apply(block)), append(opening.Carried, hash[:])
	}
	opening.Plan, opening.Time, opening.Term = s.Name(), s.Plan.GetTime(), state.Doubts().Term()
	opening.Members, opening.Roster, opening.Rules = state.NewerContacts(s.Plan)
	if identity.Rules(opening.Rules) >= identity.SixthRules {
		for stream := range streams.All() {
			opening.Streams = append(opening.Streams, &wire.StreamInfo{Id: uint64(stream.ID), Next: stream.Next})
		}
		if err := s.keepRevocations(state.Cluster(), opening); err != nil {
			return nil, err
		}
	}
	if identity.Rules(opening.Rules) >= identity.EighthRules {
		control.NoteOrdered(opening, streams, carried)
	}
	kept := state.Cluster()
	rules := max(kept.Rules(), identity.Rules(opening.Rules))
	opening.PausesRetention = rules >= identity.SeventhRules && (!s.Plan.GetKeepsAll() || identity.RetentionPaused(kept))
	opening.Closes = rules >= identity.EighthRules && (!s.Plan.GetKeepsAll() || identity.AwaitsReopening(kept))
	block, err := state.OpenNext(control.OpeningBlock(opening.Last+1, wire.Encode(opening)))
	if err != nil {
		return nil, err
	}
	s.opening = wire.Encode(opening)
	s.claim = agree.Claim{Instance: agree.Instance{Era: opening.Serial, Roster: s.keys.Roster().Hash()}, Kind: agree.Write, Height: block.Height, Block: block.Hash}
	return carried, nil
}

func (s *Sitting) wanted() []proof.Hash {
	return slices.DeleteFunc(slices.Clone(s.carried), func(h proof.Hash) bool { return s.blocks[h] != nil })
}

// Write casts the first vote.
func (s *Sitting) Write() { s.cast(writes) }

// Accept casts the second.
func (s *Sitting) Accept() { s.cast(accepts) }

func (s *Sitting) claimOf(round int) agree.Claim {
	claim := s.claim
	claim.Kind = []wire.Vote_Kind{writes: agree.Write, accepts: agree.Accept}[round]
	return claim
}

func (s *Sitting) cast(round int) {
	s.votes[round][s.notary.Broker], s.nextRound = agree.Sign(s.notary, s.claimOf(round)), 0
}

func (s *Sitting) agrees(round int, broker wire.Seat) bool {
	v := s.votes[round][broker]
	return v != nil && v.Claim == s.claimOf(round) && len(v.Signed.GetSignature()) > 0
}

// certified returns a round's votes for this broker's opening, or nil if they are no quorum.
func (s *Sitting) certified(round int) (votes []*wire.Signed) {
	for _, broker := range s.named(func(b wire.Seat) bool { return s.agrees(round, b) }) {
		votes = append(votes, s.votes[round][broker].Signed)
	}
	if len(votes) < s.keys.Quorum() {
		return nil
	}
	return votes
}

// Lock returns the opening with its WRITEs, and the blocks that it carries.
func (s *Sitting) Lock() (opening *wire.Agreement, carried [][]byte) {
	for _, hash := range s.carried {
		carried = append(carried, s.blocks[hash])
	}
	return &wire.Agreement{Block: s.opening, Certificate: s.certified(writes)}, carried
}

// Certificate returns the new era's.
func (s *Sitting) Certificate() *wire.Link {
	return &wire.Link{Kind: &wire.Link_Era{Era: &wire.EraCertificate{Opening: s.opening, Accepts: s.certified(accepts)}}}
}

// Round calls send with where the broker stands, for each other named one, if it is time to. So nothing is ever sent again by rule.
func (s *Sitting) Round(now time.Duration, send func(wire.Seat, *wire.Sitting)) {
	if now < s.nextRound {
		return
	}
	s.nextRound, s.rounds = now+RoundPeriod, s.rounds+1
	peers := s.named(func(b wire.Seat) bool { return b != s.notary.Broker })
	for i, peer := range peers {
		m := &wire.Sitting{Plan: s.Name(), Asks: true}
		for _, held := range slices.Concat(s.seals...) {
			m.Held = append(m.Held, held.hash[:])
		}
		for _, round := range s.votes {
			if own := round[s.notary.Broker]; own != nil {
				m.Votes = append(m.Votes, own.Signed)
			}
		}
		if wanted := s.wanted(); len(wanted) > 0 && i == s.rounds%len(peers) { // a block is large, so peers are asked in turn
			m.Wanted = wanted[0][:]
		}
		if slices.Contains(s.mayHold(), peer) {
			m.Sought = s.sought
		}
		send(peer, m)
	}
}

// Take takes a peer's untrusted message, and returns what that peer lacks, or nil. Passing on others' seals exposes whoever signs two.
func (s *Sitting) Take(from wire.Seat, m *wire.Sitting) *wire.Sitting {
	if !bytes.Equal(m.GetPlan(), s.Name()) || s.Run(from) == nil || len(m.GetSeals()) > sealsAtOnce || len(m.GetVotes()) > len(s.votes) {
		return nil
	}
	for _, signed := range m.GetSeals() {
		s.takeSeal(signed)
	}
	s.Lacks(from, m.GetLacked())
	for round, signed := range m.GetVotes() {
		if s.votes[round][from] == nil && wire.Seat(signed.GetBroker()) == from {
			s.votes[round][from], _ = agree.OpenVote(s.keys, signed)
		}
	}
	if wanted := s.wanted(); len(wanted) > 0 && len(m.GetBlock()) > 0 {
		// Only the one encoding of a block has its hash and parses.
		if block, err := control.ParseBlock(m.GetBlock()); err == nil && slices.Contains(wanted, block.Hash) {
			s.blocks[block.Hash] = block.Bytes
		}
	}
	wanted, _ := proof.ToHash(m.GetWanted())
	answer := &wire.Sitting{Plan: s.Name(), Block: s.blocks[wanted]}
	for _, held := range slices.Concat(s.seals...) {
		if len(answer.Seals) < sealsAtOnce && !slices.ContainsFunc(m.GetHeld(), func(h []byte) bool { return bytes.Equal(h, held.hash[:]) }) {
			answer.Seals = append(answer.Seals, held.signed)
		}
	}
	if !m.GetAsks() || len(answer.Seals) == 0 && answer.Block == nil {
		return nil
	}
	return answer
}

// Awaited lists the other brokers that hold the plan up, as far as this one can see.
func (s *Sitting) Awaited(at Standing) []wire.Seat {
	self := s.notary.Broker
	others := func(test func(wire.Seat) bool) []wire.Seat {
		return s.named(func(b wire.Seat) bool { return b != self && test(b) })
	}
	if liars := others(func(b wire.Seat) bool { return len(s.seals[b]) > 1 }); len(liars) > 0 {
		return liars
	}
	switch proven := s.Proven(); {
	case s.sought != nil:
		return others(func(b wire.Seat) bool { return !s.lacking[b] })
	case s.seals[self] == nil && !s.reached(at):
		return others(func(b wire.Seat) bool { return s.Run(b).GetHeight() >= max(s.Plan.GetHeight(), 1) })
	case at.Executable < s.Plan.GetHeight():
		return others(func(b wire.Seat) bool { return s.Run(b).GetExecutable() >= s.Plan.GetHeight() })
	case s.seals[self] == nil:
		return nil
	case len(s.unsealed()) > 0:
		return s.unsealed()
	case min(at.Height, at.Executable) < proven:
		return others(func(b wire.Seat) bool {
			seal := s.seals[b][0]
			return seal.GetHeight() >= proven && (!s.Plan.GetGiveUp() || seal.GetExecutable() >= proven)
		})
	case s.votes[writes][self] == nil:
		return others(s.showedCarried)
	case s.certified(writes) == nil:
		return others(func(b wire.Seat) bool { return !s.agrees(writes, b) })
	}
	return others(func(b wire.Seat) bool { return !s.agrees(accepts, b) })
}

func (s *Sitting) showedCarried(broker wire.Seat) bool {
	return slices.ContainsFunc(s.cut, func(sealed Sealed) bool {
		return sealed.Broker == broker && slices.ContainsFunc(s.carried, func(h proof.Hash) bool {
			return sealed.Opening != nil && slices.Contains(sealed.Opening.Carried, h) ||
				slices.ContainsFunc(sealed.Locks, func(lock agree.Claim) bool { return lock.Block == h })
		})
	})
}
