package intake

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/control"
)

const (
	// maxAhead bounds the bytes in memory of bundles that are ordered and not yet
	// executed. The first block may pass it, since it cannot be split.
	maxAhead = 256 << 20
	// maxWaiting is the number of waiting blocks past which a checkpoint is quicker.
	maxWaiting = 8192
	// maxFetches bounds the bundles being read or pulled at once.
	maxFetches = maxPulls
	// relayGrace is how long a connected relay has to bring an ordered bundle. The two
	// slowest brokers often have it in transit, and a pull would add to their load.
	relayGrace = 10 * time.Millisecond
	stuckAfter = 2 * time.Second
)

// waitingBlock is a decided block whose bundles are being gathered.
type waitingBlock struct {
	block   *control.Block
	bundles []*batch.Bundle
	missing int
}

// want is one bundle that a waiting block lacks.
type want struct {
	ref     batch.Ref
	block   *waitingBlock
	index   int
	onDisk  bool
	after   time.Time // of no use to fetch sooner
	started bool
}

// backlog hands decided blocks on in order, each once all its bundles are in memory.
type backlog struct {
	cfg      *Config
	puller   *puller
	blocks   []*waitingBlock
	wanted   map[batch.Ref]*want
	queue    []*want // not yet started, oldest first
	fetching int
	ahead    int
	armed    bool      // a timer will call fetch
	progress time.Time // when a wanted bundle last came, or none was wanted
}

func newBacklog(cfg *Config, p *puller) *backlog {
	return &backlog{cfg: cfg, puller: p, wanted: map[batch.Ref]*want{}, progress: cfg.Loop.Now()}
}

// add queues a block. have holds what the broker has of its bundles, and expected
// says whether a relay may still bring one.
func (bl *backlog) add(d *control.Decided, have []*held, expected func(batch.Ref) bool) {
	wb := &waitingBlock{block: d.Block, bundles: make([]*batch.Bundle, len(have))}
	for i, h := range have {
		if h != nil && h.bundle != nil && (!h.synced || bl.ahead < maxAhead) {
			wb.bundles[i] = h.bundle
			bl.ahead += h.size()
			continue
		}
		w := &want{ref: d.Bundles[i], block: wb, index: i, onDisk: h != nil}
		if h == nil && expected(w.ref) {
			w.after = bl.cfg.Loop.Now().Add(relayGrace)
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
	return w != nil && !w.onDisk && (w.started || bl.ahead < maxAhead)
}

func (bl *backlog) fill(b *batch.Bundle) {
	w := bl.wanted[b.Ref]
	bl.forget(w)
	w.block.bundles[w.index] = b
	w.block.missing--
	bl.ahead += len(b.Bytes)
	bl.progress = bl.cfg.Loop.Now()
	bl.advance()
}

func (bl *backlog) forget(w *want) {
	delete(bl.wanted, w.ref)
	if w.started {
		bl.fetching--
		bl.puller.cancel(w.ref)
	}
}

func (bl *backlog) executed(bundles []*batch.Bundle) {
	bl.release(bundles)
	bl.fetch()
}

func (bl *backlog) release(bundles []*batch.Bundle) {
	for _, b := range bundles {
		if b != nil {
			bl.ahead -= len(b.Bytes)
		}
	}
}

func (bl *backlog) advance() {
	for len(bl.blocks) > 0 && bl.blocks[0].missing == 0 {
		first := bl.pop()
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
		if bl.fetching >= maxFetches || bl.ahead >= maxAhead && w.block != bl.blocks[0] {
			return
		}
		if wait := w.after.Sub(bl.cfg.Loop.Now()); wait > 0 {
			bl.fetchAfter(wait)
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

func (bl *backlog) fetchAfter(wait time.Duration) {
	if !bl.armed {
		bl.armed = true
		bl.cfg.Loop.After(wait, func() {
			bl.armed = false
			bl.fetch()
		})
	}
}

func (bl *backlog) read(w *want) {
	var b *batch.Bundle
	var err error
	bl.cfg.Loop.Go(func() {
		var bytes []byte
		if bytes, err = bl.cfg.Bundles.Read(w.ref); err == nil {
			b, err = batch.ParseBundle(bytes)
		}
	}, func() {
		switch {
		case bl.wanted[w.ref] != w:
		case err == nil && b.Ref == w.ref:
			bl.fill(b)
		default:
			bl.cfg.Log.Warn("a stored bundle is unreadable, so it will be pulled", "stream", w.ref.Stream, "number", w.ref.Number, "error", err)
			bl.cfg.Bundles.Discard(w.ref)
			w.onDisk = false
			bl.puller.need(w.ref)
		}
	})
}

func (bl *backlog) skipTo(height uint64) {
	for len(bl.blocks) > 0 && bl.blocks[0].block.Height <= height {
		bl.release(bl.pop().bundles)
	}
	var covered []*want
	for _, w := range bl.wanted {
		if w.block.block.Height <= height {
			covered = append(covered, w)
		}
	}
	slices.SortFunc(covered, func(a, b *want) int { return a.ref.Compare(b.ref) })
	for _, w := range covered {
		bl.forget(w)
	}
	bl.progress = bl.cfg.Loop.Now()
	bl.advance()
}

func (bl *backlog) tick() {
	now := bl.cfg.Loop.Now()
	if len(bl.blocks) == 0 {
		bl.progress = now
	} else if now.Sub(bl.progress) > stuckAfter || len(bl.blocks) > maxWaiting {
		bl.progress = now
		bl.cfg.Stuck(bl.blocks[0].block.Height)
	}
}
