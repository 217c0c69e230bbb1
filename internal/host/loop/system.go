package loop

import (
	crand "crypto/rand"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

// System is a Loop with the machine's clock. It has no goroutine of its own: see turns.go.
type System struct {
	began    time.Time
	rand     *rand.Rand
	measures *measure.Set
	usage    atomic.Pointer[measure.Usage] // nil unless it is named
	stopped  atomic.Bool
	running  sync.WaitGroup // one until Stop, one for the driver, and one for each call of Go
	crew     crew
	resume   func()       // drives it for as long as it has work
	choresAt atomic.Int64 // the age of the loop at which its chores are overdue, or zero if it has none

	mu           sync.Mutex
	driven       bool // a goroutine is running its functions, or is about to
	queue, spare []func()
	soon, later  schedule
	lazy         *systemTimer // nil unless what was posted lazily waits for it
	chores       *chores
	forks        []*System
}

// New starts a loop.
func New() *System { return newSystem(&measure.Set{}) }

func newSystem(measures *measure.Set) *System {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // documented never to fail
	s := &System{began: time.Now(), rand: rand.New(rand.NewChaCha8(seed)), measures: measures}
	s.soon, s.later = schedule{loop: s, newBell: newSoonBell, ringsAt: never}, schedule{loop: s, newBell: newGoBell, ringsAt: never}
	s.resume = func() { s.drive(false) }
	s.running.Add(1)
	return s
}

// Named returns l, whose busy time is measured under that name from now on. A simulated
// loop is never busy, since its functions take no time.
func Named(l Loop, name string) Loop {
	if n, ok := l.(interface{ SetName(string) }); ok {
		n.SetName(name)
	}
	return l
}

// SetName is for Named.
func (s *System) SetName(name string) { s.usage.Store(s.measures.Usage(measure.Loop, name)) }

// Spread returns a function that calls piece with each number below n, on up to half of the
// processors, and waits for them all. The pieces may only compute, and must share nothing that
// they change. On a simulated loop they run in turn.
func Spread(l Loop) func(n int, piece func(int)) {
	_, parallel := l.(*System)
	return func(n int, piece func(int)) {
		// The caller takes pieces too, so it never waits for one that no processor has begun.
		var next atomic.Int64
		var pieces sync.WaitGroup
		pieces.Add(n)
		work := func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				piece(i)
				pieces.Done()
			}
		}
		for i := 1; parallel && i < min(n, runtime.GOMAXPROCS(0)/2); i++ {
			go work()
		}
		work()
		pieces.Wait()
	}
}

func (s *System) markBusy(busy bool) {
	if usage := s.usage.Load(); usage != nil {
		usage.Mark(time.Now(), busy)
	}
}

// Post implements Loop.
func (s *System) Post(f func()) {
	if s.enqueue(f); s.claim() {
		s.crew.run(s.resume)
	}
}

// age is the time since the loop, or the one that it is a fork of, began.
func (s *System) age() time.Duration { return time.Since(s.began) }

// After implements Loop.
func (s *System) After(d time.Duration, f func()) Timer { return s.afterFrom(s.age(), d, f) }

func (s *System) afterFrom(age, d time.Duration, f func()) Timer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d <= soon {
		return s.soon.add(age+max(d, 0), f)
	}
	return s.later.add(age+min(d, never/2), f)
}

// Go implements Loop.
func (s *System) Go(work, done func()) {
	s.running.Add(1)
	s.crew.run(func() {
		defer s.running.Done()
		work()
		if s.enqueue(done); s.claim() {
			s.resume()
		}
	})
}

// Now implements Loop. The date in time.Now, which UnixNano reads, would step with the calendar.
func (s *System) Now() time.Time { return s.began.Add(time.Since(s.began)) }

// Wall implements Loop.
func (*System) Wall() time.Time { return time.Now().Round(0) }

// Rand implements Loop.
func (s *System) Rand() *rand.Rand { return s.rand }

// Measures implements Loop.
func (s *System) Measures() *measure.Set { return s.measures }

// Fork implements Loop.
func (s *System) Fork() Loop {
	fork := newSystem(s.measures)
	fork.began, fork.driven = s.began, true
	s.Post(func() {
		fork.mu.Lock()
		fork.driven = false
		fork.mu.Unlock()
		fork.Post(func() {})
	})
	s.mu.Lock()
	s.forks = append(s.forks, fork)
	s.mu.Unlock()
	if s.stopped.Load() {
		fork.Stop()
	}
	return fork
}

// Stop implements Loop.
func (s *System) Stop() {
	s.mu.Lock()
	first := !s.stopped.Swap(true)
	s.mu.Unlock()
	if first {
		defer s.running.Done()
		s.soon.close()
		s.later.close()
	}
	s.crew.dismiss()
	for _, fork := range s.children() {
		fork.Stop()
	}
}

// Wait returns once the loop and its forks have stopped and their work has ended.
func (s *System) Wait() {
	s.running.Wait()
	for _, fork := range s.children() {
		fork.Wait()
	}
}

func (s *System) children() []*System {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.forks
}
