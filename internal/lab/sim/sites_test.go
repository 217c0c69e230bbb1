package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// These are the sites, round trips and shares of scenarios/four-sites.toml. The leader is at site 1.
var (
	siteOf       = []int{1, 0, 2, 3, 1, 0, 2}
	betweenSites = [][]time.Duration{{0, 20, 45, 65}, {20, 0, 30, 55}, {45, 30, 0, 40}, {65, 55, 40, 0}}
	producersOf  = []int{12, 9, 7, 5, 4, 3, 2}
)

func atLeadersSite(member int) bool { return siteOf[member] == 1 }

// spread moves the members to their sites, and gives them clients. None of the workers is at the leader's site.
func (l *load) spread(relays []int) {
	for m, site := range siteOf {
		for other, otherSite := range siteOf {
			l.RoundTrips[m][other] = betweenSites[site][otherSite] * time.Millisecond
		}
		for range relays[m] {
			l.addClient(relayAddress(len(l.clients)), m, identity.Relay, startRelay)
		}
	}
	l.pass(time.Second)
	for m, producers := range producersOf {
		for range producers {
			o := &outbox{run: l.run, index: len(l.outboxes)}
			l.outboxes, l.offered = append(l.outboxes, o), append(l.offered, nil)
			l.addClient(o.name(), m, identity.Producer, o.open)
		}
		if !atLeadersSite(m) {
			l.addWorker(l.groups[0], wire.MemberID(m), 0)
			l.addWorker(l.groups[0], wire.MemberID(m), 0)
		}
	}
	l.pass(2 * time.Second)
}

// handledFrom returns the handlings of some members' events, timed from a moment. It leaves out those due before.
func (l *load) handledFrom(members func(int) bool, since time.Duration) (handled []handling) {
	offsets := make([]uint64, l.lanes)
	for _, h := range l.groups[0].handled {
		key, _ := l.delivered[h.lane][offsets[h.lane]].KeyValue()
		offsets[h.lane]++
		if h.at -= since; h.due() >= 0 && members(int(l.outboxes[parseRowID(key).outbox].sessions[0].client.Credential.Member)) {
			handled = append(handled, h)
		}
	}
	return handled
}

// cutOff silences those of some nodes that are at the leader's site.
func (l *load) cutOff(nodes []*node) {
	var lost []*simhost.Machine
	for _, n := range nodes {
		if atLeadersSite(n.Site) {
			lost = append(lost, n.Machine)
		}
	}
	l.Partition(lost...)
}

// siteReturns cuts off the leader's site for 4 s, and goes on for so many seconds after that. Each member has
// one link for its stores, which carries so many tenths of the load. It logs the p99 of the other members' events by second,
// and returns the worst before the return and after it.
func siteReturns(t testing.TB, seed uint64, seconds time.Duration, tenths int) (before, after time.Duration) {
	const rate, eventBytes, lost = 600, 32 << 10, 4
	s := site{
		characters: slices.Repeat([]character{sound}, 7), stores: 2, lanes: 30, eventBytes: eventBytes,
		roundTrip: 200 * time.Microsecond, betweenMembers: 65 * time.Millisecond, brokerLink: rate * eventBytes * tenths / 10,
	}
	result := playLoad(seed, s, func(l *load) {
		for _, b := range l.brokers {
			b.Link, b.stores[1].Link = nil, b.stores[0].Link
		}
		l.spread([]int{4, 3, 2, 2, 1, 1, 1})
		nodes, began := slices.Clone(l.clients), l.Elapsed()
		for _, s := range l.servers() {
			nodes = append(nodes, s.node)
		}
		l.phase(rate, time.Second)
		l.cutOff(nodes)
		l.phase(rate, lost*time.Second)
		l.Heal()
		l.phase(rate, time.Second)
		carried := l.phase(rate, (seconds-1)*time.Second).events / rate
		others := p99BySecond(l.handledFrom(func(m int) bool { return !atLeadersSite(m) }, began))
		before, after = slices.Max(others[:1+lost]), slices.Max(others[1+lost:])
		t.Logf("seed %d: %v, and %.2f times the load was carried after the return", seed, others, carried)
		if l.lanesLost > 0 {
			t.Errorf("%d lanes were lost", l.lanesLost)
		}
	})
	for _, v := range result.Violations {
		t.Error(v)
	}
	return before, after
}

func TestASitesReturnKeepsNoOtherMemberASecondLate(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	if _, worst := siteReturns(t, 1, 3, 14); worst > time.Second {
		t.Errorf("other members' events had a p99 of %v", worst)
	}
}

func TestASitesLossAndReturnOnNearlyFullLinksKeepNoOtherMemberASecondLate(t *testing.T) {
	known.Race(t) // it misses narrowly
	t.Parallel()
	if before, after := siteReturns(t, 1, 3, 11); max(before, after) > time.Second {
		t.Errorf("other members' events had a p99 of %v before the return, and %v after", before, after)
	}
}

// BenchmarkSiteReturns plays one seed an iteration.
func BenchmarkSiteReturns(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		siteReturns(b, seed, 10, 14)
	}
}
