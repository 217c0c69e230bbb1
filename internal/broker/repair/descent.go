package repair

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// urgentPeriod is how often a gap that holds up retention is tried out of its turn.
	urgentPeriod = time.Second
	// So many chapters get their bundles at once while no new event is late, so that the links stay busy between one and the next.
	maxMending = 8
)

// descent goes through the gaps from the newest down. Chapters come one at a time, since each proves the next.
type descent struct {
	*keeper
	below uint64 // the lowest gap that has failed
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
	(&descent{keeper: k, below: math.MaxUint64, unsurveyed: math.MaxUint64, changed: k.changes, done: done}).goOn()
}

func (d *descent) goOn() {
	if d.looking || len(d.mending) >= maxMending || len(d.mending) > 0 && d.cfg.Delayed() {
		return
	} else if d.changes != d.changed || d.failed {
		if len(d.mending) == 0 {
			d.done(false)
		}
		return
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
		if found && (gap.Absent || !elsewhere) && d.cfg.Store.IsFull() {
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
			d.fill(gap, urgent)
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

func (d *descent) fill(gap datadir.Gap, urgent bool) {
	tried := func(err error) {
		if d.cfg.Store.History.Wanted(gap.Height) {
			d.warn(gap, err)
		}
		if urgent {
			d.urgent = d.cfg.Loop.Now().Add(urgentPeriod)
		} else if err != nil {
			d.below = min(d.below, gap.Height)
		}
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
