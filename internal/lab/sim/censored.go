package sim

import (
	"slices"
	"time"
)

// restartUnderLiar has leaders resign until a liar leads, and then restarts a sound broker,
// whose rejoin is so at that liar's mercy.
func restartUnderLiar(r *run, _ time.Duration) string {
	if len(r.plan.gang()) == 0 {
		return ""
	}
	var step func(left int)
	step = func(left int) {
		leader := r.brokers[r.witness.term%uint64(r.keys.Cluster.Size())]
		switch {
		case r.calm || left == 0:
		case leader.character == lying:
			pick(r.rand, slices.DeleteFunc(slices.Clone(r.brokers), func(b *brokerNode) bool { return b.character != sound })).kill()
		default:
			leader.resign(superviseEvery)
			r.After(8*superviseEvery, func() { step(left - 1) })
		}
	}
	step(r.keys.Cluster.Size())
	return "each leader up to a liar"
}
