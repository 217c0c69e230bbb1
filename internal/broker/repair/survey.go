package repair

import (
	"time"

	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// So many chapters are asked about at once. That leaves half of a store's calls for reads.
	surveyStep = 32
	// While events are coming, each step is followed by a rest that is so many times as long.
	surveyRest = 3
)

// survey asks the stores about many chapters at once. After a start, or a change of stores, every chapter is in doubt and
// nearly all are whole. To ask takes only a chapter's summary, where to mend it takes its table too.
func (d *descent) survey(filings []datadir.Filing) {
	l, left := d.cfg.Loop, len(filings)
	d.unsurveyed = filings[left-1].After
	since, whole := l.Now(), true
	for _, f := range filings {
		d.stores.File(l, f.Chapter, nil, func(held []bool) {
			whole = d.cfg.Store.NoteFiled(f, held) && whole
			if left--; left > 0 {
				return
			}
			most := surveyStep
			// After a recovery, a store may have another history at the same heights, which only hashes tell.
			if !whole || d.cfg.Trust.Cluster().Era().LastRecovery().Parent != nil {
				most = 0
			}
			d.rest(since, func() { d.weigh(most) })
		})
	}
}

// weigh goes on below a survey that found all whole, with one question for so many chapters. It takes twice as many after
// a match, and half as many after none. That ends at a chapter that lacks a bundle or has one twice, which is surveyed.
func (d *descent) weigh(most int) {
	w, since := datadir.NewWeighing(d.cfg.Store, d.unsurveyed, most), d.cfg.Loop.Now()
	if most < surveyStep || w.Len() == 0 || d.changes != d.changed {
		d.looking = false
		d.goOn()
		return
	}
	d.cfg.Stores.Weigh(d.cfg.Loop, w.After, w.Height, func(weight payloads.Weight) {
		switch {
		case weight.Unknown:
			most = 0
		case weight.Pending:
		case w.Note(weight.Sum):
			d.unsurveyed, most = w.After, 2*w.Len()
		default:
			most = w.Len() / 2
		}
		d.rest(since, func() { d.weigh(most) })
	})
}

// rest follows a step that began at some time.
func (d *descent) rest(since time.Time, then func()) {
	var rest time.Duration
	if d.cfg.Delay != nil && d.cfg.Delay() > 0 {
		rest = min(surveyRest*d.cfg.Loop.Now().Sub(since), maxYield)
	}
	d.cfg.Loop.After(rest, then)
}
