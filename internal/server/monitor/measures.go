package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// WatchMeasures takes the measures of the server's loops.
func (m *Monitor) WatchMeasures(set *measure.Set) { m.measures.Store(set) }

func (s scrape) measures(snapshot measure.Snapshot, members []*wire.Member) {
	for stage, h := range snapshot.Stages {
		s.of("stage", stage.String()).histogram("stage_seconds", h, "The time that events spent in one stage of their way.")
	}
	for _, r := range snapshot.Gauges {
		if r.Member == measure.Whole {
			s.add(r.Name, r.Value, r.Help)
		} else {
			s.of("member", members[r.Member].GetName()).add(r.Name, r.Value, r.Help)
		}
	}
	for r, busy := range snapshot.Busy {
		resource := scrape{s.to, prometheus.Labels{"kind": string(r.Kind), "name": r.Name}}
		resource.add("busy_seconds_total", busy.Seconds(), "Time for which a loop or disk was working, a link had a backlog, or a window was used up.")
	}
}

func (s scrape) histogram(name string, h measure.Histogram, help string) {
	upTo, total := map[float64]uint64{}, uint64(0)
	for bucket, n := range h.Counts[:measure.Buckets-1] {
		total += n
		upTo[measure.Bound(bucket).Seconds()] = total
	}
	s.to <- prometheus.MustNewConstHistogram(s.describe(name, help), h.Events(), h.Seconds, upTo)
}
