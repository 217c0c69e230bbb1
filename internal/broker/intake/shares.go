package intake

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/broker/pass"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/relay"
)

const (
	countEvery = 250 * time.Millisecond
	// minPace is the least time between one producer's small batches.
	minPace = time.Millisecond
	// goodPace is what a producer is taken to want when the budget is short.
	goodPace = 10 * time.Millisecond
	// A member yields none of its share until its pace is slowPace.
	slowPace = 2 * goodPace
	// wasteRate is the bytes a second of useless frames that a member may have checked.
	wasteRate  = 16 << 20
	wasteBurst = 64 << 20
	frameCost  = 32 << 10
	// abandonRate is the bytes a second that a member may have stored and never ordered.
	// Retention does not count those, yet they stay as long as their segments do.
	abandonRate = 1 << 20
)

// share is one member's part of the signature budget, spent by its relays and by pulls of their bundles.
type share struct {
	valve     *fair.Valve
	checks    *rate.Limiter
	wasted    *rate.Limiter
	abandoned *rate.Limiter
	batches   map[wire.SessionID]int // since the last count
	pace      time.Duration
}

func (s *share) spend(b *batch.Bundle) {
	for i := range b.Batches {
		s.batches[b.Batches[i].Session]++
	}
	s.valve.Charge(s.checks, pass.ChargedChecks(b))
}

// busy counts the producers that send as often as they may. A quieter one counts in part.
func (s *share) busy() float64 {
	full := max(1, int(countEvery/max(s.pace, goodPace)))
	total := 0
	for _, n := range s.batches {
		total += min(n, full)
	}
	return float64(total) / float64(full)
}

func (s *share) waste(bytes int) { s.valve.Charge(s.wasted, frameCost+bytes) }

func (s *share) abandon(bytes int) { s.valve.Charge(s.abandoned, bytes) }

// punish charges for a frame that no honest relay sends.
func (s *share) punish() { s.waste(batch.MaxBundleBytes) }

// shares splits the cluster's budget of signatures among members, by how many
// producers each one's relays carry.
type shares struct {
	cfg     *Config
	of      []*share
	counted time.Time
}

func newShares(cfg *Config) *shares {
	ss := &shares{cfg: cfg, of: make([]*share, cfg.Trust.Cluster().Size())}
	for i := range ss.of {
		ss.of[i] = &share{
			valve:     fair.NewValve(cfg.Loop),
			checks:    rate.NewLimiter(rate.Limit(ss.budget()), int(ss.budget())),
			wasted:    rate.NewLimiter(wasteRate, wasteBurst),
			abandoned: rate.NewLimiter(abandonRate, maxUnordered),
			batches:   map[wire.SessionID]int{},
		}
	}
	ss.tick()
	return ss
}

func (ss *shares) budget() float64 {
	return float64(ss.cfg.Trust.Cluster().Config.GetSettings().GetBatchesPerSecond())
}

func (ss *shares) tick() {
	now := ss.cfg.Loop.Now()
	if now.Sub(ss.counted) < countEvery {
		return
	}
	ss.counted = now
	busy := make([]float64, len(ss.of))
	for i, s := range ss.of {
		busy[i] = s.busy()
		clear(s.batches)
	}
	for i, pace := range paces(ss.budget(), busy) {
		ss.of[i].pace = pace
		// The spare part covers bundles' own signatures, guests, and producers that have just come.
		ss.of[i].checks.SetLimitAt(now, rate.Limit(busy[i]/pace.Seconds()+ss.budget()/relay.SpareParts))
	}
}

// paces returns the pace of each member's busy producers. It is one for all while it is
// a good one. Past that, members with more than their share slow down. Those that are
// slow already then yield a part, since the slowest producers decide the worst latency.
func paces(budget float64, busy []float64) []time.Duration {
	var producers float64
	for _, n := range busy {
		producers += n
	}
	even := max(minPace, seconds(producers/budget))
	wanted := lengthen(budget, busy, slices.Repeat([]time.Duration{min(even, goodPace)}, len(busy)))
	for i, pace := range wanted {
		wanted[i] = min(even, pace+2*max(pace-slowPace, 0))
	}
	return lengthen(budget, busy, wanted)
}

// lengthen raises the wanted paces of the members that would take most of the budget.
func lengthen(budget float64, busy []float64, wanted []time.Duration) []time.Duration {
	demands := make([]float64, len(busy))
	for i := range demands {
		demands[i] = busy[i] / wanted[i].Seconds()
	}
	level := fair.Level(budget, demands)
	for i := range wanted {
		wanted[i] = max(wanted[i], seconds(busy[i]/level))
	}
	return wanted
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
