package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// slowSources is seven members with stores. The two liars tell lies that prove nothing against them, so workers go on trying them.
func slowSources(seed uint64) overload {
	s := besideLiars(16<<10, 6<<20)
	s.lanes, s.producers, s.workers, s.betweenMembers = 48, 7, 15, 20*time.Millisecond
	s.lies = [][]string{{"withhold"}, {"withhold-vouchers"}}[seed%2]
	return overload{script: outageBesideSlowSources, rate: 200, site: s}
}

// outageBesideSlowSources has a freeze or a loss of power, after which one or two honest members' stores are slow for a while.
func outageBesideSlowSources(l *load, rate int) []figure {
	l.plan.honestFor = l.Elapsed()
	l.phase(rate, time.Second)
	if l.rand.IntN(2) == 0 {
		l.cutPower(rate)
	} else {
		frozen := slices.Concat(l.brokers[0].servers(), l.brokers[1].servers(), l.brokers[2].servers())
		for _, s := range frozen {
			s.process.Freeze()
		}
		l.phase(rate, outageLength)
		for _, s := range frozen {
			s.process.Thaw()
		}
	}
	for _, member := range l.rand.Perm(5)[:1+l.rand.IntN(2)] {
		from, lasts := time.Duration(l.rand.IntN(3000))*time.Millisecond, time.Duration(6+l.rand.IntN(8))*time.Second
		slow := (256 << 10) << l.rand.IntN(4)
		for _, store := range l.brokers[member].stores {
			l.After(from, func() { store.Link.BytesPerSecond = slow })
			l.After(from+lasts, func() { store.Link.BytesPerSecond = l.brokerLink })
		}
		l.log.Warn("slow", "member", member, "from", from, "lasts", lasts, "bytes", slow)
	}
	began := l.Elapsed()
	l.phase(rate, 12*time.Second)
	return []figure{noted("s-to-normal", (l.heal(rate) - began).Seconds())}
}

func TestAnOutageBesideLiarsAndSlowSourcesCostsNoLane(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	for _, seed := range []uint64{3, 5} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for _, f := range slowSources(seed).measure(t, seed) {
				if !f.met() {
					t.Error(f)
				}
			}
		})
	}
}

func BenchmarkSlowSources(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		slowSources(seed).measure(b, seed)
	}
}
