package record

import (
	"context"
	"log/slog"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/clock"
)

// periodLength is about how much of a killed process's measures is lost.
const periodLength = 5 * time.Second

// These are resources of a whole process, beside those that its loops measure.
const (
	// OwnProcessors is the share that it uses of the cores that it may use.
	OwnProcessors = "processors/own"
	// SharedProcessors is the share of its threads' ready time in which they waited for a core.
	// Only Linux tells that.
	SharedProcessors = "processors/shared"
)

// Period is what one process measured over a few seconds. Its size does not depend on the load.
type Period struct {
	Length time.Duration                `json:"length"`
	Stages map[string]measure.Histogram `json:"stages,omitempty"`
	// Busy has, for each "kind/name", the share of the period. Of many clients it has the busiest.
	Busy map[string]float64 `json:"busy,omitempty"`
	// Controls covers the finite values of each gauge at the period's end, over members and clients.
	Controls map[string]Range `json:"controls,omitempty"`
	// Changes counts each "action: reason".
	Changes map[string]uint64 `json:"changes,omitempty"`
}

// Range is the least and the most of some values.
type Range struct {
	Min float64 `json:"min"`
	Max float64 `json:"max"`
}

// Widen makes the named range cover another.
func Widen(ranges map[string]Range, name string, r Range) {
	if old, found := ranges[name]; found {
		r = Range{min(old.Min, r.Min), max(old.Max, r.Max)}
	}
	ranges[name] = r
}

// Sampler cuts the measures of a process's servers or clients into periods. Its zero
// value watches nothing, and it is safe for concurrent use.
type Sampler struct {
	mu      sync.Mutex
	watched []*watched
	// These are as of the last cut.
	at, cpu, waited time.Duration
}

type watched struct {
	snapshot func() measure.Snapshot
	last     measure.Snapshot
}

// Watch adds one server's or client's measures.
func (s *Sampler) Watch(snapshot func() measure.Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watched = append(s.watched, &watched{snapshot: snapshot})
}

// WatchUntil is Watch for measures that stop counting once leftOut says so. They lose the period in which it does.
func (s *Sampler) WatchUntil(leftOut func() bool, snapshot func() measure.Snapshot) {
	var last measure.Snapshot
	s.Watch(func() measure.Snapshot {
		if !leftOut() {
			last = snapshot()
		}
		return last
	})
}

// NotePeriods records even periods that cover a span of the load, or what is left of it.
func (s *Sampler) NotePeriods(ctx context.Context, c *clock.Clock, dir, process string, from, to time.Duration) {
	c.Until(ctx, from)
	s.Cut(c.Now())
	periods := max((to-from)/periodLength, 1)
	for i := range periods {
		if end := from + (to-from)*(i+1)/periods; end > c.Now() && c.Until(ctx, end) {
			if err := (Note{At: c.Now(), Server: process, Period: s.Cut(c.Now())}).Append(dir); err != nil {
				slog.Error("cannot record measures", "error", err)
			}
		}
	}
}

// Cut returns what was measured since the last cut.
func (s *Sampler) Cut(now time.Duration) *Period {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &Period{
		Length: max(now-s.at, 1), Stages: map[string]measure.Histogram{}, Busy: map[string]float64{},
		Controls: map[string]Range{}, Changes: map[string]uint64{},
	}
	for _, w := range s.watched {
		snapshot := w.snapshot()
		p.add(snapshot, w.last)
		w.last = snapshot
	}
	cpu, waited := OwnUsage().CPU, waitedForCores()
	ran, queued := cpu-s.cpu, max(waited-s.waited, 0) // a thread may have ended
	p.noteBusy(OwnProcessors, ran, p.Length*time.Duration(runtime.GOMAXPROCS(0)))
	p.noteBusy(SharedProcessors, queued, ran+queued)
	s.at, s.cpu, s.waited = now, cpu, waited
	return p
}

func (p *Period) add(now, before measure.Snapshot) {
	for stage, h := range now.Stages {
		if h = h.Since(before.Stages[stage]); h.Events() > 0 {
			p.Stages[stage.String()] = p.Stages[stage.String()].Plus(h)
		}
	}
	for r, busy := range now.Busy {
		p.noteBusy(string(r.Kind)+"/"+r.Name, busy-before.Busy[r], p.Length)
	}
	for _, r := range now.Gauges {
		if !math.IsInf(r.Value, 0) {
			Widen(p.Controls, r.Name, Range{r.Value, r.Value})
		}
	}
	for change, n := range now.Changes {
		if n -= before.Changes[change]; n > 0 {
			p.Changes[string(change.Action)+": "+change.Reason] += n
		}
	}
}

func (p *Period) noteBusy(resource string, busy, of time.Duration) {
	if share := math.Round(1000*float64(busy)/float64(max(of, 1))) / 1000; share > p.Busy[resource] {
		// A stretch of work counts when it ends, so it may have begun in the period before.
		p.Busy[resource] = min(share, 1)
	}
}

// waitedForCores is how long this process's threads have been ready and not running.
func waitedForCores() (total time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid()) // none, where the system does not tell
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			total += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return total
}
