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
		// A store that has stopped is the cause, whatever its sibling last said.
		worst := slices.IndexFunc(rest, (*remote).paused)
		if worst < 0 {
			worst = slices.Index(cuts, slices.Max(cuts))
		}
		aside = append(aside, rest[worst])
		rest = slices.Delete(rest, worst, worst+1)
	}
	return aside
}

// paused reports whether the voter itself has lately heard nothing from the store.
func (r *remote) paused() bool { return r.pausedAt > 0 && r.hub.ticks-r.pausedAt <= slowAfter }

func (r *remote) cannotReach(other *remote) bool {
	return slices.Contains(r.health.CutOff, uint32(other.id))
}
