package hub

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// setAside returns the listed stores that must count as unlisted for any home to serve. A home needs
// all its siblings, so one store that only the voter reaches would otherwise stop them all.
func setAside(listed []*remote) (aside []*remote) {
	for rest := slices.Clone(listed); len(rest) > 1; {
		cuts := make([]int, len(rest))
		for i, r := range rest {
			cuts[i] = quorum.Count(rest, func(other *remote) bool { return r.cannotReach(other) || other.cannotReach(r) })
		}
		if slices.Contains(cuts, 0) {
			break
		}
		worst := slices.Index(cuts, slices.Max(cuts))
		aside = append(aside, rest[worst])
		rest = slices.Delete(rest, worst, worst+1)
	}
	return aside
}

// cannotReach is false of a store that the voter has not heard from either. That one is about to be dropped, or to answer.
func (r *remote) cannotReach(other *remote) bool {
	paused := other.pausedAt > 0 && r.hub.ticks-other.pausedAt <= slowAfter
	return !paused && slices.Contains(r.health.CutOff, uint32(other.id))
}
