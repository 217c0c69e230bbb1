package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// slowStores gives some members' stores one core each, which is mostly spent on the bytes that they send.
func slowStores(members []*brokerNode, slower time.Duration) {
	costs := simhost.ServerCosts(slower)
	costs.ReadKiB, costs.SentKiB = 10*costs.ReadKiB, 400*costs.SentKiB
	for _, b := range members {
		for _, store := range b.stores {
			if store.Cores == nil {
				store.Cores = &simhost.Cores{Count: 1}
			}
			store.Cores.Costs = costs
		}
	}
}

// undelivered counts the acknowledged events that the first group has yet to handle.
func (l *load) undelivered() int { return l.result.Acknowledged - len(l.groups[0].handled) }

// lastingOverload leaves two sound members of seven. Two liars take appends at once and are no use as sources, and three
// members' stores can deliver about three quarters of the load. One of the sound members loses a store on the way.
func lastingOverload(l *load, rate int) []figure {
	const seconds, span, wipeAt = 54, 18, 20
	for _, s := range l.servers() {
		s.Disk.SetCapacity(160 << 20)
	}
	disks := new(diskWatch)
	disks.sample(l)
	l.plan.honestFor = l.Elapsed()
	slowStores(l.brokers[:5], 1)
	l.phase(rate, 2*time.Second)
	slowStores(l.brokers[2:5], 6)
	rates, most := make([]float64, seconds/span), 0
	for second := range seconds {
		if wiped := l.brokers[1].stores[0]; second == wipeAt {
			wiped.keepDown(2 * time.Second)
			wiped.wipeUnnoticed(2 * time.Second)
		}
		rates[second/span] += l.phase(rate, time.Second).events / span
		most = max(most, l.undelivered())
	}
	slowStores(l.brokers[2:5], 1)
	ended := l.Elapsed()
	l.runUntil(healLimit, func() bool { return l.undelivered() < rate/10 })
	level, peak := l.Elapsed()-ended, slices.Max(rates)
	normal := l.heal(rate) - ended
	return []figure{
		atLeast("peak-events/s", peak, 250),
		noted("mean", (rates[0]+rates[1]+rates[2])/3),
		noted("first/peak", rates[0]/peak), // a backlog forms before appends give way, and it costs more to send
		atLeast("later/peak", slices.Min(rates[1:])/peak, 0.9),
		atMost("s-of-backlog", float64(most)/peak, 8),
		atMost("low-samples", float64(disks.low), 0),
		atMost("s-to-level", level.Seconds(), 3),
		atMost("s-to-normal", normal.Seconds(), 20),
		atMost("lanes-lost-but-for-load", float64(l.lanesLost-l.lanesShed), 0),
	}
}

func smallBesideLiars() site {
	s := besideLiars(8<<10, 0)
	s.lanes, s.producers, s.workers, s.betweenMembers = 40, 14, 10, 10*time.Millisecond
	s.spoolBytes, s.checkpointBytes, s.retention, s.oneGroup = 2<<20, 4<<20, 32<<20, true
	return s
}

var lasting = overload{script: lastingOverload, rate: 400, site: smallBesideLiars(), knownBugs: []string{"later/peak", "lanes-lost"}}

func TestAppendsGiveWayToDeliveryUnderALastingOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	lasting.require(t)
}

// Many seeds miss one of these goals, and any change picks others. See journal/decisions/window-on-the-backlog.md.
func TestDeliveryIsSteadyUnderALastingOverload(t *testing.T) {
	known.Race(t)
	for seed := uint64(1); seed <= 8; seed++ {
		for _, f := range lasting.measure(t, seed) {
			if !f.met() && slices.Contains(lasting.knownBugs, f.unit) {
				t.Fatal(f)
			}
		}
	}
}

// BenchmarkLastingOverload plays one seed an iteration.
func BenchmarkLastingOverload(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		lasting.measure(b, seed)
	}
}

func TestNeitherASlowGroupNorOneSlowMemberSlowsAppends(t *testing.T) {
	t.Parallel()
	const rate, seconds = 200, 16
	for name, trouble := range map[string]func(*load){
		"every member's workers are slow": func(l *load) {
			for member := range l.brokers {
				l.addWorker(l.groups[0], wire.MemberID(member), 200*time.Millisecond)
			}
		},
		"one member's stores are too": func(l *load) {
			for member := range l.brokers {
				l.addWorker(l.groups[0], wire.MemberID(member), 200*time.Millisecond)
			}
			slowStores(l.brokers[3:], 40)
		},
		"the workers come late": func(l *load) {
			l.After(seconds/2*time.Second, func() { l.addWorkers(l.groups[0], 4) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := func(l *load, rate int) []figure {
				trouble(l)
				l.phase(rate, 3*time.Second)
				began := l.Elapsed()
				l.phase(rate, (seconds-3)*time.Second)
				waited := max(l.backlogAt-began, 0)
				slowStores(l.brokers[3:], 1)
				for _, slow := range l.groups[0].workers {
					slow.gone = true
					slow.kill()
				}
				l.addWorkers(l.groups[0], 4)
				return []figure{atMost("s-until-no-append-was-late", waited.Seconds(), 0)}
			}
			s := site{stores: 2, relays: 1, lanes: 16, producers: 4, eventBytes: 4 << 10, roundTrip: 4 * time.Millisecond, lateAfter: 500 * time.Millisecond}
			overload{script: script, rate: rate, site: s}.require(t)
		})
	}
}
