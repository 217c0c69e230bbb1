package repair

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/broker/datadir/chapter"
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// A step fetches a few pieces side by side, and then waits so as to keep to fillRate.
	stepPieces = 4
	fillRate   = 96 << 20 // bytes a second
	// delayedRate is for while new events are late. On a full link, the refill would
	// otherwise put the broker behind again, and so make the next gap.
	delayedRate = 8 << 20
	// commitSteps is how often progress within a chapter is made durable.
	commitSteps = 32
)

var errNotSupplied = errors.New("no peer supplied it")

// paced returns a function that calls next once so many bytes are paid for, from now.
func (k *keeper) paced(bytes int64, next func()) func() {
	rate := time.Duration(fillRate)
	if k.cfg.Delayed() {
		rate = delayedRate
	}
	due := k.cfg.Loop.Now().Add(time.Duration(bytes) * time.Second / rate)
	return func() { k.cfg.Loop.After(max(due.Sub(k.cfg.Loop.Now()), 0), next) }
}

// fillChapter passes on the summary once the chapter is stored.
func (k *keeper) fillChapter(gap datadir.Gap, done func(*chapter.Summary, error)) {
	d := &summaryDownload{gap: gap}
	fetch(k.cfg.Loop, d, k.peers, func(ok bool) {
		if ok {
			k.cfg.Log.Info("fetching a missing or damaged chapter from peers", "height", gap.Height, "bytes", d.summary.BodySize)
			k.fillPieces(d.summary, d.body, 0, func(err error) { done(d.summary, err) })
		} else {
			done(nil, errNotSupplied)
		}
	})
}

func (k *keeper) fillPieces(summary *chapter.Summary, body []byte, first int, done func(error)) {
	var step []pieceDownload
	for i := first; i < min(first+stepPieces, summary.Pieces()); i++ {
		step = append(step, pieceDownload{summary, body, i})
	}
	if len(step) == 0 {
		k.onDisk(func() error { return k.cfg.Store.PutChapter(summary, body) }, done)
		return
	}
	bytes := min(summary.BodySize-summary.Piece(first).Offset, stepPieces*pieceSize)
	goOn := k.paced(bytes, func() { k.fillPieces(summary, body, first+len(step), done) })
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

// mending is the filling in of one chapter's bundles.
type mending struct {
	*keeper
	filing datadir.Filing
	wanted []payloads.Name // and not yet asked for
	steps  int
	failed error // why some stay wanted
	done   func(error)
}

func (k *keeper) fillBundles(gap datadir.Gap, done func(error)) {
	m := &mending{keeper: k, done: done}
	k.onDisk(func() (err error) {
		if m.filing, err = k.cfg.Store.Filing(gap.Height); err == nil {
			var held []bool
			held, err = k.cfg.Store.Bundles.File(m.filing.Chapter, m.filing.Table)
			m.wanted = m.filing.Lacking(held)
		}
		return err
	}, func(err error) {
		if err != nil {
			done(err)
			return
		}
		if len(m.wanted) > 0 {
			k.cfg.Log.Info("filling in history from peers", "height", gap.Height, "bundles", len(m.wanted))
		}
		m.step()
	})
}

func (m *mending) step() {
	if len(m.wanted) == 0 || m.filing.Height <= m.cfg.Store.History.Floor() {
		m.finish()
		return
	}
	var downloads []*bundlesDownload
	var bytes int64
	for len(downloads) < stepPieces && len(m.wanted) > 0 {
		d := &bundlesDownload{cluster: m.cfg.Trust.Cluster(), height: m.filing.Height}
		for size := int64(0); len(m.wanted) > 0 && size < pieceSize && len(d.wanted) < maxBundlesAsked; m.wanted = m.wanted[1:] {
			d.wanted = append(d.wanted, m.wanted[0])
			size, bytes = size+int64(m.wanted[0].Size), bytes+int64(m.wanted[0].Size)
		}
		downloads = append(downloads, d)
	}
	goOn := m.paced(bytes, m.step)
	fetchAll(m.cfg.Loop, downloads, m.peers, func(ok bool) {
		if m.steps++; !ok {
			m.failed = errNotSupplied
		}
		m.onDisk(func() error { return m.put(downloads) }, func(err error) {
			if err == nil {
				goOn()
				return
			}
			m.failed = err
			m.finish()
		})
	})
}

// put blocks.
func (m *mending) put(downloads []*bundlesDownload) error {
	var got []*batch.Bundle
	for _, d := range downloads {
		got = append(got, d.got...)
	}
	if err := m.cfg.Store.Bundles.Mend(got); err != nil || m.steps%commitSteps != 0 {
		return err
	}
	return m.commit()
}

func (m *mending) commit() error {
	_, err := m.cfg.Store.Bundles.File(m.filing.Chapter, m.filing.Table)
	return err
}

func (m *mending) finish() {
	m.onDisk(m.commit, func(err error) { m.done(cmp.Or(err, m.failed)) })
}

// bundlesDownload keeps what each peer has, since several may each lack some.
type bundlesDownload struct {
	cluster *identity.Cluster
	height  uint64
	wanted  []payloads.Name
	got     []*batch.Bundle
}

func (d *bundlesDownload) next() *wire.RepairAsk {
	ask := &wire.RepairAsk{Kind: wire.RepairAsk_BUNDLES, Height: d.height}
	for _, w := range d.wanted {
		ask.Bundles = append(ask.Bundles, w.Index)
	}
	return ask
}

func (d *bundlesDownload) take(a answer) verdict {
	sizes, rest := a.head.GetSizes(), a.body
	d.wanted = slices.DeleteFunc(d.wanted, func(w payloads.Name) bool {
		if len(sizes) == 0 || int64(sizes[0]) > int64(len(rest)) {
			return false
		}
		b, err := batch.ParseBundle(rest[:sizes[0]])
		sizes, rest = sizes[1:], rest[sizes[0]:]
		// The hash leaves out the relay's signature, so that must be checked too.
		if err != nil || b.Ref != w.Ref || !b.Verify(d.cluster) {
			return false
		}
		d.got = append(d.got, b)
		return true
	})
	if len(d.wanted) > 0 {
		return tryAnother
	}
	return complete
}
