package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// manyQuietLanes has machines so busy that each step from one to another takes 50 ms.
var manyQuietLanes = site{stores: 2, relays: 1, lanes: 4096, producers: 4, workers: 12, eventBytes: 256, roundTrip: 100 * time.Millisecond, lateAfter: time.Second}

// slowRounds has steps of 70 ms, so that a backlog that is read a few lanes at a time grows faster than it is read.
var slowRounds = site{stores: 2, relays: 1, lanes: 4096, producers: 4, workers: 12, eventBytes: 256, roundTrip: 140 * time.Millisecond, lateAfter: time.Second}

// fullCores has a p99 of over a second at 4,000 events a second, with no fault.
var fullCores = site{stores: 2, relays: 1, lanes: 4096, producers: 4, workers: 12, eventBytes: 1 << 10, roundTrip: 4 * time.Millisecond, lateAfter: time.Second, slower: 30, sharedCores: 4}

// backlogOnEveryLane has workers come and go just after a loss of power, while the load goes on.
func backlogOnEveryLane(l *load, rate int) []figure {
	g := l.groups[0]
	l.phase(rate, 3*time.Second)
	read := l.readByWorkers()
	before := l.phase(rate, 2*time.Second)
	fresh := float64(l.readByWorkers()-read) / (2 * before.events)
	read, handled := l.readByWorkers(), len(g.handled)
	poweredAt, _ := l.cutPower(rate)
	backlog := l.behind()
	for _, n := range g.workers[:3] {
		l.phase(rate, time.Second)
		leave(n, 0)
	}
	normal := l.heal(rate) - poweredAt
	return []figure{
		noted("p99-ms-before", float64(before.p99.Milliseconds())),
		atMost("bytes-for-a-late-event/fresh", float64(l.readByWorkers()-read)/float64(len(g.handled)-handled)/fresh, 1.5),
		atMost("share-of-backlog-left", float64(l.behind())/float64(backlog), 0.2),
		atMost("s-to-normal", normal.Seconds(), afterOutage.Seconds()),
	}
}

// readByWorkers returns the bytes that the first group has had from its sources.
func (l *load) readByWorkers() (bytes int) {
	for _, n := range l.groups[0].workers {
		for _, usage := range n.usages {
			for member := range l.brokers {
				bytes += usage.With(simhost.Party{Channel: delivery.Channel.Name, Member: wire.MemberID(member)}).Read
			}
		}
	}
	return bytes
}

func TestWorkersKeepTheirLanesThroughABacklogOnCoresThatWereAlreadyFull(t *testing.T) {
	known.Race(t) // six seeds of seven show it
	t.Parallel()
	for _, f := range (overload{script: backlogOnEveryLane, rate: 4000, site: fullCores}).measure(t, 3) {
		if f.unit != "s-to-normal" && !f.met() { // events were late from the start
			t.Error(f)
		}
	}
}
