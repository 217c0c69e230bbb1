package agree

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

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
