// Package quorum weighs what several brokers say, when some of them may lie. For Reached and
// Median the caller gives one value for each broker, and takes the sizes from identity.Cluster.
package quorum

import (
	"cmp"
	"slices"
)

// Count returns how many entries pass a test.
func Count[T any](list []T, test func(T) bool) (n int) {
	for _, x := range list {
		if test(x) {
			n++
		}
	}
	return n
}

// Reached returns the highest value that need of the values reach. With a need of f+1,
// no liars can raise it above every honest one. With fewer values than that, as just after a roster has grown, it is zero.
func Reached[T cmp.Ordered](need int, values []T) (reached T) {
	if len(values) < need {
		return reached
	}
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	return sorted[len(sorted)-need]
}

// Median returns the middle value, or the higher of the middle two. Among 2f+1 or more,
// it lies between two honest ones.
func Median[T cmp.Ordered](values []T) T { return Reached((len(values)+1)/2, values) }
