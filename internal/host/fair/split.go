package fair

import "slices"

// Level returns the most that one member may have when budget is split max-min
// fairly: those that ask for less get what they ask, and the rest share what is left.
func Level(budget float64, demands []float64) float64 {
	for i, demand := range slices.Sorted(slices.Values(demands)) {
		share := budget / float64(len(demands)-i)
		if demand >= share || i == len(demands)-1 {
			return share
		}
		budget -= demand
	}
	return budget
}
