package intake

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pass"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	maxPulls = 128
	// maxGapPulls bounds the pulls of one member's unordered bundles.
	maxGapPulls = maxPulls / 4
	// A peer that takes three times its usual delay is passed over for the next.
	minHedge, maxHedge = 20 * time.Millisecond, 2 * time.Second
	// retryRound is the pause after every peer has been tried.
	retryRound = 50 * time.Millisecond
)

var errUnasked = errors.New("a peer answered a pull that was not made")

// holder is a peer that bundles can be pulled from.
type holder struct {
	id    wire.MemberID
	link  *transport.Link
	delay time.Duration // smoothed, and raised by each failure
	owed  int           // answers to come on this connection
}

func (h *holder) cost() time.Duration { return h.delay * time.Duration(1+h.owed) }

func (h *holder) observe(delay time.Duration) { h.delay += (delay - h.delay) / 4 }

// pull is the search for one bundle.
type pull struct {
	ref     batch.Ref
	needed  bool          // ordered, so the search never ends
	member  wire.MemberID // of its stream, if it is not
	untried []*holder
	asked   *holder
	askedAt time.Time
	timer   loop.Timer
}

// puller fetches bundles by hash, from one peer after another.
type puller struct {
	cfg     *Config
	holders []*holder
	pulls   map[batch.Ref]*pull
	gaps    []int // pulls of unordered bundles, by member
	arrived func(*batch.Bundle)
	halted  bool // there is no store to keep what it would bring
	// sought has the keys of pulls, for connections to read.
	sought sync.Map
}

func newPuller(cfg *Config, arrived func(*batch.Bundle)) *puller {
	p := &puller{cfg: cfg, pulls: map[batch.Ref]*pull{}, gaps: make([]int, cfg.Trust.Cluster().Size()), arrived: arrived}
	for id := range wire.MemberID(cfg.Trust.Cluster().Size()) {
		if id == cfg.Self {
			continue
		}
		h := &holder{id: id, delay: minHedge / 4}
		h.link = transport.KeepBroker(cfg.Loop, cfg.Network, PullChannel, cfg.Trust, id, func(c transport.Conn) transport.Handler { return p.open(h, c) })
		p.holders = append(p.holders, h)
	}
	return p
}

// need pulls an ordered bundle until it comes.
func (p *puller) need(ref batch.Ref) {
	p.cancel(ref)
	p.start(&pull{ref: ref, needed: true, untried: slices.Clone(p.holders)})
}

// offer asks each of the peers that report an unordered bundle once.
func (p *puller) offer(member wire.MemberID, ref batch.Ref, from []wire.MemberID) {
	if p.pulls[ref] == nil && p.gaps[member] < maxGapPulls {
		untried := slices.DeleteFunc(slices.Clone(p.holders), func(h *holder) bool { return !slices.Contains(from, h.id) })
		p.gaps[member]++
		p.start(&pull{ref: ref, member: member, untried: untried})
	}
}

func (p *puller) start(pl *pull) {
	p.pulls[pl.ref] = pl
	p.sought.Store(pl.ref, nil)
	p.ask(pl)
}

func (p *puller) cancel(ref batch.Ref) {
	if pl := p.pulls[ref]; pl != nil {
		pl.timer.Stop()
		delete(p.pulls, ref)
		p.sought.Delete(ref)
		if !pl.needed {
			p.gaps[pl.member]--
		}
	}
}

func (p *puller) ask(pl *pull) {
	pl.asked = nil
	pl.untried = slices.DeleteFunc(pl.untried, func(h *holder) bool { return h.link.Conn() == nil || h.owed >= maxAsked })
	if len(pl.untried) == 0 || p.halted {
		pl.timer = p.cfg.Loop.After(retryRound, func() {
			p.cancel(pl.ref)
			if pl.needed {
				p.need(pl.ref)
			}
		})
		return
	}
	best := slices.MinFunc(pl.untried, func(a, b *holder) int { return int(a.cost() - b.cost()) })
	pl.untried = slices.DeleteFunc(pl.untried, func(h *holder) bool { return h == best })
	pl.asked, pl.askedAt = best, p.cfg.Loop.Now()
	best.owed++
	transport.Send(best.link.Conn(), &wire.Pull{Stream: uint64(pl.ref.Stream), Number: pl.ref.Number, Hash: pl.ref.Hash[:]})
	hedge := min(max(3*best.delay, minHedge), maxHedge)
	pl.timer = p.cfg.Loop.After(hedge, func() {
		best.observe(hedge)
		p.ask(pl)
	})
}

func (p *puller) open(h *holder, c transport.Conn) transport.Handler {
	h.owed = 0
	return transport.Handler{
		Receive: transport.Decoding(func(m *wire.Pull, body []byte) (func(), error) {
			ref, err := pulledRef(m)
			if err != nil {
				return nil, err
			}
			var b *batch.Bundle
			if _, sought := p.sought.Load(ref); sought && len(body) > 0 {
				if b, err = pass.OpenBundle(p.cfg.Trust.Cluster(), body); err != nil {
					return nil, err
				} else if b.Ref != ref {
					return nil, errUnasked
				}
			}
			return func() { p.answered(h, c, ref, b) }, nil
		}),
		Closed: func(error) {
			// A peer that hangs up on pulls, or forges answers, is asked last.
			h.delay = max(h.delay, min(minHedge*time.Duration(h.owed), maxHedge))
		},
	}
}

func (p *puller) answered(h *holder, c transport.Conn, ref batch.Ref, b *batch.Bundle) {
	if h.owed == 0 {
		c.Close()
		return
	}
	h.owed--
	pl := p.pulls[ref]
	if pl == nil {
		return
	}
	delay := p.cfg.Loop.Now().Sub(pl.askedAt)
	switch {
	case b != nil:
		if pl.asked == h {
			h.observe(delay)
		}
		p.arrived(b)
	case pl.asked == h:
		h.observe(delay + minHedge)
		pl.timer.Stop()
		p.ask(pl)
	}
}
