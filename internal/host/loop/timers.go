package loop

import (
	"container/heap"
	"math"
	"time"
)

// Setting one of Go's timers wakes a second thread, and one that was stopped still wakes the process when it comes due.
// So a loop keeps its own, and the soon ones ring a bell of the kernel's. See journal/decisions/timers.md.
const (
	// soon covers a beat. It leaves heartbeats and the like to Go, whose timers go ahead of the network's backlog in a starved process.
	soon = 50 * time.Millisecond
	// never is the age at which an empty schedule is due.
	never = time.Duration(math.MaxInt64)
)

// bell has a schedule's due timers run.
type bell interface {
	// set replaces the last wait.
	set(wait time.Duration)
	unset()
	close()
}

// schedule is timers that share a bell. The caller of its methods holds its loop's mu.
type schedule struct {
	loop    *System
	timers  byAge
	added   uint64
	newBell func(*schedule) bell
	bell    bell          // nil until it is needed
	ringsAt time.Duration // an age of the loop, which may be that of a timer that has gone
}

func (d *schedule) add(age time.Duration, f func()) *systemTimer {
	d.added++
	t := &systemTimer{schedule: d, age: age, serial: d.added, f: f}
	if heap.Push(&d.timers, t); age < d.ringsAt {
		d.setBell(age)
	}
	return t
}

func (d *schedule) remove(t *systemTimer) {
	if t.place > 0 {
		heap.Remove(&d.timers, t.place-1)
	}
}

func (d *schedule) first() time.Duration {
	if len(d.timers) == 0 {
		return never
	}
	return d.timers[0].age
}

func (d *schedule) setBell(age time.Duration) {
	if d.loop.stopped.Load() {
		return
	}
	if d.bell == nil {
		d.bell = d.newBell(d)
	}
	if d.ringsAt = age; age == never {
		d.bell.unset()
	} else {
		d.bell.set(age - d.loop.age())
	}
}

// queueDue gives the loop the timers that are due. The caller must see that it is driven, and the bell settled.
func (d *schedule) queueDue() {
	for s := d.loop; len(d.timers) > 0 && d.first() <= s.age() && !s.stopped.Load(); {
		s.queue = append(s.queue, heap.Pop(&d.timers).(*systemTimer).fire)
	}
}

// settle has the bell ring for the first timer.
func (d *schedule) settle() {
	switch first := d.first(); {
	case first == d.ringsAt:
	case first == never && d.ringsAt <= d.loop.age():
		d.ringsAt = never
	default:
		d.setBell(first)
	}
}

// ring is for the bell to call, without mu, when its time may have come. It reports whether the caller must see that drive is called.
func (d *schedule) ring() (claimed bool) {
	s := d.loop
	s.mu.Lock()
	defer s.mu.Unlock()
	if d.ringsAt > s.age() {
		return false
	}
	d.ringsAt = never
	d.queueDue()
	d.settle()
	return len(s.queue) > 0 && s.claimLocked()
}

// close follows Stop, after which the bell is set no more. The caller does not hold mu, which a ringing bell may be waiting for.
func (d *schedule) close() {
	if d.bell != nil {
		d.bell.close()
	}
}

// goBell is one of Go's timers.
type goBell struct {
	ring  func()
	timer *time.Timer
}

func newGoBell(d *schedule) bell {
	return &goBell{ring: func() {
		if d.ring() {
			d.loop.crew.run(d.loop.resume)
		}
	}}
}

func (b *goBell) set(wait time.Duration) {
	if b.timer == nil {
		b.timer = time.AfterFunc(wait, b.ring)
	} else {
		b.timer.Reset(wait)
	}
}

func (b *goBell) unset() { b.timer.Stop() }

func (b *goBell) close() { b.unset() }

type systemTimer struct {
	schedule *schedule
	age      time.Duration
	serial   uint64
	place    int    // among the schedule's, counted from 1; zero once it has left
	f        func() // nil once stopped, since the call may be queued by then
}

func (t *systemTimer) fire() {
	if t.f != nil {
		t.f()
	}
}

func (t *systemTimer) Stop() {
	t.f = nil
	s := t.schedule.loop
	s.mu.Lock()
	defer s.mu.Unlock()
	t.schedule.remove(t)
}

// byAge is a heap. Timers of one instant run in the order in which they were set.
type byAge []*systemTimer

func (h byAge) Len() int { return len(h) }

func (h byAge) Less(i, j int) bool {
	return h[i].age < h[j].age || h[i].age == h[j].age && h[i].serial < h[j].serial
}

func (h byAge) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *byAge) Push(x any) {
	t := x.(*systemTimer)
	*h = append(*h, t)
	t.place = len(*h)
}

func (h *byAge) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], 0
	return t
}
