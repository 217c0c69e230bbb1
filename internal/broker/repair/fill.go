package repair

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// A step fetches a few pieces side by side, and then waits so as to keep to fillRate.
	stepPieces = 4
	fillRate   = 96 << 20 // bytes a second
	// delayedRate is for while new events are late. On a full link, the refill would
	// otherwise put the broker behind again, and so make the next gap.
	delayedRate = 8 << 20
	// A step also waits for new blocks to get their bundles, but for no longer than this, so that gaps always close.
	maxYield = 5 * time.Second
)

var errNotSupplied = errors.New("no peer supplied it")

// paced returns a function that calls next once so many bytes are paid for, from now.
func (k *keeper) paced(bytes int64, next func()) func() {
	rate := time.Duration(fillRate)
	if k.cfg.Delayed() {
		rate = delayedRate
	}
	due := k.cfg.Loop.Now().Add(time.Duration(bytes) * time.Second / rate)
	return func() {
		k.cfg.Loop.After(max(due.Sub(k.cfg.Loop.Now()), 0), func() { k.yield(due.Add(maxYield), next) })
	}
}

// yield calls next once new blocks have their bundles, or at a deadline.
func (k *keeper) yield(deadline time.Time, next func()) {
	if k.cfg.Trailing != nil && k.cfg.Trailing() && k.cfg.Loop.Now().Before(deadline) {
		k.cfg.Loop.After(keepPeriod, func() { k.yield(deadline, next) })
	} else {
		next()
	}
}

// fillChapter passes on the summary once the chapter is stored.
func (k *keeper) fillChapter(gap datadir.Gap, done func(*chapter.Summary, error)) {
	d := &summaryDownload{gap: gap}
	fetch(k.cfg.Loop, d, k.peers, func(ok bool) {
		if ok {
			k.cfg.Log.Info("fetching a missing or damaged chapter from peers", "height", gap.Height, "bytes", d.summary.BodySize)
			k.fillPieces(d, 0, func(err error) { done(d.summary, err) })
		} else {
			done(nil, errNotSupplied)
		}
	})
}

func (k *keeper) fillPieces(d *summaryDownload, first int, done func(error)) {
	summary, body, put := d.summary, d.body, k.cfg.Store.PutChapter
	if d.gap.Ahead {
		put = k.cfg.Store.PutChapterAhead
	}
	var step []pieceDownload
	for i := first; i < min(first+stepPieces, summary.Pieces()); i++ {
		step = append(step, pieceDownload{summary, body, i})
	}
	if len(step) == 0 {
		k.onDisk(func() error { return put(summary, body) }, done)
		return
	}
	bytes := min(summary.BodySize-summary.Piece(first).Offset, stepPieces*pieceSize)
	goOn := k.paced(bytes, func() { k.fillPieces(d, first+len(step), done) })
	fetchAll(k.cfg.Loop, step, k.peers, func(ok bool) {
		if ok {
			goOn()
		} else {
			done(errNotSupplied)
		}
	})
}

type summaryDownload struct {
	gap     datadir.Gap
	summary *chapter.Summary
	body    []byte // room for it
}

func (d *summaryDownload) next() *wire.RepairAsk {
	return &wire.RepairAsk{Kind: wire.RepairAsk_SUMMARY, Height: d.gap.Height}
}

func (d *summaryDownload) take(a answer) verdict {
	if chapter.Hash(a.body) != d.gap.Hash {
		return tryAnother
	}
	summary, err := chapter.ParseSummary(a.body)
	if err != nil {
		return tryAnother
	}
	d.summary, d.body = summary, make([]byte, summary.BodySize)
	return complete
}

type pieceDownload struct {
	summary *chapter.Summary
	body    []byte
	index   int
}

func (d pieceDownload) next() *wire.RepairAsk {
	return &wire.RepairAsk{Kind: wire.RepairAsk_PIECE, Height: d.summary.Height, Piece: uint32(d.index)}
}

func (d pieceDownload) take(a answer) verdict {
	if !d.summary.Holds(d.index, a.body) {
		return tryAnother
	}
	copy(d.body[d.summary.Piece(d.index).Offset:], a.body)
	return complete
}
