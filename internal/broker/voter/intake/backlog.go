package intake

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/credit"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// maxAhead bounds the bytes in memory of bundles that are ordered and not yet
	// executed. The first block may pass it, since it cannot be split.
	maxAhead = 256 << 20
	// maxKept is the part of that for bundles that were not fetched. If the newest blocks could take it all,
	// the oldest would be fetched one block at a time, which is far slower than blocks come.
	maxKept = maxAhead * 3 / 4
	// maxWaiting is the number of waiting blocks past which a checkpoint is quicker.
	maxWaiting = 8192
	// maxFetches bounds the bundles being read or pulled at once.
	maxFetches = maxPulls
	stuckAfter = 2 * time.Second
)

// waitingBlock is a decided block whose bundles are being gathered.
type waitingBlock struct {
	block   *control.Block
	bundles []*batch.Bundle
	missing int
	decided time.Time
}

// want is one bundle that a waiting block lacks.
type want struct {
	ref     batch.Ref
	block   *waitingBlock
	index   int
	onDisk  bool
	at      payloads.ID // whose disk
	relay   *relayConn  // that may be bringing it
	since   time.Time
	started bool
}

// backlog hands decided blocks on in order, each once all its bundles are in memory.
type backlog struct {
	cfg      *Config
	puller   *puller
	writer   *writer
	blocks   []*waitingBlock
	wanted   map[batch.Ref]*want
	queue    []*want     // not yet started, oldest first
	handed   []time.Time // when each block was decided that execution has yet to give back
	late     *lateness
	bringing func(batch.Ref) *relayConn // returns the relay, if any, that may still bring a bundle
	ready    uint64                     // the height of the last block handed on
	limit    uint64                     // no later one may be
	fetching int
	ahead    int
	alarm    *loop.Alarm // calls fetch
	filled   time.Time   // when a wanted bundle last came
	gained   time.Time   // when one came for the first block that lacks any
	progress time.Time   // when a wanted bundle last came, or none was wanted
}

func newBacklog(cfg *Config, p *puller, w *writer, bringing func(batch.Ref) *relayConn) *backlog {
	bl := &backlog{cfg: cfg, puller: p, writer: w, late: newLateness(cfg, p.patience), bringing: bringing, wanted: map[batch.Ref]*want{}, progress: cfg.Loop.Now(), limit: math.MaxUint64}
	bl.alarm = loop.NewAlarm(cfg.Loop, bl.fetch)
	return bl
}

// add queues a block. have holds what the broker has of its bundles.
func (bl *backlog) add(d *control.Decided, have []*held) {
	wb := &waitingBlock{block: d.Block, bundles: make([]*batch.Bundle, len(have)), decided: bl.cfg.Loop.Now()}
	for i, h := range have {
		if h != nil && h.bundle != nil && (bl.ahead < maxKept || !h.synced && bl.writer.pending(h.ref) == nil) {
			wb.bundles[i] = h.bundle
			bl.ahead += h.bundle.Memory()
			continue
		}
		w := &want{ref: d.Bundles[i], block: wb, index: i, since: wb.decided}
		if h != nil {
			w.onDisk, w.at = true, h.at
		} else if relay := bl.bringing(w.ref); relay != nil {
			bl.late.expect(w, relay)
		}
		wb.missing++
		bl.wanted[w.ref] = w
		bl.queue = append(bl.queue, w)
	}
	bl.blocks = append(bl.blocks, wb)
	bl.advance()
}

// wants reports whether a waiting block lacks a bundle that is not on disk either.
func (bl *backlog) wants(ref batch.Ref) bool {
	w := bl.wanted[ref]
	return w != nil && !w.onDisk
}

// arrived takes a wanted bundle that is being written. If too much is in memory
// already, it is read back when its turn comes.
func (bl *backlog) arrived(h *held) {
	if w := bl.wanted[h.ref]; w.started || bl.ahead < maxKept {
		bl.fill(h.bundle)
	} else {
		bl.found(h.at, h.ref)
	}
}

// found notes a store that has a bundle, in case it is wanted.
func (bl *backlog) found(at payloads.ID, ref batch.Ref) {
	w := bl.wanted[ref]
	if w == nil {
		return
	}
	w.onDisk, w.at = true, at
	bl.late.stopExpecting(w)
	if w.started {
		bl.puller.cancel(ref)
		bl.read(w)
	} else {
		bl.alarm.Within(0)
	}
}

func (bl *backlog) fill(b *batch.Bundle) {
	w := bl.wanted[b.Ref]
	if w.block == bl.firstLacking() {
		bl.gained = bl.cfg.Loop.Now()
	}
	bl.forget(w)
	w.block.bundles[w.index] = b
	w.block.missing--
	bl.ahead += b.Memory()
	bl.progress = bl.cfg.Loop.Now()
	bl.filled = bl.progress
	bl.advance()
}

func (bl *backlog) forget(w *want) {
	delete(bl.wanted, w.ref)
	bl.late.stopExpecting(w)
	if w.started {
		bl.fetching--
		bl.puller.cancel(w.ref)
	}
}

func (bl *backlog) executed(bundles []*batch.Bundle) {
	bl.handed = bl.handed[1:]
	bl.release(bundles)
	bl.fetch()
}

// lag returns how long ago the oldest block that is not yet executed was decided.
func (bl *backlog) lag() time.Duration {
	switch {
	case len(bl.handed) > 0:
		return bl.cfg.Loop.Now().Sub(bl.handed[0])
	case len(bl.blocks) > 0:
		return bl.cfg.Loop.Now().Sub(bl.blocks[0].decided)
	}
	return 0
}

func (bl *backlog) release(bundles []*batch.Bundle) {
	for _, b := range bundles {
		if b != nil {
			bl.ahead -= b.Memory()
		}
	}
}

func (bl *backlog) advance() {
	for len(bl.blocks) > 0 && bl.blocks[0].missing == 0 && bl.blocks[0].block.Height <= bl.limit {
		first := bl.pop()
		bl.cfg.Loop.Measures().Observe(measure.PayloadWait, measure.Cohort{Since: first.decided, Events: batch.EventCount(first.bundles)}, bl.cfg.Loop.Now())
		measure.BlockComplete.OfBlock(first.block.Height, 0).At(bl.cfg.Loop.Now())
		bl.ready, bl.handed = first.block.Height, append(bl.handed, first.decided)
		bl.cfg.Ready(first.block, first.bundles)
	}
	bl.fetch()
}

func (bl *backlog) pop() *waitingBlock {
	first := bl.blocks[0]
	bl.blocks[0] = nil
	bl.blocks = bl.blocks[1:]
	return first
}

// fetch starts reads and pulls, oldest first, as far as the bounds allow.
func (bl *backlog) fetch() {
	for ; len(bl.queue) > 0; bl.queue[0], bl.queue = nil, bl.queue[1:] {
		w := bl.queue[0]
		if bl.wanted[w.ref] != w {
			continue
		}
		if bl.fetching >= maxFetches || !w.onDisk && bl.fetching >= bl.puller.room || bl.ahead >= maxAhead && w.block != bl.blocks[0] {
			return
		}
		if wait := bl.grace(w); wait > 0 {
			bl.alarm.Within(wait)
			return
		}
		w.started = true
		bl.fetching++
		if w.onDisk {
			bl.read(w)
		} else {
			bl.puller.need(w.ref)
		}
	}
}

// grace returns how much longer to wait for a relay to bring a bundle.
func (bl *backlog) grace(w *want) time.Duration {
	if w.relay == nil || !w.relay.mayBring(w.ref) { // the stream may have moved
		relay := bl.bringing(w.ref)
		if bl.late.stopExpecting(w); relay == nil || w.onDisk {
			return 0
		}
		bl.late.expect(w, relay)
	}
	return bl.late.wait(w.relay, w.since, bl.cfg.graces().ordered)
}

// firstUnsought returns the number of a stream's first bundle that is wanted and not yet being pulled, if that is below a limit.
func (bl *backlog) firstUnsought(id wire.StreamID, limit uint64) uint64 {
	for _, w := range bl.queue {
		if w.ref.Stream == id && !w.onDisk && bl.wanted[w.ref] == w {
			return min(w.ref.Number, limit)
		}
	}
	return limit
}

func (bl *backlog) read(w *want) {
	at := w.at
	done := func(_ payloads.ID, b *batch.Bundle) {
		switch {
		case bl.wanted[w.ref] != w:
		case b != nil:
			bl.fill(b)
		case w.at == at: // otherwise a store has come with it since, and is being asked
			// With stores, it may only be out of reach, and the last honest copy.
			if !bl.cfg.split() && at == payloads.Own {
				bl.cfg.Log.Warn("a stored bundle is unreadable, so it will be pulled", "stream", w.ref.Stream, "number", w.ref.Number)
				bl.cfg.Stores.Discard(w.ref)
			}
			w.onDisk = false
			bl.puller.need(w.ref)
		}
	}
	if b := bl.writer.pending(w.ref); b != nil {
		bl.cfg.Loop.Post(func() { done(at, b) })
	} else {
		bl.cfg.Stores.ManifestAt(bl.cfg.Loop, at, payloads.Name{Ref: w.ref}, done)
	}
}

func (bl *backlog) skipTo(height uint64) {
	for len(bl.blocks) > 0 && bl.blocks[0].block.Height <= height {
		bl.release(bl.pop().bundles)
	}
	bl.forgetWants(func(wanting uint64) bool { return wanting <= height })
}

func (bl *backlog) dropAbove(height uint64) {
	bl.blocks = slices.DeleteFunc(bl.blocks, func(wb *waitingBlock) bool {
		if wb.block.Height > height {
			bl.release(wb.bundles)
		}
		return wb.block.Height > height
	})
	bl.forgetWants(func(wanting uint64) bool { return wanting > height })
}

func (bl *backlog) firstLacking() *waitingBlock {
	if i := slices.IndexFunc(bl.blocks, func(wb *waitingBlock) bool { return wb.missing > 0 }); i >= 0 {
		return bl.blocks[i]
	}
	return nil
}

// firstWants returns what firstLacking lacks, in order.
func (bl *backlog) firstWants() (refs []batch.Ref) {
	first := bl.firstLacking()
	for ref, w := range bl.wanted {
		if w.block == first {
			refs = append(refs, ref)
		}
	}
	slices.SortFunc(refs, batch.Ref.Compare)
	return refs
}

// forgetWants follows the dropping of the blocks at some heights.
func (bl *backlog) forgetWants(dropped func(height uint64) bool) {
	var covered []*want
	for _, w := range bl.wanted {
		if dropped(w.block.block.Height) {
			covered = append(covered, w)
		}
	}
	slices.SortFunc(covered, func(a, b *want) int { return a.ref.Compare(b.ref) })
	for _, w := range covered {
		bl.forget(w)
	}
	bl.progress = bl.cfg.Loop.Now()
	bl.gained = bl.progress
	bl.advance()
}

func (bl *backlog) lacking() bool { return len(bl.blocks) > 0 && bl.blocks[0].missing > 0 }

// trailing is false once nothing comes, since only a checkpoint may then help.
func (bl *backlog) trailing() bool {
	now := bl.cfg.Loop.Now()
	return len(bl.blocks) > 0 && now.Sub(bl.blocks[0].decided) > credit.Silence && now.Sub(bl.filled) < stuckAfter
}

func (bl *backlog) tick() {
	now := bl.cfg.Loop.Now()
	if len(bl.blocks) == 0 || bl.blocks[0].block.Height > bl.limit {
		bl.progress = now
	} else if now.Sub(bl.progress) > stuckAfter || len(bl.blocks) > maxWaiting {
		bl.progress = now
		bl.cfg.Stuck(bl.blocks[0].block.Height)
	}
}
