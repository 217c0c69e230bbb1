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
	"github.com/tallyway/tallylog/internal/format/identity"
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
		block := h.decidedBlock(ordering, records[height])
		if block == nil {
			h.doubtAbove(ordering, records, highest)
			return
		}
		decided := ordering.Apply(block)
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
		for _, run := range outcome.Runs() {
			if h.Cluster.Topic(run.Lane.Topic).GetName() == topic {
				h.tail[run.Lane] = append(h.tail[run.Lane], run)
			}
		}
		delete(records, height)
	}
}

// doubtAbove says what is left above the last block that was proved.
func (h *History) doubtAbove(ordering *control.State, records map[uint64][]stored, highest uint64) {
	if highest > h.Height {
		h.doubt("no folder proves block %d, so any events of blocks %d to %d are left out", h.Height+1, h.Height+1, highest)
		return
	}
	for locked := lockedBlock(ordering, records[h.Height+1]); locked != nil; locked = lockedBlock(ordering, records[locked.Height+1]) {
		if slices.ContainsFunc(ordering.Apply(locked).Bundles, h.mayHaveEvents) {
			h.doubt("block %d may have been decided, and no folder proves it, so its events are left out", locked.Height)
		}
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
	highest = h.course.End().Last
	for _, f := range h.folders {
		for record, err := range h.certified(f, h.Height+1) {
			if err != nil {
				h.doubt("the vote log of %s cannot be read to its end: %v", h.nameOf(f), err)
				break
			}
			claim, err := agree.Peek(record)
			if err != nil || !h.course.Keeps(claim) || claim.Era == 0 && agree.Supersedes(h.floor, claim.Term) {
				continue
			}
			records[claim.Height] = append(records[claim.Height], stored{claim, record})
			if claim.Kind == agree.Accept {
				highest = max(highest, claim.Height)
			}
		}
	}
	return records, highest
}

// certified yields the records outside a folder's vote log, and then those in it from a height on.
func (h *History) certified(f *datadir.View, from uint64) iter.Seq2[*wire.Agreement, error] {
	return func(yield func(*wire.Agreement, error) bool) {
		for _, record := range outsideLog(f) {
			if claim, err := agree.Peek(record); err == nil && claim.Height >= from && !yield(record, nil) {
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

// decidedBlock returns the next block of the course, if some record proves it. The latest term wins,
// since a folder of the first era may still hold blocks that an earlier release's recovery gave up.
func (h *History) decidedBlock(ordering *control.State, records []stored) *control.Block {
	slices.SortStableFunc(records, func(a, b stored) int { return cmp.Compare(b.Term, a.Term) })
	for _, r := range records {
		block, err := ordering.OpenDecision(h.course, r.record)
		if err == nil && !h.disputed(identity.Position{Era: ordering.Cluster().Era(), Height: block.Height}, h.floor) {
			return block
		}
	}
	return nil
}

// lockedBlock returns a next block that has a quorum's WRITEs, or nil.
func lockedBlock(ordering *control.State, records []stored) *control.Block {
	slices.SortStableFunc(records, func(a, b stored) int { return cmp.Compare(b.Term, a.Term) })
	for _, r := range records {
		m, err := agree.Open(ordering.Cluster(), &wire.Agreement{Certificate: r.record.GetCertificate()}, nil)
		if r.Kind != agree.Write || err != nil || m.Certificate.Claim != r.Claim {
			continue
		}
		if block, err := ordering.OpenNext(r.record.GetBlock()); err == nil && block.Hash == r.Block {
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
