package load

import (
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/measure"
)

var (
	paceGauge   = &measure.Gauge{Name: "producer_pace_seconds"}
	sparesGauge = &measure.Gauge{Name: "consumer_spare_sources"}
)

// sample has a producer's or honest worker's statistics recorded, in the form that servers' have.
func (p *process) sample(member int, client *tallylog.Client) {
	p.Sampler.WatchUntil(func() bool { return p.leftOut(member) }, func() measure.Snapshot { return snapshotOf(client.Stats()) })
}

func snapshotOf(s tallylog.Stats) measure.Snapshot {
	snapshot := measure.Snapshot{
		Stages: map[measure.Stage]measure.Histogram{
			measure.Buffer: histogramOf(s.Buffer), measure.BatchTrip: histogramOf(s.BatchTrip),
			measure.Copies: histogramOf(s.Copies), measure.HandlerWait: histogramOf(s.HandlerWait),
			measure.Handler: histogramOf(s.Handler), measure.Commit: histogramOf(s.Commit),
		},
		Gauges: []measure.Reading{{Gauge: sparesGauge, Value: float64(s.SpareSources)}},
		Busy: map[measure.Resource]time.Duration{
			{Kind: measure.Loop, Name: "client"}:            s.Busy,
			{Kind: measure.Window, Name: "producer"}:        s.WindowFull,
			{Kind: measure.Window, Name: "consumer_credit"}: s.CreditSpent,
		},
		Changes: map[measure.Change]uint64{},
	}
	if s.Pace > 0 {
		snapshot.Gauges = append(snapshot.Gauges, measure.Reading{Gauge: paceGauge, Value: s.Pace.Seconds()})
	}
	for action, reasons := range map[measure.Action]map[string]uint64{
		measure.LeftRelay: s.RelaysLeft, measure.AddedSource: s.SourcesAdded, measure.DroppedSource: s.SourcesDropped, measure.Rejoined: s.Rejoins,
		measure.Stalled: s.Stalls,
	} {
		for reason, n := range reasons {
			snapshot.Changes[measure.Change{Action: action, Reason: reason}] = n
		}
	}
	return snapshot
}

func histogramOf(t tallylog.Timing) measure.Histogram {
	h := measure.Histogram{Seconds: t.Seconds}
	for i, bucket := range t.Buckets {
		h.Counts[i] = bucket.Events
	}
	return h
}

// observeSent times the wait from events' due times until the client has taken them.
func (p *process) observeSent(events []sent) {
	var due measure.Cohort
	for _, e := range events {
		due.Join(measure.Cohort{Since: p.Origin.Add(e.due), Events: 1})
	}
	p.measures.Observe(measure.Send, due, p.Origin.Add(p.Clock.Now()))
}
