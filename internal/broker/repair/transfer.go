package repair

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// DomainOffer is for a wire.CheckpointOffer.
const DomainOffer identity.Domain = "tallylog/checkpoints/1"

// maxOfferBytes is room for several times the checkpoints that a broker keeps.
const maxOfferBytes = 1 << 10

// transfer fetches a checkpoint, one attempt at a time.
type transfer struct {
	cfg    *Config
	peers  []*peer
	keeper *keeper
	busy   bool
	// proven is by a recovery plan. Its zero Offer is the turn of an ordinary attempt.
	proven []control.Offer
	// blocksTurn is set for every other attempt without one of those, which asks what the blocks prove.
	blocksTurn bool
}

// poll collects offers. A checkpoint is proved by f+1 of them, since one is honest. To
// want n-f would strand a broker that the others need for their quorum.
//
// But that one may have the only honest copy of its chapters, and a broker that has
// jumped cannot make them by executing. So it first fetches those that are not settled.
type poll struct {
	cluster *identity.Cluster
	need    uint64
	proven  control.Offer
	follows bool     // the asker is no broker
	claims  []uint64 // of each peer heard, the height that it says is settled
	offered []*candidate
}

type candidate struct {
	control.Offer
	holders []*peer
}

func (t *transfer) start(need uint64) {
	if t.busy || need <= t.cfg.Store.Latest().Height {
		return
	}
	t.busy = true
	p := &poll{cluster: t.cfg.Trust.Cluster(), need: need, proven: t.nextProven(need)}
	if p.proven.Height == 0 && t.cfg.ProvenSinceLoss != nil {
		if t.blocksTurn {
			p.proven.Checkpoint = t.cfg.ProvenSinceLoss(need)
		}
		t.blocksTurn = !t.blocksTurn
	}
	t.poll(p, func(best *candidate) {
		if t.busy = best != nil; t.busy {
			t.fetch(p, best)
		}
	})
}

// poll gives done the best checkpoint as soon as there is one, or nil once every peer has had its say.
func (t *transfer) poll(p *poll, done func(*candidate)) {
	left := len(t.peers)
	for _, from := range t.peers {
		t.askOffer(from, func(offer *wire.Signed) {
			p.add(from, offer) // a late answer may still spare the fetching of chapters
			if left == 0 {
				return
			}
			left--
			if best := p.best(); best != nil && !t.outdated(p) {
				left = 0
				done(best)
			} else if left == 0 {
				done(nil)
			}
		})
	}
}

// nextProven takes turns, since a liar may have named one that it withholds, or a false size.
func (t *transfer) nextProven(need uint64) control.Offer {
	for range t.proven {
		next := t.proven[0]
		if t.proven = append(t.proven[1:], next); next.Height >= need || next.Height == 0 {
			return next
		}
	}
	return control.Offer{}
}

// askOffer first follows any changes of keys that the peer can prove.
func (t *transfer) askOffer(from *peer, done func(*wire.Signed)) {
	known := t.cfg.Trust.Cluster()
	from.ask(&wire.RepairAsk{Kind: wire.RepairAsk_OFFER, Version: known.Stage().Version}, func(a answer) {
		if a.head.GetChange() == nil {
			done(a.head.GetOffer())
			return
		}
		var recoveries control.Recoveries
		if t.cfg.Recoveries != nil {
			recoveries = t.cfg.Recoveries()
		}
		next, err := recoveries.Follow(known, a.head.Change)
		if err != nil || next == known { // it may be of an earlier era
			done(a.head.GetOffer())
			return
		}
		_ = t.cfg.Trust.Follow(identity.Links(a.head.Change)...) // the chain may lack the changes before, which the broker's blocks bring
		t.cfg.Trust.Set(next)
		t.askOffer(from, done)
	})
}

// outdated reports whether a poll has counted signatures under keys that may since have been replaced.
func (t *transfer) outdated(p *poll) bool { return t.cfg.Trust.Cluster() != p.cluster }

func (p *poll) add(from *peer, signed *wire.Signed) {
	var offer wire.CheckpointOffer
	if wire.Seat(signed.GetBroker()) != from.id || len(signed.GetBody()) > maxOfferBytes || p.cluster.Open(DomainOffer, signed, &offer) != nil {
		return
	}
	p.claims = append(p.claims, offer.Settled)
	for _, m := range offer.Checkpoints {
		if hash, ok := proof.ToHash(m.Hash); ok && m.Height >= p.need {
			p.count(from, control.Offer{Checkpoint: control.Checkpoint{Height: m.Height, Hash: hash}, Size: m.Size})
		}
	}
}

func (p *poll) count(from *peer, offer control.Offer) {
	for _, c := range p.offered {
		if c.Offer == offer {
			if c.holders[len(c.holders)-1] != from {
				c.holders = append(c.holders, from)
			}
			return
		}
	}
	p.offered = append(p.offered, &candidate{offer, []*peer{from}})
}

// stable returns a height that an honest peer has said is settled.
func (p *poll) stable() uint64 {
	if len(p.claims) < p.cluster.Witnesses() {
		return 0
	}
	return quorum.Reached(p.cluster.Witnesses(), p.claims)
}

// settled also counts a recovery plan's checkpoint: too few peers may be left to say which
// older chapters have expired.
func (p *poll) settled() uint64 { return max(p.stable(), p.proven.Height) }

// best returns the highest proven checkpoint that is settled, or if none is, the highest.
// It waits until this broker and those heard are a quorum: old keys could otherwise
// answer before anyone tells of their replacement.
func (p *poll) best() *candidate {
	if p.follows { // it is no copy that others count on, and peers cut their extracts by the newest
		if len(p.claims) < p.cluster.Quorum() {
			return nil
		}
		return p.highest(math.MaxUint64)
	}
	if len(p.claims)+1 < p.cluster.Quorum() {
		return nil
	}
	return cmp.Or(p.highest(p.settled()), p.highest(math.MaxUint64))
}

func (p *poll) highest(limit uint64) (best *candidate) {
	if p.proven.Height > 0 {
		best = &candidate{Offer: p.proven} // which its holder may keep without offering it
	}
	for _, c := range p.offered {
		if c.Height <= limit && len(c.holders) >= p.cluster.Witnesses() && (best == nil || c.Height > best.Height) {
			best = c
		}
	}
	return best
}

func (t *transfer) fetch(p *poll, c *candidate) {
	t.cfg.Log.Info("fetching a checkpoint, because this broker is far behind", "height", c.Height, "bytes", c.Size)
	d := &checkpointDownload{offer: c.Offer}
	t.download(d, c.holders, func(ok bool) {
		if t.busy = ok; ok {
			t.copyUnsettled(p, d.snapshot.LastChapter(), func() {
				t.cfg.Fetched(d.snapshot, func() { t.cfg.Loop.Post(func() { t.installed(p, c) }) })
			})
		}
	})
}

// download also tries the peers that had not offered the checkpoint when it was picked. The
// quickest f+1 may be liars and one whose copy is damaged, at every attempt.
func (t *transfer) download(d download, holders []*peer, done func(ok bool)) {
	others := slices.DeleteFunc(slices.Clone(t.peers), func(p *peer) bool { return slices.Contains(holders, p) })
	fetch(t.cfg.Loop, d, holders, func(ok bool) {
		if ok {
			done(true)
		} else {
			fetch(t.cfg.Loop, d, others, done)
		}
	})
}

// installed lets the store free what the checkpoint covers. A broker that goes from jump to
// jump would not otherwise see that one is stable, since its peers report only their latest.
func (t *transfer) installed(p *poll, c *candidate) {
	if t.busy = false; c.Height <= p.stable() {
		t.cfg.Store.NoteStable(c.Height)
		t.cfg.Store.NoteCopied(c.Height)
	}
}

// copyUnsettled stores a chapter and those before it, down to the settled ones or this
// broker's own. If one cannot be had, the attempt ends, and the broker goes on executing.
func (t *transfer) copyUnsettled(p *poll, gap datadir.Gap, copied func()) {
	if gap.Height <= max(p.settled(), t.cfg.Store.Latest().Height) {
		copied()
		return
	}
	next := func(summary *chapter.Summary, err error) {
		if t.busy = err == nil; err == nil {
			t.copyUnsettled(p, datadir.Gap{Height: summary.After, Absent: true, Hash: summary.Previous, Ahead: true}, copied)
		} else {
			t.keeper.warn(gap, err)
		}
	}
	var held *chapter.Summary
	t.keeper.onDisk(func() (err error) {
		held, err = t.cfg.Store.Summary(0, gap.Height)
		return err
	}, func(err error) {
		if err == nil && held.Hash == gap.Hash {
			next(held, nil) // from an earlier attempt
		} else {
			t.keeper.fillChapter(gap, next)
		}
	})
}

// checkpointDownload takes all pieces from one peer, since only the whole can be checked.
// If the offer has no size, a short piece is the last.
type checkpointDownload struct {
	offer    control.Offer
	content  []byte
	snapshot *datadir.Snapshot
}

func (d *checkpointDownload) next() *wire.RepairAsk {
	return &wire.RepairAsk{Kind: wire.RepairAsk_CHECKPOINT, Height: d.offer.Height, Piece: uint32(len(d.content) / pieceSize)}
}

func (d *checkpointDownload) take(a answer) verdict {
	left, got := cmp.Or(d.offer.Size, control.MaxCheckpointBytes)-uint64(len(d.content)), uint64(len(a.body))
	if d.offer.Size == 0 && got < pieceSize {
		left = got
	}
	if got == min(left, pieceSize) {
		d.content = append(d.content, a.body...)
		if left > pieceSize {
			return askAgain
		}
		if snapshot, err := datadir.ParseSnapshot(d.content, d.offer.Hash); err == nil {
			d.snapshot = snapshot
			return complete
		}
	}
	d.content = nil
	return tryAnother
}
