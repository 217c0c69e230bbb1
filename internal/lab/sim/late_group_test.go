package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// lateGroup starts a second group 6 s behind. Then the load falls, so that any links have room for it.
func lateGroup(l *load, rate int) []figure {
	l.phase(rate, 3*time.Second)
	before := l.phase(rate, 3*time.Second)
	g := l.addGroup(secondGroup, 12)
	during := l.phase(rate, 12*time.Second)
	handled := float64(len(g.handled)) / 12 / float64(rate)
	l.heal(rate / 8)
	return []figure{
		noted("p99-ms-before", float64(before.p99.Milliseconds())),
		atMost("p99-ms-during", float64(during.p99.Milliseconds()), 1000),
		atLeast("share-handled", during.events/float64(rate), 0.98),
		noted("late-group/arrivals", handled),
	}
}

func lateGroupOn(link int) overload {
	return overload{script: lateGroup, rate: 1500, site: site{
		stores: 2, relays: 1, lanes: 64, producers: 16, workers: 12, eventBytes: 16 << 10, lateAfter: time.Second,
		roundTrip: time.Millisecond, brokerLink: link << 20,
	}}
}

func TestALateGroupThatTheLinksCannotCarryKeepsNoOtherASecondLate(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	for _, f := range lateGroupOn(22).measure(t, 1) {
		if !f.met() {
			t.Error(f)
		}
	}
}

func BenchmarkLateGroup(b *testing.B) {
	for _, link := range []int{22, 30, 45, 90} {
		b.Run(fmt.Sprint("MiB=", link), func(b *testing.B) {
			for seed := uint64(1); b.Loop(); seed++ {
				lateGroupOn(link).measure(b, seed)
			}
		})
	}
}
