package intake

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/protocol/credit"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

const (
	// wasteRate is the bytes a second of useless frames that a member may have checked.
	wasteRate  = 16 << 20
	wasteBurst = 64 << 20
	frameCost  = 32 << 10
	// abandonRate is the bytes a second that a member may have stored and never ordered.
	// Retention does not count those, so this bounds the copying that frees their segments.
	abandonRate = 1 << 20
	// smallBundle is well under the size at which a relay sends one without waiting for its pace.
	smallBundle = credit.MinGrant / 4
)

// share is one member's part of the signature budget, spent by its relays and by pulls of their bundles.
type share struct {
	valve     *fair.Valve
	checks    *rate.Limiter
	small     *rate.Limiter // bundles
	wasted    *rate.Limiter
	abandoned *rate.Limiter
	overdraft *rate.Limiter          // pulls of eager bundles
	early     *rate.Limiter          // bytes past both a gap and the window
	batches   map[wire.SessionID]int // since the last count
	commits   int                    // the checks of commits in batches, likewise
	weight    float64                // of its events since the last tick
	counted   time.Time
	busy      float64 // producers, at that count
	slow      bool    // the next count spans two paces
	pace      time.Duration
}

func (s *share) spend(b *batch.Bundle) {
	for i := range b.Batches {
		s.batches[b.Batches[i].Session]++
		s.commits += b.Batches[i].CommitChecks()
	}
	s.weight += tempo.Weight(b.EventCount(), b.Size())
	s.valve.Charge(s.checks, pass.ChargedChecks(b))
	if b.Size() < smallBundle {
		s.valve.Charge(s.small, 1)
	}
}

// count returns how many producers are busy. Those that are held, or paced more slowly than
// the counts, have not gone. Taking them for gone would shorten their pace and cut their allowance.
func (s *share) count(now time.Time, budget float64) float64 {
	busy, over := credit.Busy(s.batches, s.pace), now.Sub(s.counted)
	if s.slow {
		if busy = credit.BusyOver(budget, busy, over); over < 2*min(s.pace, credit.SlowestPace) {
			return max(busy, s.busy)
		}
	}
	// Commits count for as many producers as would need their checks.
	busy += float64(s.commits) * min(s.pace, over).Seconds() / over.Seconds()
	s.commits = 0
	if s.valve.InDebt() {
		busy = max(busy, s.busy)
	}
	clear(s.batches)
	s.busy, s.counted, s.slow = busy, now, s.pace > credit.CountEvery/2
	return busy
}

func (s *share) waste(bytes int) { s.valve.Charge(s.wasted, frameCost+bytes) }

func (s *share) abandon(bytes int) { s.valve.Charge(s.abandoned, bytes) }

func (s *share) turnAway(bytes int) { s.valve.Charge(s.early, frameCost+bytes) }

// punish charges for a frame that no honest relay sends.
func (s *share) punish() { s.waste(batch.MaxBundleBytes) }

// shares splits the cluster's budget of signatures among members, by how many
// producers each one's relays carry.
type shares struct {
	cfg     *Config
	members wire.PerMember[share]
	growth  credit.Growth
	counted time.Time
}

func newShares(cfg *Config) *shares {
	ss := &shares{cfg: cfg}
	// So that a relay's first status already has its pace.
	cluster := cfg.Trust.Cluster()
	for _, seat := range cluster.Roster().Held() {
		ss.of(cluster.MemberAt(seat))
	}
	ss.tick(0)
	return ss
}

func (ss *shares) of(member wire.MemberID) *share {
	return ss.members.OrNew(member, func() *share {
		return &share{
			valve:     fair.NewValve(ss.cfg.Loop),
			checks:    rate.NewLimiter(rate.Limit(ss.budget()), credit.Burst(int(ss.budget()))),
			small:     rate.NewLimiter(rate.Inf, control.Window*ss.streams()),
			wasted:    rate.NewLimiter(wasteRate, wasteBurst),
			abandoned: rate.NewLimiter(abandonRate, maxUnordered),
			overdraft: rate.NewLimiter(overdraftRate, backlogBundles),
			early:     rate.NewLimiter(wasteRate/2, credit.MinWindow),
			batches:   map[wire.SessionID]int{},
		}
	})
}

func (ss *shares) budget() float64 {
	return float64(ss.cfg.Trust.Cluster().BatchBudget())
}

func (ss *shares) streams() int {
	return int(ss.cfg.Trust.Cluster().Config.GetSettings().GetMaxStreams())
}

// takeWeight returns that of all events since the last call.
func (ss *shares) takeWeight() (weight float64) {
	for _, s := range ss.members.All() {
		weight, s.weight = weight+s.weight, 0
	}
	return weight
}

func (ss *shares) tick(queueing time.Duration) {
	now := ss.cfg.Loop.Now()
	if now.Sub(ss.counted) < credit.CountEvery {
		return
	}
	all := ss.members.Values()
	busy := make([]float64, len(all))
	for i, s := range all {
		busy[i] = s.count(now, ss.budget())
	}
	ss.counted = now
	paces := credit.BudgetPaces(credit.Batches(ss.budget()), busy)
	allowed := paces
	if c := ss.cfg.Trust.Cluster(); c.Rules() >= identity.FifthRules { // earlier builds would hold the relays
		paces, allowed = ss.growth.Paces(credit.Batches(ss.budget()), c.Faulty(), busy, queueing)
	}
	for i, pace := range paces {
		all[i].pace = pace
		// No honest relays pass the first bound, and the brokers that a hostile one leaves out must pull each.
		streams := min(rate.Limit(ss.streams()), pull.AssuredRate(ss.cfg.Trust.Cluster())/rate.Every(credit.MinGap))
		all[i].small.SetLimitAt(now, streams*rate.Every(credit.MinGap))
		all[i].small.SetBurstAt(now, int(streams*control.Window))
		all[i].checks.SetLimitAt(now, rate.Limit(credit.Checks(ss.budget(), busy[i]/min(pace, allowed[i]).Seconds())))
	}
}

// What one block orders leaves the disks only as a whole, once a topic's whole size follows it. So
// a broker that has no room for both reports a backlog in portions, and checkpoints fall between them.

// portion cuts the streams' synced runs down to about checkpoint_bytes, if it must, and reports whether it did.
// Each stream has an equal share, and keeps its first bundle, so that all brokers' portions overlap.
func (ss *streams) portion(all []*wire.Holding, total uint64) (cut bool) {
	settings := ss.cfg.Trust.Cluster().Config.GetSettings()
	if total <= settings.GetCheckpointBytes() {
		return false
	}
	// The figure may be from before these bundles were written.
	if room := ss.cfg.Room(); room-min(room, total) >= settings.GetRetentionBytes() {
		return false
	}
	share := settings.GetCheckpointBytes() / uint64(len(all))
	for i, h := range all {
		s := ss.open[wire.StreamID(h.Stream)]
		for n, bytes := 0, uint64(0); n < len(h.Hashes)/proof.Size; n++ {
			if bytes += s.slots[h.First+uint64(n)][0].mostBytes(); n > 0 && bytes > share {
				all[i], cut = &wire.Holding{Stream: h.Stream, First: h.First, Hashes: h.Hashes[:n*proof.Size]}, true
				break
			}
		}
	}
	return cut
}

// mostBytes takes a bundle that is only on disk for the largest.
func (h *held) mostBytes() uint64 { return uint64(cmp.Or(h.size(), batch.MaxBundleBytes)) }
