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
	d := k.ahead
	if k.ahead = nil; d == nil || d.gap.Hash != gap.Hash || d.over && d.summary == nil {
		d = k.fetchSummary(gap)
	}
	d.then = func() {
		if d.summary == nil {
			done(nil, errNotSupplied)
			return
		}
		// Each summary proves the one before, so a chapter would otherwise take two round trips.
		if before := d.summary.After; k.cfg.Store.LacksChapter(before) {
			k.ahead = k.fetchSummary(datadir.Gap{Height: before, Hash: d.summary.Previous})
		}
		k.cfg.Log.Info("fetching a missing or damaged chapter from peers", "height", gap.Height, "bytes", d.summary.BodySize)
		k.fillPieces(d.summary, gap.Ahead, func(err error) { done(d.summary, err) })
	}
	if d.over {
		k.cfg.Loop.Post(d.then)
	}
}

func (k *keeper) fetchSummary(gap datadir.Gap) *summaryDownload {
	d := &summaryDownload{gap: gap, then: func() {}}
	over := func() {
		d.over = true
		d.then()
	}
	k.fetch(d, func(ok bool) {
		if ok {
			over()
			return
		}
		k.gatherSummaries(0, gap.Height, func(g *gathering) {
			spliceSummary(g.bodies(), func(summary []byte) bool { return d.take(answer{body: summary}) == complete })
		}, over)
	})
	return d
}

func (k *keeper) fillPieces(summary *chapter.Summary, ahead bool, done func(error)) {
	body, put := make([]byte, summary.BodySize), k.cfg.Store.PutChapter
	if ahead {
		put = k.cfg.Store.PutChapterAhead
	}
	asked, whole := 0, true
	k.streamFirst(summary.Height, func() bool { return whole && asked < summary.Pieces() }, func(ended func()) (bytes int) {
		d := pieceDownload{summary, body, asked}
		asked++
		k.fetch(d, func(ok bool) {
			if ok {
				ended()
				return
			}
			k.splicePiece(summary, d.index, func(piece []byte) {
				copy(body[summary.Piece(d.index).Offset:], piece)
				whole = whole && piece != nil
				ended()
			})
		})
		return int(summary.Piece(d.index).Length)
	}, func() {
		if whole {
			k.fetched += summary.BodySize
			k.onDisk(func() error { return put(summary, body) }, done)
		} else {
			k.cfg.Store.NoteSummary(summary)
			done(errNotSupplied)
		}
	})
}

type summaryDownload struct {
	gap     datadir.Gap
	summary *chapter.Summary
	over    bool
	then    func()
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
	d.summary = summary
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
