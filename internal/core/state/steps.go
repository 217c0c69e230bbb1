package state

import (
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
)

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
