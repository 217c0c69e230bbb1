package feed

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

// Keeper is the feed's spool and cache, as the rest of its member sees them. Its methods are safe from any loop.
type Keeper struct{ f *Feed }

// Keeper returns that.
func (f *Feed) Keeper() Keeper { return Keeper{f} }

// Survey implements spoollink.Keeper.
func (k Keeper) Survey(s *spoollink.Survey, done func(spoollink.Holdings)) {
	f := k.f
	f.cfg.Loop.Post(func() {
		if f.displaced() {
			f.spool.Clear()
		}
		if f.displaced() || s.Stamp != f.stamp || f.block.Lanes == nil {
			done(spoollink.Holdings{})
			return
		}
		f.silence, f.firstSurveyBy, f.toldOfWait = silence{}, time.Time{}, false
		f.spool.Need(s.Needs)
		f.spool.Lead(s.Leads)
		if f.rivalled, f.knowsRivals = s.Rivalled, true; f.cfg.Backlog != nil {
			f.cfg.Backlog(s.Backlog)
		}
		held := spoollink.Holdings{Capacity: f.spool.Capacity(), Room: f.spool.Room(), Memory: f.cfg.Spool.Memory, Lanes: make([]spoollink.Holding, len(s.Late))}
		clear(f.sweptBelow)
		f.reviewLone()
		for i, id := range s.Late {
			f.sweptBelow.Set(id, s.SweptBelow[i])
			held.Lanes[i] = k.holding(id)
		}
		done(held)
	})
}

// abandonAfter is how long blocks may come with no survey. An outage does not count, since the spool is most wanted after one.
const abandonAfter = 10 * time.Second

// silence is the time since the sweep's last survey.
type silence struct {
	lasted, withBlocks time.Duration
	height             uint64
}

// tendUnsurveyed stands in for a voter that is away, or has gone back to a release with no sweep.
// The spool would otherwise keep what is committed or deleted, in files that count as free and never shrink.
func (f *Feed) tendUnsurveyed() {
	s := &f.silence
	if s.lasted += statusPeriod; s.height != f.block.Height {
		s.height, s.withBlocks = f.block.Height, s.withBlocks+statusPeriod
	}
	if s.withBlocks >= abandonAfter {
		f.spool.Clear()
	} else if s.lasted > time.Second && s.lasted%time.Second == 0 {
		f.spool.Fit()
	}
}

func (k Keeper) holding(id lane.ID) spoollink.Holding {
	h := spoollink.Holding{Ranges: slices.Clone(k.f.spool.Held(id)), End: k.f.block.Lanes.End(id), Shed: k.f.spool.Shed(id)}
	if w := k.f.watchers.Get(id); w != nil {
		for _, run := range w.runs {
			h.Ranges = h.With(lane.Range{From: run.from, To: run.to})
		}
		for _, g := range w.coming {
			h.Ranges = h.With(lane.Range{From: g.From, To: g.To})
		}
		for _, s := range w.owners {
			if s.isSweptFor() {
				h.Owners, s.hole.surveyed = append(h.Owners, s.next), true
			}
		}
	}
	return h
}

// sentBelow is that of spool.Config.
func (f *Feed) sentBelow(id lane.ID) (offset uint64) {
	if w := f.watchers.Get(id); w != nil {
		found := false
		for _, s := range w.owners {
			if s.isSweptFor() && (!found || s.next < offset) {
				offset, found = s.next, true
			}
		}
	}
	return offset
}

// Refill implements spoollink.Keeper.
func (k Keeper) Refill(s *spoollink.Step, done func(kept bool)) {
	f := k.f
	f.cfg.Loop.Post(func() {
		now := f.cfg.Loop.Now()
		f.sweepPaused = now.Sub(time.Unix(0, f.sweptAt.Swap(now.UnixNano()))) > sweepPause
		var lacking []payloads.Stretch
		for _, one := range s.Stretches {
			// An owner that could not wait may have read it already.
			if f.spool.Needs(one.Lane, one.Range().To-1) && !f.spool.Held(one.Lane).Hole(one.Range()).Empty() {
				lacking = append(lacking, one)
			}
		}
		r := &refill{step: s, done: done}
		f.refills = append(f.refills, r)
		payloads.Fetch(f.cfg.Loop, f.cfg.Stores, lacking, func(runs []lane.Run) {
			// In order, or an owner that waits for one step would find a hole when woken by the next.
			for r.runs, r.fetched = runs, true; len(f.refills) > 0 && f.refills[0].fetched; {
				var first *refill
				first, f.refills = shift(f.refills)
				k.finish(first)
			}
		})
	})
}

// OnLoss implements spoollink.Keeper.
func (k Keeper) OnLoss(lost func()) { k.f.onLoss.Store(&lost) }

// OnWait implements spoollink.Keeper.
func (k Keeper) OnWait(waits func()) { k.f.onWait.Store(&waits) }

// hook is a function that may be set from any loop.
type hook struct{ atomic.Pointer[func()] }

func (h *hook) call() {
	if f := h.Load(); f != nil {
		(*f)()
	}
}

// Sweeping reports whether the sweep has lately had the disks read for it.
func (k Keeper) Sweeping() bool {
	return k.f.cfg.Loop.Now().Sub(time.Unix(0, k.f.sweptAt.Load())) < sweepPatience
}

type refill struct {
	step    *spoollink.Step
	done    func(kept bool)
	runs    []lane.Run
	fetched bool
}

func (k Keeper) finish(r *refill) {
	f, failed, before := k.f, 0, k.f.late.swept.bytes
	if r.step.Stamp != f.stamp {
		r.done(false)
		return
	}
	for i := range r.runs {
		if run := &r.runs[i]; len(run.Entries) > 0 {
			f.spool.Put(run)
			f.late.swept.add(run)
		} else {
			failed++
		}
	}
	for _, one := range r.step.Stretches {
		if w := f.watchers.Get(one.Lane); w != nil {
			w.wakeBelow(one.Range().To, sendSoon)
		}
	}
	f.spool.Settled(int(f.late.swept.bytes-before), func() { r.done(2*failed <= len(r.runs)) })
}

// Look is a spoollink.Lookup.
func (k Keeper) Look(stamp spoollink.Stamp, asks []spool.Ask, done func([]spool.Piece)) {
	f := k.f
	f.cfg.Loop.Post(func() {
		pieces, left := make([]spool.Piece, len(asks)), len(asks)
		if left == 0 {
			done(nil)
		}
		for i, ask := range asks {
			k.look(stamp, ask, func(p spool.Piece) {
				if pieces[i], left = p, left-1; left == 0 {
					done(pieces)
				}
			})
		}
	})
}

// look runs on the loop, and so does done, later.
func (k Keeper) look(stamp spoollink.Stamp, ask spool.Ask, done func(spool.Piece)) {
	f := k.f
	f.spool.Read(ask, func(p spool.Piece) {
		if w := f.watchers.Get(ask.Lane); stamp != f.stamp {
			p = spool.Nothing()
		} else if w != nil && p.Next != ask.From {
			p = w.piece(&ask, p.Next)
		}
		done(p)
	})
}

// piece answers an ask from the cache, given the spool's next offset.
func (s *shelf) piece(ask *spool.Ask, next uint64) spool.Piece {
	p, runs := spool.Piece{Next: next}, s.from(ask.From)
	if later := slices.IndexFunc(s.runs, func(r shelved) bool { return r.from > ask.From }); runs == nil && later >= 0 {
		p.Next = min(next, s.runs[later].from)
	}
	for i, run := range runs {
		if i > 0 && run.from != runs[i-1].to || !p.Extend(ask, run.Run) {
			break
		}
	}
	return p
}
