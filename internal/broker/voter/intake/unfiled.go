package intake

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// maxRefills bounds the pulls of executed bundles, so that execution's own find room.
const maxRefills = maxPulls / 4

// unfiled remembers the store of each ordered bundle until a chapter names it, and
// pulls again those that no store has. Repair knows of no gap before then.
type unfiled struct {
	puller  *puller
	writer  *writer
	bundles []*whereabouts // in order
	byRef   map[batch.Ref]*whereabouts
	keptTo  uint64 // the last block of which a store has synced a bundle
}

type whereabouts struct {
	ref    batch.Ref
	height uint64
	at     payloads.ID
	synced bool
	missed bool // it has been counted as missing, and stays so until it is kept
}

func newUnfiled(p *puller, w *writer) *unfiled {
	return &unfiled{puller: p, writer: w, byRef: map[batch.Ref]*whereabouts{}}
}

// add takes an ordered bundle, and what the voter has of it, which may be nil.
func (u *unfiled) add(height uint64, ref batch.Ref, h *held) {
	w := &whereabouts{ref: ref, height: height}
	if h != nil {
		w.at, w.synced = h.at, h.synced
	}
	if w.synced {
		u.keptTo = height
	}
	u.bundles, u.byRef[ref] = append(u.bundles, w), w
}

func (u *unfiled) found(at payloads.ID, ref batch.Ref) {
	if w := u.byRef[ref]; w != nil && !u.kept(w) {
		w.at, w.synced, u.keptTo = at, true, max(u.keptTo, w.height)
	}
}

func (u *unfiled) lose(at payloads.ID) {
	for _, w := range u.bundles {
		w.synced = w.synced && w.at != at
	}
}

func (u *unfiled) kept(w *whereabouts) bool { return w.synced && !u.draining(w) }

// draining reports whether a bundle is at an unlisted store, or being written there. The voter's own folder always stays.
func (u *unfiled) draining(w *whereabouts) bool {
	s := u.writer.stores.get(w.at)
	return w.at != payloads.Own && s != nil && !s.takes()
}

// lacks reports whether an ordered bundle is at no store that stays, and on its way to none.
func (u *unfiled) lacks(ref batch.Ref) bool { return u.writer.stores.any() && u.lacking(u.byRef[ref]) }

func (u *unfiled) lacking(w *whereabouts) bool {
	return w != nil && !u.kept(w) && u.writer.pending(w.ref) == nil
}

// filed leaves the blocks up to a height to repair.
func (u *unfiled) filed(height uint64) {
	n := 0
	for ; n < len(u.bundles) && u.bundles[n].height <= height; n++ {
		delete(u.byRef, u.bundles[n].ref)
		u.puller.cancel(u.bundles[n].ref)
	}
	u.bundles = slices.Delete(u.bundles, 0, n)
}

// dropAbove forgets the blocks that a recovery has given up.
func (u *unfiled) dropAbove(height uint64) {
	u.bundles = slices.DeleteFunc(u.bundles, func(w *whereabouts) bool {
		if w.height > height {
			delete(u.byRef, w.ref)
		}
		return w.height > height
	})
	u.keptTo = min(u.keptTo, height)
}

// refill pulls what the blocks up to a height lack, if there is room, and returns how many lack any.
func (u *unfiled) refill(height uint64) (blocks uint64) {
	if !u.writer.stores.any() {
		return 0
	}
	var last uint64
	var unasked []batch.Ref
	most := maxRefills
	if !u.writer.stores.anyAccepts() {
		most = 1 // is enough to learn that a store has room again
	}
	allStay := !slices.ContainsFunc(u.writer.stores.connected[1:], func(s *store) bool { return !s.takes() })
	for _, w := range u.bundles {
		if allStay && w.synced { // as nearly all are
			w.missed = false
			continue
		}
		// Execution fetches for the later blocks what no store has.
		w.missed = w.height <= height && (u.lacking(w) || w.missed && !u.kept(w))
		if !u.draining(w) && !w.missed {
			continue
		}
		if w.height != last {
			blocks, last = blocks+1, w.height
		}
		if u.lacking(w) && u.puller.pulls[w.ref] == nil {
			unasked = append(unasked, w.ref)
		} else if u.puller.pulls[w.ref] != nil || u.writer.pending(w.ref) != nil {
			most--
		}
	}
	if most > 0 && u.writer.stores.haveRoom() {
		// The newest go first, since consumers that keep up are waiting for those.
		for _, ref := range slices.Backward(unasked[max(len(unasked)-most, 0):]) {
			u.puller.need(ref)
		}
	}
	return blocks
}
