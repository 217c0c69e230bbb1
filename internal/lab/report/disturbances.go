package report

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// Lanes must be on time again within a disturbance's own length, and recoverWithin.
const recoverWithin = 5 * time.Second

type span struct{ from, to time.Duration }

// disturbances are the traces that outside faults left in a run, which is told nothing of them.
type disturbances []span

func (ds disturbances) excuse(at time.Duration) bool {
	return slices.ContainsFunc(ds, func(d span) bool { return at >= d.from && at <= d.to+(d.to-d.from)+recoverWithin })
}

func (b *builder) disturbances(group string) disturbances {
	if !b.scenario.OutsideFaults {
		return nil
	}
	ds := slices.Concat(b.brokerChanges(), b.cutOffWorkers(group))
	for _, o := range b.silences() {
		ds = append(ds, span{time.Duration(o.At), time.Duration(o.At + o.Length)})
	}
	return ds
}

// brokerChanges has the moments at which an honest broker went or came back.
func (b *builder) brokerChanges() (ds disturbances) {
	var before record.State
	for _, s := range b.states {
		for i := range min(len(before.Brokers), len(s.Brokers)) {
			if before.Brokers[i].Voting != s.Brokers[i].Voting && !b.hostile(i) {
				ds = append(ds, span{before.At, s.At})
			}
		}
		before = s
	}
	return ds
}

func (b *builder) hostile(member int) bool {
	return slices.ContainsFunc(b.scenario.Liars, func(l scenario.Liar) bool { return l.Broker == member }) ||
		slices.ContainsFunc(b.scenario.Groups, func(g scenario.Group) bool {
			return slices.ContainsFunc(g.Rogues, func(r scenario.Rogues) bool { return r.Member == member })
		})
}

// cutOffWorkers has the pauses of lanes that honest workers lost. A loss for anything
// but silence fails the run by itself.
func (b *builder) cutOffWorkers(group string) (ds disturbances) {
	for _, m := range b.verdict.Groups[group].Moves {
		unheard := slices.ContainsFunc(b.verdict.Unheard, func(s check.Seizure) bool { return s.Ends(m.Old) })
		if m.Old.Taken || unheard {
			ds = append(ds, span{min(max(m.Old.LastCall, m.New.FirstSent), m.New.FirstCall), m.New.FirstCall})
		}
	}
	return ds
}
