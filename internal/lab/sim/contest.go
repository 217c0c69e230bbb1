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

// FairLanes holds when no member gets most lanes by opening sessions or through others'
// penalties, no penalty lasts, and no f members keep a lane that falls ever further behind.
const FairLanes check.Promise = "fair-lanes"

// contestOneIn is how rarely a run ends with a contest, which costs more than the rest of it.
const contestOneIn = 12

type contest struct {
	name  string
	lanes int
	play  func(*arena)
}

var contests = []contest{
	{"dear-commits", 1, (*arena).dearCommits},
	{"padded-commits", 1, (*arena).paddedCommits},
	{"session-flood", 32, (*arena).sessionFlood},
	{"crash-loops", 28, (*arena).crashLoops},
	{"half-pace", 8, (*arena).halfPace},
	{"timed-joins", 4, (*arena).timedJoins},
	{"slow-worker", 24, (*arena).slowWorker},
	{"feigned-room", 28, (*arena).feignedRoom},
	{"feigned-slowness", 14, (*arena).feignedSlowness},
	{"group-made-again", 2, (*arena).madeAgain},
}

// contest may end a run with an attack by hostile workers, or with a slow one.
func (r *run) contest() {
	c := r.plan.contest
	if r.failed() || c == nil {
		return
	}
	r.log.Warn("contest", "kind", c.name)
	r.result.Fired[c.name]++
	for _, n := range r.clients {
		if !n.isRelay() {
			n.dismiss()
		}
	}
	if a := r.newArena(c.lanes); !r.failed() {
		c.play(a)
	}
}

// hoard returns a hostile session that owns lane 0, with at least so many events uncommitted.
func (a *arena) hoard(events int) *modelled {
	s := a.join(a.hostile)
	s.reach = func(_ int, l *wire.GroupLaneInfo) uint64 { return l.Committed }
	a.rates[0] = events
	a.rest()
	a.rates[0] = 0
	a.playUntil(Progress, "an append never ended", func() bool { return a.info.Lanes[0].End > 0 })
	return s
}

// dearCommits sends bursts of commits that each take the most signature checks.
func (a *arena) dearCommits() {
	const shareChecks = 512
	s, n := a.hoard(1), len(a.members)
	commit := a.vouched(s, &wire.LaneCommit{Epoch: a.info.GetLanes()[0].Epoch, Offset: 1})
	commit.Vouchers = slices.Repeat(commit.Vouchers[:1], n)
	if a.rand.IntN(2) == 0 {
		commit.Vouchers[n-1] = &wire.Signed{Signature: commit.Vouchers[0].Signature}
	}
	checks := map[uint64]int{} // by height
	for range 300 {
		a.commit(s, commit, func(result *wire.Result) {
			height := result.GetHeight()
			if height > 0 && checks[height] >= shareChecks {
				a.violate(BoundedCost, "one member's commits take over %d signature checks in block %d", checks[height], height)
			}
			checks[height] += 1 + n
		})
	}
	a.play(2 * time.Second)
}

// paddedCommits commits one event at a time, in requests that history would keep whole.
func (a *arena) paddedCommits() {
	const commits, padding, allowed = 8, 300 << 10, 5 << 18
	s, kept := a.hoard(commits), 0
	for offset := uint64(1); offset <= commits && !a.failed(); offset++ {
		commit := a.vouched(s, &wire.LaneCommit{Epoch: a.info.Lanes[0].Epoch, Offset: offset})
		commit.Vouchers = append(commit.Vouchers, pick(a.rand, []*wire.Signed{
			{Body: make([]byte, padding)},
			a.brokers[a.hostile].notary.Sign(identity.DomainVoucher, &wire.Voucher{WorkerKey: make([]byte, padding)}),
		}))
		a.commit(s, commit, func(result *wire.Result) {
			if slices.ContainsFunc(result.GetGroup().GetLanes(), func(v *wire.LaneVerdict) bool { return v.To > v.From }) {
				kept += padding
			}
		})
		if a.step(); kept > allowed {
			a.violate(BoundedCost, "commits of %d events have added %d bytes to history", offset, kept)
		}
	}
}

// sessionFlood has one member's sessions wait for the others' next deploy.
func (a *arena) sessionFlood() {
	old := a.joinAll(24/(len(a.members)-1), a.honest)
	a.joinAll(48, func(m wire.Seat) bool { return m == a.hostile })
	a.replace(old)
	if held := a.lanesOf(a.hostile); held > len(a.rates)/2 && len(a.info.Penalties) == 0 {
		a.violate(FairLanes, "after a deploy, the member with the most sessions holds %d of %d lanes", held, len(a.rates))
	}
}

// crashLoops gets all members but one held back, and then replaces their workers.
func (a *arena) crashLoops() {
	a.joinAll(1, func(m wire.Seat) bool { return m == a.hostile })
	old := a.joinAll(1, a.honest)
	for range 10 {
		for _, s := range a.joinAll(1, a.honest) {
			s.leaving = true
		}
		a.play(time.Second)
	}
	a.replace(old)
	if held, even := a.lanesOf(a.hostile), len(a.rates)/len(a.members); held > 2*even {
		a.violate(FairLanes, "the one member with no crash holds %d of %d lanes", held, len(a.rates))
	}
	for start := a.Elapsed(); len(a.info.GetPenalties()) > 0 && !a.failed(); a.play(time.Second) {
		if a.Elapsed()-start > 30*arenaStallAge {
			a.violate(FairLanes, "long after their cause, there are the penalties %v", a.info.Penalties)
		}
	}
}

// halfPace has an owner commit three fifths of an ordinary lane, and keep up in its others.
func (a *arena) halfPace() {
	s := a.join(a.hostile)
	a.joinAll(1, a.honest)
	slow := slices.IndexFunc(a.info.GetLanes(), func(l *wire.GroupLaneInfo) bool { return l.Owner == s.id })
	a.rates = slices.Repeat([]int{5}, len(a.rates))
	s.reach = func(number int, l *wire.GroupLaneInfo) uint64 {
		if number == slow {
			return max(l.Committed, l.End*3/5)
		}
		return l.End
	}
	// One late lane has a stall age, or eight under earlier rules, counted while the others are on time.
	limit := a.stallAges(4, 11)
	for start, quiet := a.Elapsed(), a.Elapsed(); !a.failed() && a.info.Lanes[slow].Owner == s.id && a.Elapsed()-start < 4*limit; a.step() {
		if a.othersLate(slow) {
			quiet = a.Elapsed()
		}
		if l := a.info.Lanes[slow]; l.Moving == wire.Cause_CAUSE_NONE && min(time.Duration(l.Lag), a.Elapsed()-quiet) > limit {
			a.violate(FairLanes, "lane %d is not flooded, and its owner keeps it %v behind", slow, time.Duration(l.Lag))
		}
	}
}

// timedJoins has f members pass one lane among their idle workers. Each other lane has a worker
// of its own, so when the owner leaves, the worker with the fewest is the one that has just joined.
func (a *arena) timedJoins() {
	after := func(n int) wire.Seat { return (a.hostile + wire.Seat(n)) % wire.Seat(len(a.members)) }
	faulty := a.keys.Cluster.Faulty()
	for i := range len(a.rates) - 1 {
		a.join(after(faulty + i))
	}
	idle := func(turn int) *modelled {
		s := a.join(after(turn % faulty))
		s.reach = func(_ int, l *wire.GroupLaneInfo) uint64 { return l.Committed }
		a.rest()
		return s
	}
	holder := idle(0)
	kept := slices.IndexFunc(a.info.GetLanes(), func(l *wire.GroupLaneInfo) bool { return l.Owner == holder.id })
	a.rates = slices.Repeat([]int{2}, len(a.rates))
	// Each member has a stall age, counted while the others are on time. Under earlier rules the first has eight and the
	// second two. Each has up to one more to let go, and the group looks only twice in each.
	limit := a.stallAges(2+2*faulty, 15)
	tenure, start := between(a.rand, arenaStallAge, a.stallAges(2, 7)), a.Elapsed()
	for turn, quiet := 1, start; kept >= 0 && !a.failed() && a.info.Lanes[kept].Committed == 0 && a.Elapsed()-start < 4*limit; a.step() {
		if a.Elapsed()-start >= time.Duration(turn)*tenure {
			next := idle(turn)
			holder.leaving, holder, turn = true, next, turn+1
		}
		if a.othersLate(kept) {
			quiet = a.Elapsed()
		}
		if lag := time.Duration(a.info.Lanes[kept].Lag); min(lag, a.Elapsed()-quiet) > limit {
			a.violate(FairLanes, "f members have kept lane %d still for %v", kept, lag)
		}
	}
}

// stallAges returns so many under the seventh rules, and another number under earlier ones.
func (a *arena) stallAges(now, earlier int) time.Duration {
	if a.exported.Cluster().Rules() < identity.SeventhRules {
		now = earlier
	}
	return time.Duration(now) * arenaStallAge
}

func (a *arena) othersLate(than int) bool {
	return slices.ContainsFunc(a.info.Lanes, func(l *wire.GroupLaneInfo) bool { return l != a.info.Lanes[than] && l.Lag >= int64(arenaStallAge/2) })
}

// madeAgain deletes the group and makes another of its name, while a real worker is frozen.
func (a *arena) madeAgain() {
	a.replace(a.joinAll(1, a.honest))
	c, process := a.steadyProcess("arena-worker", a.exported.Cluster(), a.keys.Credential(a.plan.member(int(a.hostile)), identity.Worker))
	joins := 0
	c.Loop.Post(func() {
		observer := worker.Observer{Joined: func(wire.WorkerID) { joins++ }}
		worker.Run(worker.Config{Client: c, Group: arenaName, Observer: observer}, 1, func(worker.Call, func(error)) func(wire.Cause) { return nil })
	})
	if !a.runUntil(calmLimit, func() bool { return joins > 0 }) {
		a.violate(Progress, "a worker cannot join")
	}
	process.Freeze()
	a.change(false, func(c *wire.Cluster) { c.Groups = c.Groups[:len(c.Groups)-1] })
	a.change(true, func(c *wire.Cluster) { a.addGroup(c, pick(a.rand, []wire.TopicID{a.topic, sandboxTopic})) })
	process.Thaw()
	if a.play(2 * time.Second); joins > 1 {
		a.violate(OneGroup, "a worker of a deleted group has joined the next of its name")
	}
}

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
	a.playUntil(LanesOnTime, "lanes are late, though workers have room", func() bool {
		return len(a.info.GetWorkers()) >= workers && !slices.ContainsFunc(a.info.GetLanes(), late)
	})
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
	if number := slices.IndexFunc(a.info.GetLanes(), asked); number >= 0 {
		epoch := a.info.Lanes[number].Epoch
		a.playUntil(FairLanes, "a worker that feigns slowness keeps a lane that was asked for", func() bool { return a.info.Lanes[number].Epoch != epoch })
	}
}
