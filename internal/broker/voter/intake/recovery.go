package intake

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// seekFor is how long a bundle that no decided block orders is pulled for, after the last survey that named it.
const seekFor = 10 * time.Second

// seeker gets the bundles of blocks that a recovery may carry, and knows how long nothing has been found.
type seeker struct {
	sought   map[batch.Ref]*held // nil for one that is not here yet
	surveyed time.Time
	gained   time.Time // when one was first sought or was found, or a store could last not be asked
}

// Survey is that of order.Bundles.
func (in *Intake) Survey(l loop.Loop, others []batch.Ref, done func(gathered uint64, hasOthers, settled bool, missing *batch.Ref)) {
	in.cfg.Loop.Post(func() {
		in.seeker.surveyed = in.cfg.Loop.Now()
		absent := slices.DeleteFunc(slices.Clone(others), in.seek)
		hasOthers := len(absent) == 0
		var missing *batch.Ref
		if absent = append(in.backlog.firstWants(), absent...); len(absent) > 0 {
			missing = &absent[0]
		}
		gathered, settled := in.gathered()
		l.Post(func() { done(gathered, hasOthers, settled, missing) })
	})
}

// Lacks is that of order.Bundles.
func (in *Intake) Lacks(l loop.Loop, height uint64, ref batch.Ref, done func(bool)) {
	mayHave := func() bool {
		gathered, _ := in.gathered()
		return gathered >= height || in.writer.pending(ref) != nil || slices.ContainsFunc(in.cfg.Stores.Conditions(), isUnreachable)
	}
	in.cfg.Loop.Post(func() {
		if mayHave() {
			l.Post(func() { done(false) })
			return
		}
		in.cfg.Stores.Manifest(in.cfg.Loop, payloads.Name{Ref: ref}, func(_ payloads.ID, b *batch.Bundle) {
			lacks := b == nil && !mayHave()
			l.Post(func() { done(lacks) })
		})
	})
}

func isUnreachable(c *wire.StoreCondition) bool { return c.State == wire.StoreCondition_UNREACHABLE }

// gathered returns the last block up to which every bundle is here, and whether the search has long gained nothing.
func (in *Intake) gathered() (height uint64, settled bool) {
	height, now := in.decided, in.cfg.Loop.Now()
	settled = now.Sub(in.seeker.gained) > stuckAfter
	if first := in.backlog.firstLacking(); first != nil {
		height, settled = first.block.Height-1, settled && min(now.Sub(first.decided), now.Sub(in.backlog.gained)) > stuckAfter
	}
	return height, settled
}

// seek reports whether a bundle is synced here, and otherwise looks for it.
func (in *Intake) seek(ref batch.Ref) bool {
	k := &in.seeker
	h, known := k.sought[ref]
	if s := in.streams.open[ref.Stream]; s != nil {
		if i := slices.IndexFunc(s.slots[ref.Number], func(h *held) bool { return h.ref == ref }); i >= 0 {
			h = s.slots[ref.Number][i]
		}
	}
	if !known {
		k.gained = in.cfg.Loop.Now()
	}
	if h != nil && (h.synced && !h.lost && in.stores.get(h.at) != nil || in.writer.pending(ref) != nil) {
		k.sought[ref] = h
		return h.synced
	}
	if k.sought[ref] = nil; in.puller.pulls[ref] == nil {
		in.puller.need(ref)
	}
	in.cfg.Stores.Manifest(in.cfg.Loop, payloads.Name{Ref: ref}, func(at payloads.ID, b *batch.Bundle) {
		if b != nil && k.lacks(ref) {
			k.found(&held{ref: ref, at: at, synced: true}, in.cfg.Loop.Now())
		}
	})
	return false
}

func (k *seeker) lacks(ref batch.Ref) bool {
	h, sought := k.sought[ref]
	return sought && h == nil
}

func (k *seeker) found(h *held, now time.Time) { k.sought[h.ref], k.gained = h, now }

func (in *Intake) tendSeeker() {
	k, now := &in.seeker, in.cfg.Loop.Now()
	if slices.ContainsFunc(in.custody.Load().stores, isUnreachable) {
		k.gained = now
	}
	var stuck uint64
	var awaited *batch.Ref
	if height, settled := in.gathered(); settled && height < in.decided {
		stuck = height + 1
		if wants := in.backlog.firstWants(); len(wants) > 0 {
			awaited = &wants[0]
		}
	}
	in.stuckAt.Store(stuck)
	in.stuckOn.Store(awaited)
	if now.Sub(k.surveyed) > seekFor {
		for _, ref := range slices.SortedFunc(maps.Keys(k.sought), batch.Ref.Compare) {
			if delete(k.sought, ref); in.backlog.wanted[ref] == nil {
				in.puller.cancel(ref)
			}
		}
	}
}

// StuckAt returns a decided block with a bundle that has long been sought at every store and peer, or 0.
func (in *Intake) StuckAt() uint64 { return in.stuckAt.Load() }

// Awaited returns the first such bundle, or nil.
func (in *Intake) Awaited() *batch.Ref { return in.stuckOn.Load() }

// Supply takes a whole, verified bundle that Awaited has named.
func (in *Intake) Supply(b *batch.Bundle) {
	in.cfg.Loop.Post(func() {
		if in.backlog.wants(b.Ref) {
			in.arrived(payloads.Own, b)
		}
	})
}

// Limit is that of order.Bundles.
func (in *Intake) Limit(l loop.Loop, height uint64, done func(passed uint64)) {
	in.cfg.Loop.Post(func() {
		passed := in.backlog.ready
		in.backlog.limit = height
		in.backlog.advance()
		l.Post(func() { done(passed) })
	})
}

// Rewind is that of order.Bundles. It frees no bundle, since a carried block may order any of them.
func (in *Intake) Rewind(height uint64, view control.Streams) {
	in.cfg.Loop.Post(func() {
		in.decided = height
		in.backlog.dropAbove(height)
		in.unfiled.dropAbove(height)
		in.streams.jump(control.Streams{})
		in.streams.open, in.streams.rising = map[wire.StreamID]*stream{}, nil
		in.streams.follow(view)
	})
}

// Written is that of order.Bundles.
func (in *Intake) Written(l loop.Loop, done func()) { in.Flush(func() { l.Post(done) }) }
