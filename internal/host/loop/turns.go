package loop

import (
	"sync"
	"time"
)

// Waking a thread costs more than most functions on a loop do. So a System is driven by whichever
// goroutine has work for it and is free to, one at a time. A turn runs all that was queued when it
// began. See journal/decisions/wake-ups.md.
const (
	// guestTurns is how many turns a driver takes while something else waits for it.
	guestTurns = 2
	// brief is how long work is put off in the hope that no thread need be woken for it.
	brief = 200 * time.Microsecond
	// maxChores take about that long.
	maxChores = 24
)

func (s *System) enqueue(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopped.Load() {
		s.queue = append(s.queue, f)
	}
}

// claim reports whether the caller must see that drive is called.
func (s *System) claim() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue) > 0 && s.claimLocked()
}

func (s *System) claimLocked() bool {
	if s.driven || s.stopped.Load() {
		return false
	}
	s.driven = true
	s.running.Add(1)
	return true
}

// drive takes turns until the loop is idle or another goroutine has it, and then does the chores.
func (s *System) drive(guest bool) {
	defer s.running.Done()
	s.mu.Lock()
	for turns := 0; ; turns++ {
		if s.driven = len(s.queue) > 0 && !s.stopped.Load(); !s.driven {
			break
		}
		if turns >= guestTurns && (guest || s.chores != nil) {
			s.running.Add(1)
			s.crew.run(s.resume)
			break
		}
		if s.lazy != nil {
			s.soon.remove(s.lazy)
			s.lazy = nil
		}
		batch := s.queue
		s.queue = s.spare[:0]
		s.mu.Unlock()
		s.turn(batch)
		s.mu.Lock()
		s.spare = batch
		s.soon.queueDue() // in a busy process, the poller may be long in hearing the bell
	}
	s.soon.settle()
	s.later.settle()
	left := s.takeChores()
	s.mu.Unlock()
	if left != nil {
		left.do()
	}
}

func (s *System) turn(batch []func()) {
	s.markBusy(true)
	for _, f := range batch {
		if s.stopped.Load() {
			break
		}
		if due := s.choresAt.Load(); due != 0 && int64(s.age()) > due {
			s.mu.Lock()
			s.shedChores()
			s.mu.Unlock()
		}
		f()
	}
	clear(batch)
	s.markBusy(false)
}

// lazyWait is the longest that PostLazily leaves a loop idle.
const lazyWait = 50 * time.Millisecond

// PostLazily is Post for a function that is not worth a wake-up. It runs when the loop next has other work, or after lazyWait.
func PostLazily(l Loop, f func()) {
	s, ok := l.(*System)
	if !ok {
		l.Post(f)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped.Load() {
		return
	}
	if s.queue = append(s.queue, f); !s.driven && s.lazy == nil {
		s.lazy = s.soon.add(s.age()+lazyWait, nil)
	}
}

// Guest posts to a loop from one goroutine that holds no lock which the loop's functions take.
// If the loop is idle, that goroutine runs them itself.
type Guest struct {
	loop   Loop
	system *System       // nil unless loop is one
	due    time.Duration // the age of the loop at which what was posted is overdue, or zero
}

// NewGuest returns a guest of l.
func NewGuest(l Loop) *Guest {
	s, _ := l.(*System)
	return &Guest{loop: l, system: s}
}

// Post is Loop.Post, but f may not run until Drive, which the caller must call before it waits for anything.
func (g *Guest) Post(f func()) {
	if s := g.system; s != nil {
		age := s.age()
		if g.due == 0 {
			g.due = age + brief
		}
		if age < g.due {
			s.enqueue(f)
			return
		}
	}
	g.due = 0
	g.loop.Post(f)
}

// Drive runs what was posted, unless another goroutine will.
func (g *Guest) Drive() {
	if g.due != 0 && g.system.claim() {
		g.system.drive(true)
	}
	g.due = 0
}

// Visit is Post for a goroutine that holds no lock and has nothing more to do. It drives the loop if that is idle.
func Visit(l Loop, f func()) {
	g := NewGuest(l)
	g.Post(f)
	g.Drive()
}

// Aside is the go statement on a stack that has grown already. Unlike the work of Loop.Go, f need never return.
func Aside(l Loop, f func()) {
	if s, ok := l.(*System); ok {
		s.crew.run(f)
	} else {
		go f()
	}
}

// Chore runs f off the loop, soon after the loop's current function, and even if the loop has stopped.
// f must be quick and never wait. Chore is safe from any goroutine.
func Chore(l Loop, f func()) {
	s, ok := l.(*System)
	if !ok {
		go f()
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chores == nil {
		s.chores = choreLists.Get().(*chores)
		s.choresAt.Store(int64(s.age() + brief))
	}
	if *s.chores = append(*s.chores, f); len(*s.chores) == maxChores || s.stopped.Load() {
		s.shedChores()
	} else if s.claimLocked() {
		s.crew.run(s.resume)
	}
}

type chores []func()

var choreLists = sync.Pool{New: func() any { return new(chores) }}

func (c *chores) do() {
	for _, f := range *c {
		f()
	}
	clear(*c)
	*c = (*c)[:0]
	choreLists.Put(c)
}

// The caller of takeChores and shedChores holds mu.
func (s *System) takeChores() (taken *chores) {
	taken, s.chores = s.chores, nil
	s.choresAt.Store(0)
	return taken
}

func (s *System) shedChores() {
	if taken := s.takeChores(); taken != nil {
		s.crew.run(taken.do)
	}
}
