package salvage

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// stored is a decision or a lock that has yet to be checked.
type stored struct {
	agree.Claim
	record *wire.Agreement
}

// replay executes the decided blocks above the checkpoint, for as long as some folder has the next one and its bundles.
func (h *History) replay(machine *state.Machine, ordering *control.State, topic string) {
	records, highest := h.storedBlocks()
	for {
		for _, s := range h.stores {
			s.Store.VoterAt(h.Height) // it may have filed the next block in a chapter that no broker's folder has
		}
		height := h.Height + 1
		block := provenBlock(ordering, records[height], agree.Accept)
		if block == nil {
			h.doubtAbove(ordering, records[height], highest)
			return
		}
		decided := ordering.Apply(block)
		if h.disowns(ordering) {
			h.doubtDisowned()
			return
		}
		bundles := make([]*batch.Bundle, len(decided.Bundles))
		for i, ref := range decided.Bundles {
			if bundles[i] = h.bundle(ref); bundles[i] == nil {
				h.doubt("no folder has bundle %d of stream %d, so any events of blocks %d to %d are left out", ref.Number, ref.Stream, height, highest)
				h.doubtStores()
				return
			}
		}
		outcome := machine.Execute(block, bundles)
		h.Cluster, h.Height = outcome.Cluster, height
		for _, run := range outcome.Runs {
			if h.Cluster.Topic(run.Lane.Topic).GetName() == topic {
				h.tail[run.Lane] = append(h.tail[run.Lane], run)
			}
		}
		delete(records, height)
	}
}

// doubtAbove says what is left above the last block that was proved.
func (h *History) doubtAbove(ordering *control.State, next []stored, highest uint64) {
	if highest > h.Height {
		h.doubt("no folder proves block %d, so any events of blocks %d to %d are left out", h.Height+1, h.Height+1, highest)
	} else if locked := provenBlock(ordering, next, agree.Write); locked != nil && slices.ContainsFunc(ordering.Apply(locked).Bundles, h.mayHaveEvents) {
		h.doubt("block %d may have been decided, and no folder proves it, so its events are left out", h.Height+1)
	}
}

// mayHaveEvents is false for the empty bundles that keep an idle stream open.
func (h *History) mayHaveEvents(ref batch.Ref) bool {
	b := h.bundle(ref)
	return b == nil || len(b.Batches) > 0
}

// storedBlocks returns the records above the checkpoint by height, and the highest that claims to be a decision.
func (h *History) storedBlocks() (records map[uint64][]stored, highest uint64) {
	records = map[uint64][]stored{}
	for _, c := range h.cuts {
		if c.doubt == "" && !agree.Supersedes(h.latest, c.term) {
			highest = max(highest, c.height)
		}
	}
	for _, f := range h.folders {
		for record, err := range h.certified(f, h.Height+1) {
			if err != nil {
				h.doubt("the vote log of %s cannot be read to its end: %v", h.nameOf(f), err)
				break
			}
			claim, err := agree.Peek(record)
			if err != nil {
				continue
			}
			if !h.keeps(claim) {
				if claim.Kind == agree.Accept {
					h.doubtCut(f, h.ruling(claim.Height, claim.Term))
				}
				continue
			}
			if h.guides(f, claim.Term) {
				records[claim.Height] = append(records[claim.Height], stored{claim, record})
			}
			if claim.Kind == agree.Accept {
				highest = max(highest, claim.Height)
			}
		}
	}
	return records, highest
}

// certified yields the records outside a folder's vote log, and then those in it from a height on.
// Those outside may be left from before a recovery that the folder has been through.
func (h *History) certified(f *datadir.View, from uint64) iter.Seq2[*wire.Agreement, error] {
	return func(yield func(*wire.Agreement, error) bool) {
		for _, record := range outsideLog(f) {
			if claim, err := agree.Peek(record); err == nil && claim.Height >= from && h.keeps(claim) && !yield(record, nil) {
				return
			}
		}
		order.Certified(f.Votes, from)(yield)
	}
}

// outsideLog returns the blocks that prove a folder's checkpoints, and those that it has set aside, as far as they can be read.
func outsideLog(f *datadir.View) []*wire.Agreement {
	aside, _ := f.Votes.Aside()
	records := order.Unpack(aside)
	if f.Manifest != nil {
		records = append(records, f.Manifest.Decisions...)
	}
	for _, height := range f.Checkpoints() {
		proof, _ := f.Proof(height)
		records = append(records, order.Unpack(proof)...)
	}
	return records
}

// provenBlock returns the next block if a quorum cast that kind of vote for it. The latest term
// wins, since a folder may still hold blocks that a recovery gave up.
func provenBlock(ordering *control.State, records []stored, kind wire.Vote_Kind) *control.Block {
	slices.SortStableFunc(records, func(a, b stored) int { return cmp.Compare(b.Term, a.Term) })
	for _, r := range records {
		if r.Kind != kind {
			continue
		}
		m, err := agree.Open(ordering.Cluster(), &wire.Agreement{Certificate: r.record.GetCertificate()}, nil)
		if err != nil || m.Certificate.Claim != r.Claim {
			continue
		}
		block, err := control.OpenBlock(ordering.Cluster(), r.record.GetBlock(), nil)
		if err == nil && block.Hash == r.Block && ordering.Check(block) == nil {
			return block
		}
	}
	return nil
}

func (h *History) bundle(ref batch.Ref) *batch.Bundle {
	for _, f := range h.folders {
		if encoded, err := f.Bundles.Read(ref); err == nil {
			if b, err := batch.ParseBundle(encoded); err == nil && b.Ref == ref {
				return b
			}
		}
	}
	return nil
}
