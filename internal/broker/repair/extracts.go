package repair

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// keepExtracts fetches absent and damaged extracts, for as long as the broker runs. It goes
// on beside the rest of the keeper's work, since chapters may be waiting for them to go.
func (k *keeper) keepExtracts(pause time.Duration) {
	var gaps []datadir.ExtractGap
	k.onDisk(func() (err error) {
		gaps, err = k.cfg.Store.ExtractGaps()
		return err
	}, func(error) {
		k.fillExtracts(gaps, false, func(progress bool) {
			wait := idlePeriod
			switch {
			case progress:
				wait, pause = 0, 0
			case len(gaps) == 0:
				pause = 0
			default:
				pause = loop.Backoff(pause, minRetry, maxRetry)
				wait = pause
			}
			k.noteLackedExtracts(pause > 0, func() { k.cfg.Loop.After(wait, func() { k.keepExtracts(pause) }) })
		})
	})
}

// fillExtracts takes one at a time, since each is whole in memory.
func (k *keeper) fillExtracts(gaps []datadir.ExtractGap, progress bool, done func(progress bool)) {
	if len(gaps) == 0 {
		done(progress)
		return
	}
	d, since := &extractDownload{gap: gaps[0], roster: k.cfg.Trust.Cluster().Roster()}, k.cfg.Loop.Now()
	next := func(err error) {
		if !k.cfg.Store.CanExtract(d.gap.Height) {
			k.warn(datadir.Gap{Height: d.gap.Height}, err)
		}
		k.giveWay(k.cfg.Loop.Now().Sub(since), func() bool { return false }, func() { k.fillExtracts(gaps[1:], progress || err == nil, done) })
	}
	fetched := func(ok bool) {
		if ok {
			k.fetched += d.summary.BodySize
			k.onDisk(func() error { return k.cfg.Store.PutExtract(d.summary, d.body) }, next)
		} else {
			next(errNotSupplied)
		}
	}
	k.fetch(d, func(ok bool) {
		if ok {
			fetched(true)
		} else {
			k.spliceExtract(d, fetched)
		}
	})
}

// extractDownload takes all pieces from one peer, since only the whole can be checked.
type extractDownload struct {
	gap     datadir.ExtractGap
	summary *chapter.Summary
	body    []byte

	roster *identity.Roster
	offers map[wire.Seat]proof.Hash // of unsealed summaries
}

// believes reports whether a peer's summary is worth a download. An unsealed one takes f+1 voters.
func (d *extractDownload) believes(from wire.Seat) bool {
	if !d.summary.Unsealed {
		return true
	} else if d.offers == nil {
		d.offers = map[wire.Seat]proof.Hash{}
	}
	d.offers[from] = d.summary.Hash
	return quorum.Count(d.roster.Held(), func(seat wire.Seat) bool { return d.offers[seat] == d.summary.Hash }) >= d.roster.Witnesses()
}

func (d *extractDownload) next() *wire.RepairAsk {
	ask := &wire.RepairAsk{Kind: wire.RepairAsk_SUMMARY, Topic: uint32(d.gap.Topic), Height: d.gap.Height}
	if d.summary != nil {
		ask.Kind, ask.Piece = wire.RepairAsk_PIECE, uint32(len(d.body)/pieceSize)
	}
	return ask
}

func (d *extractDownload) take(a answer) verdict {
	var err error
	switch {
	case d.summary == nil:
		if d.summary, err = d.gap.ParseSummary(a.body); err == nil && d.believes(a.from) {
			d.body = make([]byte, 0, d.summary.BodySize)
			return askAgain
		}
	case d.summary.Holds(len(d.body)/pieceSize, a.body):
		if d.body = append(d.body, a.body...); int64(len(d.body)) < d.summary.BodySize {
			return askAgain
		}
		if d.summary, d.body, err = d.gap.Check(d.summary, d.body); err == nil {
			return complete
		}
	}
	d.summary, d.body = nil, nil
	return tryAnother
}
