package control

import (
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// place is what a block names beside its height and term. It is zero before the fifth rules.
type place struct {
	era                uint64
	parent, nextRoster string
}

func placeOf(b *wire.Block) place {
	return place{b.GetEra(), string(b.GetParent()), string(b.GetNextRoster())}
}

// place is that of the next block.
func (s *State) place() place {
	i := s.Instance()
	if s.AtBoundary() {
		return place{i.Era, string(i.Parent.OrNil()), string(s.locked.approve().Proposal)}
	}
	return place{i.Era, string(i.Parent.OrNil()), string(i.Roster.OrNil())}
}

func (p place) begin(height, term, version uint64) *wire.Block {
	return &wire.Block{Height: height, Term: term, ClusterVersion: version, Era: p.era, Parent: []byte(p.parent), NextRoster: []byte(p.nextRoster)}
}

// Instance returns what the votes for the next block name.
func (s *State) Instance() agree.Instance {
	if s.cluster.Rules() < identity.FifthRules {
		return agree.Instance{}
	}
	return agree.Instance{Era: s.cluster.Era().Serial, Roster: s.cluster.Roster().Hash(), Parent: s.last}
}

func hasHeader(b *wire.Block) bool { return len(b.GetParent()) > 0 }

// HashOf returns the hash of an encoded block under any rules, and checks nothing.
func HashOf(encoded []byte) proof.Hash {
	var b wire.Block
	_ = wire.Decode(encoded, &b) // no quorum votes for the hash of one that does not decode
	return hashOf(&b, encoded)
}

func hashOf(b *wire.Block, encoded []byte) proof.Hash {
	if len(b.Opening) > 0 {
		return proof.Sum(proof.KindEra, b.Opening)
	}
	if !hasHeader(b) {
		return proof.Sum(proof.KindBlock, encoded)
	}
	return proof.Sum(proof.KindHeader, headerOf(b))
}

func (b *Block) header() []byte {
	var body wire.Block
	_ = wire.Decode(b.Bytes, &body) // as it was when it was parsed
	return headerOf(&body)
}

func headerOf(b *wire.Block) []byte {
	body := proof.Sum(proof.KindBlock, wire.Encode(&wire.Block{
		Reports: b.Reports, Requests: b.Requests, Eager: b.Eager, Reinstated: b.Reinstated, OldDecision: b.OldDecision,
	}))
	return wire.Encode(&wire.BlockHeader{
		Height: b.Height, Term: b.Term, ClusterVersion: b.ClusterVersion, Ahead: b.Ahead,
		Era: b.Era, Parent: b.Parent, NextRoster: b.NextRoster, Body: body[:],
	})
}
