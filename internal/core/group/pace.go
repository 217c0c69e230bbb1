package group

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// RatePeriod is the time over which speeds and rates count events, so that slow ones are whole numbers too.
	RatePeriod = 1000 * time.Second
	// Standstill is the speed of a worker whose calls hang. No lane fits it, however idle.
	Standstill = 1
	// MaxSpeed keeps sums from overflowing.
	MaxSpeed = 1 << 40
	// MaxWeight does too.
	MaxWeight = 1 << 10
	// MaxPaceLanes is how many lanes a pace may name.
	MaxPaceLanes = 16
	maxPaceBytes = 32 + 16*MaxPaceLanes
)

// PacePeriod is how often a worker measures itself.
func PacePeriod(config *wire.Group) time.Duration {
	return max(time.Duration(config.GetStallAge())/20, time.Duration(reviewPeriod)/2)
}

// readPace returns nil for a commit that states none.
func readPace(env Env, commit *wire.Commit) (*wire.Pace, *wire.Refusal) {
	if len(commit.Pace) == 0 || !env.fifthRules() {
		return nil, nil
	}
	pace := &wire.Pace{}
	if len(commit.Pace) > maxPaceBytes || wire.Decode(commit.Pace, pace) != nil || pace.Speed > MaxSpeed ||
		len(pace.Lanes) > MaxPaceLanes || slices.ContainsFunc(pace.Lanes, func(l *wire.LanePace) bool { return l.Weight > MaxWeight }) {
		return nil, wire.Refuse(wire.Refusal_INVALID, "the commit's pace is malformed, or past its limits")
	}
	return pace, nil
}

func (s *session) notePace(env Env, pace *wire.Pace) {
	if pace == nil {
		return
	}
	if Behind(pace) && (!Behind(s.Pace) || pace.Speed < s.Pace.Speed/4) {
		s.BehindSince = env.Elapsed
	}
	s.Pace = pace
}

// Behind reports whether a pace says that any events wait for the worker.
func Behind(pace *wire.Pace) bool {
	return pace.GetBehind() || slices.ContainsFunc(pace.GetLanes(), func(l *wire.LanePace) bool { return l.Speed > 0 })
}

// arrivalRates estimates how fast events come to each lane, given those that came in the time since the
// last review. A lane's moving sum is steady, but it follows a step slowly and remembers the burst after
// an outage. So it counts only as far as chance can explain how the latest arrivals differ from it.
func arrivalRates(lanes []*wire.GroupLaneState, arrived []uint64, passed int64) []uint64 {
	rates := make([]uint64, len(lanes))
	var sums, expected, all uint64
	for _, l := range lanes {
		sums += l.Load
	}
	for number, l := range lanes {
		// A worker keeps the lanes that seem lightest, so what may be only luck must not make one seem so.
		luck := root(l.Load * sumScale / 2)
		rates[number] = plausible(near(l.Load, luck, sums/uint64(len(lanes))), arrived[number], 2)
		expected, all = expected+rates[number], all+arrived[number]
	}
	scale := sumScale * plausible(expected, all, 1) / max(expected, 1)
	for number, sum := range rates {
		rates[number] = max(sum*scale/sumScale*uint64(int64(RatePeriod)/passed)/(sumScale*sumDecay), Standstill+1)
	}
	return rates
}

// plausible brings a moving sum within so many standard deviations of one review's count.
func plausible(sum, count, deviations uint64) uint64 {
	return near(sumScale*sumDecay*count, sumScale*sumDecay*(deviations*root(count)+1), sum)
}

// near returns the closest to value of those within margin of centre.
func near(centre, margin, value uint64) uint64 {
	return min(max(value, centre-min(centre, margin)), centre+margin)
}

// root is about the square root.
func root(n uint64) uint64 {
	half := bits.Len64(n) / 2
	return (1<<half + n>>half) / 2
}
