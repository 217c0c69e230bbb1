package worker

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
)

// A lane of several topics has a queue for each, and its run turns to the one whose next event is first: by the
// height of its block, and then by its topic's place. An event that is voted lost has no height, and waits for no other topic.

const undated = "the next event is from before version 5 of the rules, so it has no place among those of other topics: create the group again with a later start"

// queue is a run's part in one topic.
type queue struct {
	lane      *Lane         // nil once lost
	events    []fetch.Event // taken and unfinished, from lane.Next on
	rejected  map[uint64]string
	large     bool // its events need the run's slot
	pastUntil bool // it has taken events that no call will get, and takes no more

	// With several topics, its next event may be known though it has been given up.
	headAt *uint64
	height uint64
	// These are the gauge's, while the run has turned to another queue.
	readySince, takenSince time.Time
}

// turnTo makes a queue the one that the run's other methods act on.
func (u *run) turnTo(q *queue) {
	if q != u.queue {
		u.readySince, u.takenSince = u.readyAt, u.takenAt
		u.queue, u.readyAt, u.takenAt = q, q.readySince, q.takenSince
	}
}

// visit is for something that is done to another queue, perhaps while a call is in hand.
func (u *run) visit(q *queue, do func()) {
	back := u.queue
	u.turnTo(q)
	do()
	u.turnTo(back)
}

func (u *run) anyQueue(test func(*queue) bool) bool { return slices.ContainsFunc(u.queues, test) }

// noteHead remembers the height of the queue's next event.
func (q *queue) noteHead() {
	if len(q.events) > 0 && !q.knowsHead() {
		q.headAt, q.height = new(q.lane.Next()), q.events[0].Origin.Height
	}
}

func (q *queue) knowsHead() bool { return q.headAt != nil && *q.headAt == q.lane.Next() }

// through returns a height up to which the queue has nothing unfinished.
func (q *queue) through() uint64 {
	switch l := q.lane; {
	case q.knowsHead():
		return max(q.height, 1) - 1
	case l.final && l.Left(l.Next()) == 0:
		return math.MaxUint64 - 1
	case l.beyond > 0 && l.Left(l.Next()) == 0:
		return l.beyond - 1
	default:
		return l.session.fetcher.Order.Through(l.strand)
	}
}

// learnHeads takes the next events of each queue that knows of none. It does so even during a call, since the fetcher
// lends memory to a lane that is awaited, and expects it back soon.
func (r *Runner) learnHeads(u *run) {
	for _, q := range u.queues {
		if q.noteHead(); !q.knowsHead() && q.lane != u.calling {
			u.visit(q, func() { r.refill(u) })
		}
	}
	if u.calling != nil && u.patience == nil && u.oversized == &r.oversized {
		u.weigh()
		r.watch(u)
	}
}

// advance turns to the queue that is next, and returns how many of its events come before any of another.
func (r *Runner) advance(u *run) int {
	if len(u.queues) == 1 {
		r.refill(u)
		return len(u.events)
	}
	r.learnHeads(u)
	var first *queue
	for _, q := range u.queues {
		if q.knowsHead() && q.height == 0 && r.limit(q.lane) == 0 { // Until is of one moment, so all that any topic has left is earlier
			q.height = math.MaxUint64
		}
		if q.knowsHead() && q.height < math.MaxUint64 && (first == nil || q.height < first.height) {
			first = q
		}
	}
	if first == nil {
		return 0
	}
	u.turnTo(first)
	last := u.lastInOrder()
	// Events that were given up are asked for only once their turn is sure, since they keep a loan until they are taken.
	if len(u.events) == 0 && u.height <= last {
		r.refill(u)
	}
	n := u.countTo(last)
	if n == 0 {
		r.stepAside(u)
	} else if u.heldUp { // that wait says nothing of the handler
		for _, q := range u.queues {
			if len(q.events) > 0 {
				u.visit(q, func() { u.takenAt = r.loop.Now() })
			}
		}
	}
	u.heldUp = n == 0
	return n
}

// lastInOrder returns the height up to which nothing comes before the current queue's events. If that is
// below its next, the run is woken when that may have changed.
func (u *run) lastInOrder() uint64 {
	l, last := u.lane, uint64(math.MaxUint64)
	for _, other := range u.queues {
		if other == u.queue {
			continue
		}
		tie := uint64(0) // an earlier topic wins it
		if other.lane.place() > l.place() {
			tie = 1
		}
		through := other.through()
		if last = min(last, through+tie); through+tie < u.height {
			l.session.fetcher.Order.Await(other.lane.strand, u.height-tie, l.strand)
		}
	}
	return last
}

// countTo counts the current queue's events up to a height.
func (u *run) countTo(last uint64) int {
	for n := range u.events {
		if e := &u.events[n]; e.Origin.Height == 0 && !e.Lost() {
			if n == 0 {
				u.lane.SetTrouble(undated)
			}
			return n
		} else if e.Origin.Height > last {
			return n
		}
	}
	return len(u.events)
}
