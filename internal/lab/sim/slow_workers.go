package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// LanesOnTime holds when a slow worker's lanes go to colleagues that have room.
const LanesOnTime check.Promise = "lanes-on-time"

// laneRate is in events a step, and laneSpeed the same as a worker would state it.
const (
	laneRate  = 4
	laneSpeed = uint64(laneRate * group.RatePeriod / arenaStep)
)

// slowWorker has three real workers of one member, so that the stall rules cannot stand in. One then
// gets a third of the handler or link that it needs, or hangs.
func (a *arena) slowWorker() {
	const workers = 3
	perEvent, link, lost := make([]time.Duration, workers), &simhost.Link{BytesPerSecond: 1 << 30}, 0
	for i := range workers {
		c, process := a.steadyProcess(fmt.Sprint("arena-worker-", i), a.exported.Cluster(), a.keys.Credential(a.plan.member(0), identity.Worker))
		defer process.Kill()
		if i == 0 {
			process.Machine.Link = link
		}
		c.Loop.Post(func() {
			observer := worker.Observer{Lost: func(*worker.Lane, wire.Cause) { lost++ }}
			worker.Run(worker.Config{Client: c, Group: arenaName, Observer: observer}, laneRate, func(call worker.Call, done func(error)) func(wire.Cause) {
				c.Loop.After(perEvent[i]*time.Duration(len(call.Events)), func() { done(nil) })
				return nil
			}).MaxCalls = 1
		})
	}
	a.rates = slices.Repeat([]int{laneRate}, len(a.rates))
	a.awaitOnTime(workers)
	received, since := link.Received, a.Elapsed()
	switch a.play(time.Second); a.rand.IntN(3) {
	case 0:
		perEvent[0] = 3 * workers * arenaStep / time.Duration(laneRate*len(a.rates))
	case 1:
		perEvent[0] = time.Hour
	default:
		link.BytesPerSecond = int(float64(link.Received-received)/max(a.Elapsed()-since, time.Second).Seconds()/3) + 1
	}
	lost = 0
	a.play(8 * time.Second)
	a.awaitOnTime(0)
	if a.play(8 * time.Second); lost > 2*len(a.rates) {
		a.violate(check.FewestMoves, "one slow worker has caused %d moves of %d lanes", lost, len(a.rates))
	}
}

// awaitOnTime plays until the group has at least so many workers, and no lane is late.
func (a *arena) awaitOnTime(workers int) {
	late := func(l *wire.GroupLaneInfo) bool { return l.Committed == 0 || l.Lag > int64(2*arenaStallAge) }
	for start := a.Elapsed(); !a.failed() && (len(a.info.GetWorkers()) < workers || slices.ContainsFunc(a.info.GetLanes(), late)); a.step() {
		if a.Elapsed()-start > calmLimit {
			a.violate(LanesOnTime, "workers have room, and the group stands at %v", a.info)
		}
	}
}

// feignedRoom has one member claim any speed, while the others are behind.
func (a *arena) feignedRoom() {
	a.join(a.hostile).pace = &wire.Pace{Speed: group.MaxSpeed}
	for _, s := range a.joinAll(1, a.honest) {
		s.pace = &wire.Pace{Speed: laneSpeed, Behind: true}
	}
	a.rates = slices.Repeat([]int{laneRate}, len(a.rates))
	if a.play(4 * time.Second); a.lanesOf(a.hostile) > len(a.rates)/2 && len(a.info.Penalties) == 0 {
		a.violate(FairLanes, "the member that claims to have room holds %d of %d lanes", a.lanesOf(a.hostile), len(a.rates))
	}
}

// feignedSlowness has a worker say that it is behind, and then go on with the lanes that no longer count as its member's.
func (a *arena) feignedSlowness() {
	s := a.join(a.hostile)
	a.joinAll(1, a.honest)
	a.rates = slices.Repeat([]int{laneRate}, len(a.rates))
	s.pace, s.clings = &wire.Pace{Speed: group.Standstill, Behind: true}, true
	asked := func(l *wire.GroupLaneInfo) bool { return l.Moving == wire.Cause_CAUSE_LOAD && l.Committed > 0 }
	a.play(3 * time.Second)
	number := slices.IndexFunc(a.info.GetLanes(), asked)
	if number < 0 {
		return
	}
	for start, epoch := a.Elapsed(), a.info.Lanes[number].Epoch; !a.failed() && a.info.Lanes[number].Epoch == epoch; a.step() {
		if a.Elapsed()-start > calmLimit {
			a.violate(FairLanes, "a worker that feigns slowness keeps a lane that was asked for: %v", a.info.Lanes[number])
		}
	}
}
