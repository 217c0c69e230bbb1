package repair

import (
	"time"

	"github.com/tallyway/tallylog/internal/storage/datadir"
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
	since := l.Now()
	for _, f := range filings {
		d.stores.File(l, f.Chapter, nil, func(held []bool) {
			d.cfg.Store.NoteFiled(f, held)
			if left--; left > 0 {
				return
			}
			var rest time.Duration
			if d.cfg.Delay != nil && d.cfg.Delay() > 0 {
				rest = min(surveyRest*l.Now().Sub(since), maxYield)
			}
			l.After(rest, func() {
				d.looking = false
				d.goOn()
			})
		})
	}
}
