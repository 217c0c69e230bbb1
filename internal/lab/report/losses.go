package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/record"
)

// unheard is the cause of a loss that its worker was never told of.
const unheard = "unheard"

// stallsShown is how many of the workers' accounts the text has.
const stallsShown = 12

// Loss is the lanes that healthy workers lost for one cause, in the second that begins At.
type Loss struct {
	At    Millis `json:"at_ms"`
	Cause string `json:"cause"`
	Lanes uint64 `json:"lanes"`
}

func (l Loss) String() string { return fmt.Sprintf("%s×%d@%v", l.Cause, l.Lanes, time.Duration(l.At)) }

func (b *builder) addLosses() {
	lanes := map[record.Loss]uint64{}
	for _, l := range b.run.Loads {
		for loss, n := range l.Losses {
			lanes[loss] += n
		}
		b.Stalls = append(b.Stalls, l.Stalls...)
	}
	slices.SortStableFunc(b.Stalls, func(a, b record.Stall) int { return cmp.Compare(a.At, b.At) })
	for _, s := range b.verdict.Unheard {
		lanes[record.Loss{Second: int(s.At / time.Second), Cause: unheard}]++
	}
	for loss, n := range lanes {
		b.Losses = append(b.Losses, Loss{Millis(time.Duration(loss.Second) * time.Second), loss.Cause, n})
	}
	slices.SortFunc(b.Losses, func(a, b Loss) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Cause, b.Cause)) })
}

// judgeLosses lets faults from outside cut workers off, but not make them look stalled.
func (b *builder) judgeLosses() {
	b.LanesLost += uint64(len(b.verdict.Unheard))
	lost := b.LanesLost
	if b.scenario.OutsideFaults {
		for _, s := range b.verdict.Unheard {
			if s.Expired {
				lost--
			}
		}
		for _, l := range b.run.Loads {
			lost -= l.LanesExpired
		}
	}
	if lost > 0 && !b.scenario.Starved {
		b.problem("healthy workers lost %d lanes", lost)
	}
	if b.verdict.Penalised > 0 && !b.scenario.Starved {
		b.problem("%d lanes moved only because healthy members had been held back", b.verdict.Penalised)
	}
}
