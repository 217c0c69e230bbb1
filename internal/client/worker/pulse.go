package worker

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// These are tenths of the session timeout. A heartbeat may take the difference to be answered
// before calls pause.
const (
	periodTenths = 3
	leaseTenths  = 8
	// A worker is slow if a heartbeat that was due so long ago is not yet answered by n-f brokers.
	slowTenths = 1
)

// beatInstants is how many instants of a period heartbeats gather at. More would save less, and fewer would make long bursts.
const beatInstants = 18

// slowBeats is how many heartbeats say so after each such one.
const slowBeats = 8

// pulse sends one session's heartbeats, and learns its assignments and its lease.
type pulse struct {
	links   *links
	worker  wire.WorkerID
	began   time.Time
	tenth   time.Duration // of the session timeout
	timer   loop.Timer
	next    time.Time // when a heartbeat is due
	slowFor int       // heartbeats
	// assigned gets each newer assignment. resumed says that a lapsed lease is good again.
	assigned func(*wire.Assignment)
	resumed  func()
	// served says whether events and commits can pass.
	served func() wire.Heartbeat_Reach

	retry     bool // the session before ended by silence
	ableBeats int  // those at which it was not stranded
	echoed    bool // some broker has disregarded one

	brokers []brokerWord
	version uint64 // of the assignment in force
	sleep   sleep
	// lease is atomic for users that work off the loop. It is never nil.
	lease atomic.Pointer[Lease]
}

// brokerWord is what one broker last said.
type brokerWord struct {
	version uint64
	hash    proof.Hash // of its assignment
	// answered is its last answer. That becomes promised once the worker has caught up with the broker's assignment.
	answered, promised promise
	trip               time.Duration // until that answer was read
	echoed             time.Time     // when the last heartbeat was sent that it only echoed
}

func (ls *links) startPulse(worker wire.WorkerID, timeout time.Duration, assigned func(*wire.Assignment), resumed func(), served func() wire.Heartbeat_Reach) *pulse {
	p := &pulse{
		links: ls, worker: worker, began: ls.client.Loop.Now(), tenth: timeout / 10,
		assigned: assigned, resumed: resumed, served: served, retry: ls.silenced, brokers: make([]brokerWord, len(ls.links)),
	}
	if ls.pulse = p; ls.silenced {
		p.slowFor = slowBeats
	}
	p.lease.Store(&Lease{})
	p.beat(p.began)
	return p
}

func (p *pulse) stop() {
	p.timer.Stop()
	p.links.pulse = nil
	p.lease.Store(&Lease{})
}

func (p *pulse) now() time.Time { return p.links.client.Loop.Now() }

func (p *pulse) leased() bool { return p.lease.Load().Holds(p.links.client.Loop) }

func (p *pulse) heartbeat() *wire.Heartbeat {
	now := p.now()
	p.sleep.note(now, p.links.client.Loop.Wall(), p.tenth/4)
	return &wire.Heartbeat{Worker: uint64(p.worker), Stamp: int64(now.Sub(p.began)), Slow: p.slowFor > 0, Reach: p.reach(), Promise: int64(p.needs())}
}

// beat sends the heartbeat that was due then, and sees how soon it is answered.
func (p *pulse) beat(due time.Time) {
	l, sent := p.links.client.Loop, p.now()
	if p.slowFor = max(p.slowFor-1, 0); sent.Sub(due) > slowTenths*p.tenth {
		p.slowFor = slowBeats
	}
	if p.reach() == wire.Heartbeat_ENOUGH {
		p.ableBeats++
	}
	reached := p.send()
	// Workers whose calendars agree beat at the same few instants, so a broker wakes once for many.
	period := periodTenths * p.tenth
	p.next = sent.Add(period - time.Duration(wire.Time(l.Wall()))%(period/beatInstants))
	p.timer = l.After(slowTenths*p.tenth, func() {
		need := p.links.client.Trust.Cluster().Quorum()
		// Brokers that are out of reach are no sign of slowness.
		if reached >= need && quorum.Count(p.brokers, func(word brokerWord) bool { return !word.answered.sent.Before(sent) }) < need {
			known := p.slowFor > 0
			if p.slowFor = slowBeats; !known {
				p.send() // while it still can
			}
		}
		p.timer = l.After(p.next.Sub(p.now()), func() { p.beat(p.next) })
	})
}

// beatIfOverdue is for a loop that is working through a backlog of frames, behind which the timer waits.
func (p *pulse) beatIfOverdue() {
	if p.links.pulse == p && p.now().Sub(p.next) > slowTenths*p.tenth {
		p.timer.Stop()
		p.beat(p.next)
	}
}

// send returns how many brokers it has connections to.
func (p *pulse) send() (reached int) {
	head := wire.Encode(p.heartbeat())
	for _, link := range p.links.links {
		if conn := link.Conn(); conn != nil {
			conn.Send(head)
			reached++
		}
	}
	return reached
}

func (p *pulse) receive(broker int, update *wire.PresenceUpdate, hash proof.Hash) {
	word := &p.brokers[broker]
	if wire.WorkerID(update.Answer.GetWorker()) == p.worker {
		word.answered = p.promiseOf(update.Answer)
		word.trip = p.now().Sub(word.answered.sent)
	}
	if wire.WorkerID(update.Echo.GetWorker()) == p.worker {
		word.echoed, p.echoed = p.began.Add(time.Duration(update.Echo.Stamp)), true
	}
	if a := update.Assignment; wire.WorkerID(a.GetWorker()) == p.worker {
		word.version, word.hash = a.Version, hash
		if a.Version > p.version && p.witnessed(hash) {
			p.version, p.links.silenced = a.Version, a.Ended == wire.Cause_CAUSE_SILENCE
			if p.slowFor > 0 {
				p.send() // until brokers hear from it, a new lane cuts its longer timeout short
			}
			if p.links.silenced {
				p.links.noteSilenced(p)
			}
			p.assigned(a)
		}
	}
	if p.links.pulse == p {
		p.renew()
	}
}

// hungUp forgets a broker's promise, since it no longer waits out the session timeout.
func (p *pulse) hungUp(broker int) {
	word := &p.brokers[broker]
	brief := p.needs() < p.timeout()
	if *word = (brokerWord{version: word.version, hash: word.hash}); brief && p.needs() >= p.timeout() {
		p.send() // to show that it has outlived its member's broker
	}
	p.renew()
}

func (p *pulse) witnessed(hash proof.Hash) bool {
	copies := quorum.Count(p.brokers, func(word brokerWord) bool { return word.hash == hash })
	return copies >= p.links.client.Trust.Cluster().Witnesses()
}

// renew takes the longest lease that n-f brokers have promised.
// A broker that knows of a newer assignment does not count, since a lane may be gone.
func (p *pulse) renew() {
	need := p.links.client.Trust.Cluster().Quorum()
	leases := make([]Lease, max(len(p.brokers), need))
	for i := range p.brokers {
		word := &p.brokers[i]
		if word.version <= p.version {
			word.promised = word.answered
		}
		leases[i] = p.sleep.lease(word.promised.sent, word.promised.lasts)
	}
	slices.SortFunc(leases, func(a, b Lease) int { return a.end.Compare(b.end) })
	lapsed := p.sleep.refused.Swap(false) || !p.leased()
	p.lease.Store(&leases[len(leases)-need])
	if lapsed && p.leased() {
		p.resumed()
	}
}

// promise is a broker's word that it will not call the worker silent, less a margin.
type promise struct {
	sent  time.Time // the heartbeat
	lasts time.Duration
}

// tripsPromised leaves room for answers that come ever later.
const tripsPromised = 3

func (p *pulse) timeout() time.Duration { return 10 * p.tenth }

// needs is the promise that a heartbeat asks for. A lease runs from the sending, so a worker that reads its answers
// late needs a long one. One that is prompt asks for a short one, so that its lanes can move soon if it is lost together
// with its member's broker. Only then do brokers make use of that.
func (p *pulse) needs() time.Duration {
	cluster := p.links.client.Trust.Cluster()
	if p.slowFor > 0 {
		trips := make([]time.Duration, max(len(p.brokers), cluster.Witnesses()))
		for i, word := range p.brokers {
			trips[i] = word.trip
		}
		return p.timeout() + tripsPromised*quorum.Reached(cluster.Witnesses(), trips)
	}
	seat, seated := cluster.SeatOf(p.links.client.Credential.Member)
	if seated && int(seat) < len(p.brokers) && p.now().Sub(p.brokers[seat].answered.sent) < (periodTenths+slowTenths)*p.tenth {
		return p.timeout() / 2
	}
	return p.timeout()
}

func (p *pulse) promiseOf(answer *wire.Heartbeat) promise {
	granted := cmp.Or(time.Duration(answer.Promise), p.timeout())
	margin := (10 - leaseTenths) * p.tenth
	if granted < p.timeout() {
		margin /= 4
	}
	return promise{p.began.Add(time.Duration(answer.Stamp)), granted - margin}
}

// Lease is the time in which work on a session's events may start. It ends by either
// clock, since the loop's stands still while the machine is suspended. The zero value has ended.
type Lease struct {
	end, wallEnd time.Time
	// refused says that work was held back. A calendar that steps ahead and back leaves no other sign of that.
	refused *atomic.Bool
}

// Holds reports whether work may start now. Any goroutine may call it.
func (l Lease) Holds(clock loop.Loop) bool {
	if !clock.Now().Before(l.end) {
		return false
	}
	if !clock.Wall().Before(l.wallEnd) {
		l.refused.Store(true)
		return false
	}
	return true
}

// sleep notices that the calendar has run on without the loop's clock.
type sleep struct {
	now, wall time.Time   // at the latest heartbeat
	endedAt   time.Time   // heartbeats from before this are older than they seem
	refused   atomic.Bool // of all its leases
}

// note is called for each heartbeat. A lease has room for a step within the tolerance.
func (s *sleep) note(now, wall time.Time, tolerance time.Duration) {
	if wall.Sub(s.wall)-now.Sub(s.now) > tolerance {
		s.endedAt = now
	}
	s.now, s.wall = now, wall
}

// lease is the one that lasts so long from the sending of a heartbeat.
func (s *sleep) lease(sent time.Time, length time.Duration) Lease {
	if sent.IsZero() || sent.Before(s.endedAt) {
		return Lease{}
	}
	end := sent.Add(length)
	return Lease{end, s.wall.Add(end.Sub(s.now)), &s.refused}
}
