package sim

import (
	"slices"
	"time"
)

// restartUnderLiar ends a storm in which liars have lies to tell as leaders. Leaders are killed until a liar leads, and
// then a sound broker restarts. No later fault can do the honest brokers' work of replacing that liar.
func (r *run) restartUnderLiar() {
	leaders := func(lie string) bool {
		return slices.Contains([]string{"deny-voting", "censor", "pad-blocks", "replay-reports"}, lie)
	}
	if len(r.plan.gang()) == 0 || !slices.ContainsFunc(r.plan.lies, leaders) {
		return
	}
	for _, b := range r.brokers {
		b.keepDown(0)
	}
	for range r.keys.Cluster.Seats() {
		r.runUntil(time.Second, func() bool { return false })
		if leader := r.leader(); leader.character != lying {
			leader.kill()
			continue
		}
		pick(r.rand, slices.DeleteFunc(slices.Clone(r.brokers), func(b *brokerNode) bool { return b.character != sound })).kill()
		r.result.Fired["restart-under-liar"]++
		return
	}
}
