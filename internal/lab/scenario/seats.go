package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
)

// leavingTime is how long a worker that departs still counts as using its process.
const leavingTime = time.Second

// Seats deals workers over so many processes, and returns each one's. A worker goes to the process
// that has the fewest when it joins, so with enough processes it has one to itself.
func Seats(workers []Worker, processes int) []int {
	order := make([]int, len(workers))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(workers[a].From, workers[b].From) })
	seats, seated := make([]int, len(workers)), make([][]Worker, processes)
	for _, i := range order {
		for p := range seated {
			seated[p] = slices.DeleteFunc(seated[p], func(w Worker) bool {
				return w.Ending != check.Staying && w.To+leavingTime <= workers[i].From
			})
			if len(seated[p]) < len(seated[seats[i]]) {
				seats[i] = p
			}
		}
		seated[seats[i]] = append(seated[seats[i]], workers[i])
	}
	return seats
}
