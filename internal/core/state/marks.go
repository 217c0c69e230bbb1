package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// maxMarks bounds the checkpoints that a floor may later move to. A topic's each hold
	// every lane's end, and history is dropped in steps of about 2/maxMarks of what is kept.
	maxMarks = 48
	// gapSteps is how finely the gaps between marks are compared.
	gapSteps = 1 << 16
)

// marks is a floor, and the checkpoints that it may move to. Each mark is immutable.
type marks struct {
	floor *wire.RetentionMark
	above []*wire.RetentionMark // oldest first
}

func (ms *marks) newest() *wire.RetentionMark {
	if n := len(ms.above); n > 0 {
		return ms.above[n-1]
	}
	return ms.floor
}

func (ms *marks) has(height uint64) bool {
	return slices.ContainsFunc(ms.above, func(mark *wire.RetentionMark) bool { return mark.GetHeight() == height })
}

// raise moves the floor to the mark at an index.
func (ms *marks) raise(i int) {
	m := ms.above[i]
	ms.floor = &wire.RetentionMark{
		Height: m.GetHeight(), Time: m.GetTime(), BlockTime: m.GetBlockTime(), Disk: m.GetDisk(), TopicDisks: m.GetTopicDisks(),
		Leaves: m.GetLeaves(), TopicLeaves: m.GetTopicLeaves(), Inside: m.GetInside(), Ledgers: m.GetLedgers(), Churn: m.GetChurn(),
	}
	if m.GetInside() > 0 {
		ms.floor.Ends = m.GetEnds()
	}
	ms.above = slices.Delete(ms.above, 0, i+1)
}

// add appends a mark. To make room it drops the one whose neighbours are closest in bytes
// and in time, so that the rest stay evenly spread. Those that wanted names go last.
func (ms *marks) add(mark *wire.RetentionMark, wanted func(height uint64) bool) {
	if ms.above = append(ms.above, mark); len(ms.above) <= maxMarks {
		return
	}
	first, before := ms.above[0], ms.floor
	diskStep, timeStep := (mark.GetDisk()-first.GetDisk())/gapSteps+1, (mark.GetTime()-first.GetTime())/gapSteps+1
	var closest int
	var least uint64
	var spared bool
	for i, m := range ms.above[:maxMarks] {
		after := ms.above[i+1]
		gap := (after.GetDisk()-before.GetDisk())/diskStep + uint64((after.GetTime()-before.GetTime())/timeStep)
		if m.GetInside() > 0 {
			gap /= 2 // a floor between steps needs no copying
		}
		if spare := wanted != nil && wanted(m.GetHeight()); i == 0 || spared && !spare || spared == spare && gap < least {
			closest, least, spared = i, gap, spare
		}
		before = m
	}
	ms.above = slices.Delete(ms.above, closest, closest+1)
}

// A topic's oldest step between checkpoints goes only once its whole size follows it, so the disks
// must hold both. From the fourth rules no topic is cut below its size, and steps are kept small instead.

// All topics' steps together fit in the quarter that disks have to spare, if each is this share of its size.
const stepShare = 2 * farShare

// stepLimits returns what each topic may take between checkpoints before one falls. Sizes of their own can be
// tiny, so none counts for less than an equal share.
func (r *retention) stepLimits(c *identity.Cluster) []uint64 {
	settings, limits := c.Config.GetSettings(), r.sizeLimits(c)
	share := settings.GetRetentionBytes() / uint64(len(c.Config.GetTopics()))
	steps := min(max(settings.GetRetentionBytes()/settings.GetCheckpointBytes(), 1), stepShare)
	for i, limit := range limits {
		limits[i] = max(max(limit, share)/steps, minOverheadBytes)
	}
	return limits
}

// stepTaken reports whether some topic has taken a whole step since the latest checkpoint.
func (r *retention) stepTaken(env group.Env) bool {
	if env.Cluster.Rules() < identity.FourthRules || r.disk-r.latest.GetDisk() < minOverheadBytes {
		return false
	}
	for i, limit := range r.stepLimits(env.Cluster) {
		if t := &r.topics[i]; t.disk-t.newest().GetDisk() >= limit {
			return true
		}
	}
	return false
}
