package repair

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

var errNotSupplied = errors.New("no peer supplied it")

// fillChapter passes on the summary once the chapter is stored.
func (k *keeper) fillChapter(gap datadir.Gap, done func(*chapter.Summary, error)) {
	d := &summaryDownload{gap: gap}
	k.fetch(d, func(ok bool) {
		if ok {
			k.cfg.Log.Info("fetching a missing or damaged chapter from peers", "height", gap.Height, "bytes", d.summary.BodySize)
			k.fillPieces(d, func(err error) { done(d.summary, err) })
		} else {
			done(nil, errNotSupplied)
		}
	})
}

func (k *keeper) fillPieces(d *summaryDownload, done func(error)) {
	summary, body, put := d.summary, d.body, k.cfg.Store.PutChapter
	if d.gap.Ahead {
		put = k.cfg.Store.PutChapterAhead
	}
	asked, whole := 0, true
	k.stream(func() bool { return whole && asked < summary.Pieces() }, func(ended func()) {
		asked++
		k.fetch(pieceDownload{summary, body, asked - 1}, func(ok bool) {
			whole = whole && ok
			ended()
		})
	}, func() {
		if whole {
			k.fetched += summary.BodySize
			k.onDisk(func() error { return put(summary, body) }, done)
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

// fetch asks the peers, and then the backup.
func (k *keeper) fetch(d download, done func(ok bool)) {
	fetch(k.cfg.Loop, d, k.peers, func(ok bool) {
		if ok {
			done(true)
		} else {
			k.fromBackup(d, done)
		}
	})
}

// fromBackup treats the backup in the broker's archive as one more peer, which has no seat and so no say.
func (k *keeper) fromBackup(d download, done func(ok bool)) {
	if k.cfg.Archive == nil || !k.cfg.Archive.Exists() {
		done(false)
		return
	}
	v := askAgain
	k.cfg.Loop.Go(func() {
		k.cfg.Archive.Backup(func(backup *datadir.Dir) {
			for v == askAgain {
				ask, r := d.next(), &reply{}
				r.addIndex(backup, ask)
				if bundles, ok := d.(*bundlesDownload); ok {
					for _, name := range bundles.wanted { // by name, since a backup's last blocks are in no chapter
						r.head.Sizes = append(r.head.Sizes, uint32(r.add(backup.Bundles.PeekBundle(name), nil)))
					}
				}
				v = d.take(answer{head: &r.head, body: slices.Concat(r.body...), from: identity.MaxSeats})
			}
		})
	}, func() { done(v == complete) })
}
