package repair

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// urgentPeriod is how often a gap that holds up retention is tried out of its turn.
	urgentPeriod = time.Second
	// So many chapters get their bundles at once while no new event is late, so that the links stay busy between one and the next.
	maxMending = 8
)

// descent goes through the gaps from the newest down, but first up through those that a group waits for.
// Chapters come one at a time, since each proves the next.
type descent struct {
	*keeper
	below uint64 // the lowest gap that has failed
	// above is the highest awaited gap that has failed, and passed is when. They are tried again only
	// after another gap has had a turn, so those that nobody supplies hold up no other history.
	above  uint64
	passed time.Time
	// unsurveyed is the height above which the stores have been asked in bulk.
	unsurveyed uint64
	changed    int      // the keeper's changes at the start
	mending    []uint64 // the heights whose bundles are being fetched
	looking    bool     // for a gap, or its chapter
	failed     bool
	done       func(whole bool)
}

// fillGaps tries every gap, until the stores change, and reports whether none was left.
func (k *keeper) fillGaps(done func(whole bool)) {
	k.descent = &descent{keeper: k, below: math.MaxUint64, unsurveyed: math.MaxUint64, changed: k.changes, done: func(whole bool) {
		k.descent = nil
		done(whole)
	}}
	k.descent.goOn()
}

func (d *descent) goOn() {
	switch {
	case d.looking:
	case d.changes != d.changed || d.failed:
		if len(d.mending) == 0 {
			d.done(false)
		}
	case d.awaitedAbove != noneAwaited && quorum.Count(d.mending, d.awaits) < maxMending:
		d.goUp()
	default:
		d.goDown()
	}
}

// goUp tries the oldest gap that a group waits for, if there is one.
func (d *descent) goUp() {
	var gap datadir.Gap
	var found bool
	above, elsewhere, mending := max(d.above, d.awaitedAbove), d.cfg.listsStores(), slices.Clone(d.mending)
	d.looking = true
	d.onDisk(func() (err error) {
		for gap, found, err = datadir.OldestGap(d.cfg.Store, above); found && err == nil && slices.Contains(mending, gap.Height); {
			gap, found, err = datadir.OldestGap(d.cfg.Store, gap.Height)
		}
		found = found && !d.hasNoRoomFor(gap, elsewhere)
		return err
	}, func(err error) {
		if !found || err != nil {
			d.looking = false
			d.goDown()
			return
		}
		d.fill(gap, func(err error) {
			if err != nil {
				d.above, d.passed = max(d.above, gap.Height), d.cfg.Loop.Now()
			}
		})
	})
}

// hasNoRoomFor blocks.
func (d *descent) hasNoRoomFor(gap datadir.Gap, elsewhere bool) bool {
	return (gap.Absent || !elsewhere) && d.cfg.Store.IsFull()
}

func (d *descent) goDown() {
	if len(d.mending) >= maxMending || len(d.mending) > 0 && d.cfg.Delayed() {
		return
	} else if d.cfg.Loop.Now().Sub(d.passed) >= urgentPeriod {
		d.above = 0
	}
	// Going from the newest down may take hours, and nothing expires meanwhile.
	waiting := d.cfg.Store.ExtractWaitsFor()
	urgent, below := waiting > 0 && !d.cfg.Loop.Now().Before(d.urgent) && !slices.Contains(d.mending, waiting), d.below
	if urgent {
		below, d.urgent = waiting+1, d.cfg.Loop.Now().Add(urgentPeriod)
	}
	var gap datadir.Gap
	var found bool
	var doubted []datadir.Filing
	unsurveyed := d.unsurveyed
	elsewhere, mending := d.cfg.listsStores(), slices.Clone(d.mending)
	d.looking = true
	d.onDisk(func() (err error) {
		for gap, found, err = d.cfg.Store.NextGap(below); found && err == nil && slices.Contains(mending, gap.Height); {
			gap, found, err = d.cfg.Store.NextGap(gap.Height)
		}
		if found && d.hasNoRoomFor(gap, elsewhere) {
			return datadir.ErrFull
		} else if found && err == nil && !gap.Absent && elsewhere && !urgent && gap.Height <= unsurveyed {
			doubted, err = d.cfg.Store.Doubted(gap.Height, surveyStep)
		}
		return err
	}, func(err error) {
		if len(doubted) > 0 {
			d.survey(doubted)
			return
		} else if found && err == nil {
			d.fill(gap, func(err error) {
				if urgent {
					d.urgent = d.cfg.Loop.Now().Add(urgentPeriod)
				} else if err != nil {
					d.below = min(d.below, gap.Height)
				}
			})
			return
		}
		d.warn(gap, err)
		d.looking, d.failed = false, err != nil && !urgent
		if urgent || d.failed || len(d.mending) < len(mending) {
			d.goOn()
		} else if len(mending) == 0 {
			d.done(d.below == math.MaxUint64)
		}
	})
}

func (d *descent) fill(gap datadir.Gap, note func(error)) {
	tried := func(err error) {
		if d.cfg.Store.History.Wanted(gap.Height) {
			d.warn(gap, err)
		}
		note(err)
		d.goOn()
	}
	if gap.Absent {
		d.fillChapter(gap, func(_ *chapter.Summary, err error) {
			d.looking = false
			tried(err)
		})
		return
	}
	d.looking, d.mending = false, append(d.mending, gap.Height)
	d.fillBundles(gap, func(err error) {
		d.mending = slices.DeleteFunc(d.mending, func(height uint64) bool { return height == gap.Height })
		tried(err)
	})
	d.goOn()
}
