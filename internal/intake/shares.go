package intake

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/fair"
	"github.com/tallyway/tallylog/internal/wire"
)

const (
	countEvery = 250 * time.Millisecond
	// minPace is the least time between one producer's small batches.
	minPace = time.Millisecond
	// goodPace is what a producer is taken to want when the budget is short.
	goodPace = 10 * time.Millisecond
	// wasteRate is the bytes a second of useless frames that a member may have checked.
	wasteRate  = 16 << 20
	wasteBurst = 64 << 20
	frameCost  = 32 << 10
	// abandonRate is the bytes a second that a member may have stored and never ordered.
	// Retention does not count those, yet they stay as long as their segments do.
	abandonRate = 1 << 20
)

// share is one member's part of the signature budget, spent by its relays.
type share struct {
	valve     *fair.Valve
	checks    *rate.Limiter
	wasted    *rate.Limiter
	abandoned *rate.Limiter
	batches   map[wire.SessionID]int // since the last count
	pace      time.Duration
}

func (s *share) spend(b *batch.Bundle) {
	checks := 1
	for i := range b.Batches {
		if b.Batches[i].Small() {
			checks++
		}
		s.batches[b.Batches[i].Session]++
	}
	s.valve.Charge(s.checks, checks)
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
	demands := make([]float64, len(ss.of))
	var producers float64
	for i, s := range ss.of {
		busy := s.busy()
		demands[i] = busy / goodPace.Seconds()
		producers += busy
	}
	// One pace for all while it is a good one. Past that, only the members with more
	// than their share of producers slow down.
	even := min(max(minPace, seconds(producers/ss.budget())), goodPace)
	level := fair.Level(ss.budget(), demands)
	for i, s := range ss.of {
		count := demands[i] * goodPace.Seconds()
		s.pace = max(even, seconds(count/level))
		// The slack covers bundles' own signatures, and producers that have just come.
		s.checks.SetLimitAt(now, rate.Limit(count/s.pace.Seconds()+ss.budget()/4))
		clear(s.batches)
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
