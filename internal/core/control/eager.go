package control

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An eager bundle is one that a block orders beyond those that its reports prove. The WRITEs of its first round prove it instead.

// mayBeEager is false for a block that starts a term, since that is first proposed in a later round, whose WRITEs prove nothing.
func (s *State) mayBeEager(term uint64) bool {
	return term == s.term && s.cluster.Rules() >= identity.FifthRules
}

// eagerIn returns as many of some holdings' bundles as may follow the proven ones in the next block.
func (s *State) eagerIn(holdings []*wire.Holding, proven []batch.Ref) (eager []batch.Ref) {
	for _, h := range inTurn(holdings, s.height) {
		stream, open := s.streams.Get(wire.StreamID(h.GetStream()))
		number := stream.Next + uint64(quorum.Count(proven, func(ref batch.Ref) bool { return ref.Stream == stream.ID }))
		for ; open && h.GetFirst() <= number && number < min(end(h), stream.Next+Window) && len(eager) < agree.MaxEager; number++ {
			eager = append(eager, refAt(h, number))
		}
	}
	slices.SortFunc(eager, batch.Ref.Compare)
	return eager
}

func (s *State) checkEager(b *Block) error {
	if len(b.Eager) > 0 && (!s.mayBeEager(b.Term) || !slices.Equal(s.eagerIn(runsOf(b.Eager), s.bundlesIn(b.Reports)), b.Eager)) {
		return errors.New("block has eager bundles, and starts a term or they are not their streams' next")
	}
	return nil
}

// EagerDate returns the leader's calendar in a block with eager bundles, or 0. No other report need be later than those,
// so it dates the block. A follower must lack them until its own calendar is there, or a liar could date them late.
func (b *Block) EagerDate(c *identity.Cluster) (date int64) {
	if len(b.Eager) == 0 || c.Rules() < identity.SixthRules {
		return 0
	}
	for _, r := range b.Reports {
		if r.Broker() == c.Roster().Leader(b.Term) {
			date = max(date, r.Body.GetClock())
		}
	}
	return date
}

// OrderedBy returns all the bundles of a valid next block.
func (s *State) OrderedBy(b *Block) []batch.Ref {
	refs := append(s.bundlesIn(b.Reports), b.Eager...)
	slices.SortFunc(refs, batch.Ref.Compare)
	return refs
}

func refAt(h *wire.Holding, number uint64) batch.Ref {
	return batch.Ref{Stream: wire.StreamID(h.GetStream()), Number: number, Hash: proof.Hash(h.GetHashes()[(number-h.GetFirst())*proof.Size:])}
}

// Lacking returns the block's eager bundles that are not among some holdings.
func (b *Block) Lacking(holdings []*wire.Holding) (lacks agree.Bits) {
	for i, ref := range b.Eager {
		if !slices.ContainsFunc(holdings, func(h *wire.Holding) bool {
			return h.GetFirst() <= ref.Number && ref.Number < end(h) && refAt(h, ref.Number) == ref
		}) {
			lacks |= 1 << i
		}
	}
	return lacks
}

// runsOf takes sorted bundles with no gap in any stream.
func runsOf(refs []batch.Ref) (runs []*wire.Holding) {
	for i, ref := range refs {
		if i == 0 || ref.Stream != refs[i-1].Stream {
			runs = append(runs, &wire.Holding{Stream: uint64(ref.Stream), First: ref.Number})
		}
		last := runs[len(runs)-1]
		last.Hashes = append(last.Hashes, ref.Hash[:]...)
	}
	return runs
}

func parseEager(b *wire.Block) (refs []batch.Ref, _ error) {
	runs := b.GetEager()
	if err := checkHoldings(runs); err != nil {
		return nil, err
	}
	for i, h := range runs {
		if !hasHeader(b) || len(refs)+count(h) > agree.MaxEager || i > 0 && h.GetStream() == runs[i-1].GetStream() {
			return nil, errors.New("block has too many eager bundles, or two runs of one stream")
		}
		for number := h.GetFirst(); number < end(h); number++ {
			refs = append(refs, refAt(h, number))
		}
	}
	return refs, nil
}
