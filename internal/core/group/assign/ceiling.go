package assign

import (
	"sort"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// Sessions cost nothing, so a member's ceiling is ceilingRatio times the others' average.
const ceilingRatio = 2

// Ceiling returns the most lanes that one member may have, given each member's number of workers.
func Ceiling(lanes int, workers []int, spread int) int {
	all := 0
	for _, n := range workers {
		all += n
	}
	perWorker := divideUp(lanes, max(1, min(all, spread)))
	enough := sort.Search(lanes, func(ceiling int) bool {
		room := 0
		for _, n := range workers {
			room += min(ceiling, n*perWorker)
		}
		return room >= lanes
	})
	return max(enough, divideUp(ceilingRatio*lanes, ceilingRatio+Present(workers)-1))
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// Present counts the members that have workers.
func Present(workers []int) int { return quorum.Count(workers, func(n int) bool { return n > 0 }) }
