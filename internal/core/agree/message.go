package agree

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Block is all that agreement knows of a block.
type Block struct {
	Height, Term uint64
	Hash         proof.Hash
	Bytes        []byte
	Content      any // the caller's parsed form
	// AnyTerm is set for one that all brokers would make alike, and that names no term.
	AnyTerm bool
}

func (b *Block) fits(term uint64) bool { return b.AnyTerm || b.Term == term }

// Message is a message between brokers or a record of the vote log, with every
// signature checked but LeaderSignature. It is immutable. Its shapes are:
//
//	proposal  the leader's WRITE and its Block; in a later round also a quorum of
//	          Changes, and the Certificate of WRITEs if the block was locked
//	draft     a first round's proposal, unsigned
//	vote      a WRITE, an ACCEPT or a complaint
//	change    a CHANGE, with the Certificate and Block of the lock that it names
//	skip      a Certificate of complaints
//	decision  a Certificate of ACCEPTs and its Block
//
// The record of a WRITE adds its Block, and that of an ACCEPT its lock.
type Message struct {
	Vote        *Vote
	Block       *Block
	Certificate *Certificate
	Changes     []*Vote
	// LeaderSignature is the leader's over the same WRITE. It is checked only if
	// it would show that the leader proposed two blocks.
	LeaderSignature []byte
	// Ahead marks a WRITE that was cast before its voter had decided the height below. It is not signed.
	Ahead bool
}

// Claim is that of the message's vote or, if it has none, of its certificate.
func (m *Message) Claim() Claim {
	if m.Vote != nil {
		return m.Vote.Claim
	}
	return m.Certificate.Claim
}

// certifies reports whether the message holds a block with a quorum of kind for it.
func (m *Message) certifies(kind wire.Vote_Kind, height uint64) bool {
	c := m.Certificate
	return c != nil && m.Block != nil && c.Kind == kind && c.Height == height && c.Block == m.Block.Hash
}

// Wire returns the message as it is sent and stored.
func (m *Message) Wire() *wire.Agreement {
	w := &wire.Agreement{Changes: signatures(m.Changes), LeaderSignature: m.LeaderSignature, Ahead: m.Ahead}
	if m.Vote != nil {
		w.Vote = m.Vote.Signed
	}
	if m.Block != nil {
		w.Block = m.Block.Bytes
	}
	if m.Certificate != nil {
		w.Certificate = signatures(m.Certificate.Votes)
	}
	return w
}

func signatures(votes []*Vote) []*wire.Signed {
	var signed []*wire.Signed
	for _, v := range votes {
		signed = append(signed, v.Signed)
	}
	return signed
}

// Peek returns what a message says that it is about, and checks no signature.
func Peek(w *wire.Agreement) (Claim, error) {
	if c := w.GetCarried(); c != nil && w.GetVote() == nil {
		return Claim{Instance: Instance{Era: c.GetEra()}, Kind: Accept, Height: c.GetHeight()}, nil
	}
	if w.GetVote() == nil && len(w.GetCertificate()) > 0 {
		return ReadClaim(w.Certificate[0])
	}
	if w.GetVote() == nil {
		return Claim{}, errMalformed
	}
	return ReadClaim(w.Vote)
}

// Open does all the checks of a message that need no state, so it can run anywhere.
func Open(cluster *identity.Cluster, w *wire.Agreement, openBlock func([]byte) (*Block, error)) (*Message, error) {
	if max(len(w.Certificate), len(w.Changes)) > cluster.Roster().Size() {
		return nil, errors.New("more votes than brokers")
	}
	m := &Message{LeaderSignature: w.LeaderSignature, Ahead: w.Ahead}
	var err error
	if w.Vote != nil || len(w.Certificate) == 0 {
		if m.Vote, err = OpenVote(cluster, w.Vote); err != nil {
			return nil, err
		}
	}
	if len(w.Certificate) > 0 {
		if m.Certificate = certify(openVotes(cluster, w.Certificate), cluster.Quorum()); m.Certificate == nil {
			return nil, errors.New("certificate without a quorum")
		}
	}
	m.Changes = openVotes(cluster, w.Changes)
	if len(w.Block) > 0 {
		if m.Block, err = openBlock(w.Block); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// openVotes keeps one good vote a broker. A bad one takes nothing from the others.
func openVotes(cluster *identity.Cluster, signed []*wire.Signed) []*Vote {
	var votes []*Vote
	for _, s := range signed {
		v, err := OpenVote(cluster, s)
		if err == nil && !slices.ContainsFunc(votes, func(w *Vote) bool { return w.Voter() == v.Voter() }) {
			votes = append(votes, v)
		}
	}
	return votes
}

// Stage is how far a core has come. A copy lets other goroutines skip the
// signature checks of messages that the core would ignore.
type Stage struct {
	Height, Term uint64
	Locked       bool // in this term
}

// Needs reports whether a message about c can still matter.
func (s Stage) Needs(c Claim) bool {
	switch {
	case c.Kind == Complaint:
		return c.Term >= s.Term
	case c.Height != s.Height:
		return c.Height > s.Height
	default:
		return c.Kind == Accept || c.Term > s.Term || c.Term == s.Term && !s.Locked
	}
}

// Split returns a first round's proposal as a draft and a vote. Of any other message, it returns nil and the message.
//
// A draft is the proposal without its signature. It is no vote and proves nothing, so it may be sent before
// the leader's sync, which then runs beside its followers'. A leader that crashes meanwhile may propose
// another block in that round. That is as safe as a liar's doing so, and costs a round at most.
func (m *Message) Split() (draft, rest *Message) {
	v := m.Vote
	if v == nil || v.Kind != Write || m.Block == nil || len(m.Changes) > 0 {
		return nil, m
	}
	unsigned := &Vote{Claim: v.Claim, Signed: &wire.Signed{Broker: v.Signed.Broker, Body: v.Signed.Body}}
	return &Message{Vote: unsigned, Block: m.Block, Ahead: m.Ahead}, &Message{Vote: v, Ahead: m.Ahead}
}

// IsDraft reports whether a message has the shape of a draft.
func IsDraft(w *wire.Agreement) bool {
	return w.GetVote() != nil && len(w.Vote.Signature) == 0 && len(w.Block) > 0
}

// OpenFrom is Open for a message that came straight from a broker, and so may be that broker's draft.
func OpenFrom(from wire.Seat, cluster *identity.Cluster, w *wire.Agreement, openBlock func([]byte) (*Block, error)) (*Message, error) {
	if !IsDraft(w) {
		return Open(cluster, w, openBlock)
	}
	claim, err := ReadClaim(w.Vote)
	if err != nil || claim.Kind != Write || w.Vote.Broker != uint32(from) || cluster.Broker(from) == nil {
		return nil, errors.New("a draft that is not its sender's WRITE")
	}
	block, err := openBlock(w.Block)
	if err != nil {
		return nil, err
	}
	return &Message{Vote: &Vote{Claim: claim, Signed: w.Vote}, Block: block, Ahead: w.Ahead}, nil
}
