package intake

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// writer has stores sync bundles, and keeps account of the writes that are not over.
type writer struct {
	cfg       *Config
	stores    *stores
	unwritten map[batch.Ref]*held
	tickets   uint64
	flushes   []*flush
	written   func(*held) // whether or not it was synced
}

// flush waits for the writes with tickets up to last.
type flush struct {
	last uint64
	left int
	done func()
}

func newWriter(cfg *Config, st *stores, written func(*held)) *writer {
	return &writer{cfg: cfg, stores: st, unwritten: map[batch.Ref]*held{}, written: written}
}

// add starts a write, if it can: of a manifest at the store that passed it, and of a whole bundle at any.
func (w *writer) add(h *held) {
	at := w.stores.get(h.at)
	if h.bundle.Whole() {
		at = w.stores.next(nil)
	}
	if at == nil || w.unwritten[h.ref] != nil {
		w.skip(h.at, h.member, h.bundle)
		return
	}
	w.tickets++
	h.at, h.ticket, h.since = at.id, w.tickets, w.cfg.Loop.Now()
	w.unwritten[h.ref] = h
	*at.unwritten.Of(h.member) += h.size()
	ticket := h.ticket
	w.cfg.Stores.Keep(w.cfg.Loop, h.at, h.member, h.bundle, func(err error) {
		*at.unwritten.Of(h.member) -= h.size()
		if errors.Is(err, datadir.ErrFull) {
			w.stores.noteFull(at)
		} else if err == nil {
			at.refused = false
		}
		if w.unwritten[h.ref] == h && h.ticket == ticket {
			w.finish(h, err)
		}
	})
}

// giveUp ends the wait for a write at a store that is being left for its slowness. Should
// that finish after all, the copy is filed or discarded like those that a store comes back with.
func (w *writer) giveUp(h *held) {
	if w.unwritten[h.ref] == h && w.stores.shuns(w.stores.get(h.at)) {
		w.finish(h, payloads.ErrGone)
	}
}

// skip lets a store drop the bundle behind a manifest.
func (w *writer) skip(at payloads.ID, from wire.MemberID, b *batch.Bundle) {
	if !b.Whole() {
		w.cfg.Stores.Skip(at, from, b.Ref)
	}
}

// pending returns a bundle or a manifest whose write is not over yet.
func (w *writer) pending(ref batch.Ref) *batch.Bundle {
	if h := w.unwritten[ref]; h != nil {
		return h.bundle
	}
	return nil
}

// discard frees a bundle that will never be ordered, now or once it is written.
func (w *writer) discard(h *held) {
	h.lost = true
	if h.synced && w.cfg.Free != nil {
		w.cfg.Free(h.ref)
	} else if h.synced {
		w.cfg.Stores.Discard(h.ref)
	}
}

func (w *writer) flush(done func()) {
	if len(w.unwritten) == 0 {
		done()
		return
	}
	w.flushes = append(w.flushes, &flush{last: w.tickets, left: len(w.unwritten), done: done})
}

func (w *writer) finish(h *held, err error) {
	delete(w.unwritten, h.ref)
	if h.synced = err == nil && w.stores.get(h.at) != nil; h.synced {
		now := w.cfg.Loop.Now()
		w.cfg.Loop.Measures().Observe(measure.Sync, measure.Cohort{Since: h.since, Events: h.bundle.EventCount()}, now)
		measure.BundleSynced.OfBundle(h.ref.Stream, h.ref.Number, 0).At(now)
		h.since = now
	}
	if h.lost {
		w.discard(h)
	}
	for _, f := range w.flushes {
		if h.ticket <= f.last {
			f.left--
		}
	}
	w.written(h)
	for len(w.flushes) > 0 && w.flushes[0].left == 0 {
		done := w.flushes[0].done
		w.flushes = slices.Delete(w.flushes, 0, 1)
		done()
	}
}
