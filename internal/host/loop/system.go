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

// System is a Loop on a goroutine of its own, with the machine's clock.
type System struct {
	began    time.Time
	rand     *rand.Rand
	measures *measure.Set
	usage    atomic.Pointer[measure.Usage] // nil unless it is named
	wake     chan struct{}
	stopped  atomic.Bool
	running  sync.WaitGroup // the loop's goroutine and its calls of Go

	mu    sync.Mutex
	queue []func()
	forks []*System
}

// New starts a loop.
func New() *System {
	s := newSystem(&measure.Set{})
	s.start()
	return s
}

func newSystem(measures *measure.Set) *System {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // documented never to fail
	return &System{began: time.Now(), rand: rand.New(rand.NewChaCha8(seed)), measures: measures, wake: make(chan struct{}, 1)}
}

// Named returns l, whose busy time is measured under that name from now on. A simulated
// loop is never busy, since its functions take no time.
func Named(l Loop, name string) Loop {
	if s, ok := l.(*System); ok {
		s.usage.Store(s.measures.Usage(measure.Loop, name))
	}
	return l
}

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

func (s *System) start() { s.running.Go(s.run) }

func (s *System) run() {
	var batch []func()
	for range s.wake {
		s.mu.Lock()
		batch, s.queue = s.queue, batch[:0]
		s.mu.Unlock()
		s.markBusy(true)
		for i, f := range batch {
			if s.stopped.Load() {
				return
			}
			f()
			batch[i] = nil
		}
		s.markBusy(false)
		if s.stopped.Load() {
			return
		}
	}
}

func (s *System) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Post implements Loop.
func (s *System) Post(f func()) {
	if s.stopped.Load() {
		return
	}
	s.mu.Lock()
	s.queue = append(s.queue, f)
	s.mu.Unlock()
	s.signal()
}

// After implements Loop.
func (s *System) After(d time.Duration, f func()) Timer {
	t := &systemTimer{f: f}
	t.timer = time.AfterFunc(d, func() { s.Post(t.fire) })
	return t
}

// Go implements Loop.
func (s *System) Go(work, done func()) {
	s.running.Go(func() {
		work()
		s.Post(done)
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
	s.Post(fork.start)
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
	s.stopped.Store(true)
	s.signal()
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

type systemTimer struct {
	timer *time.Timer
	f     func() // nil once stopped, since the call may be queued by then
}

func (t *systemTimer) fire() {
	if t.f != nil {
		t.f()
	}
}

func (t *systemTimer) Stop() {
	t.f = nil
	t.timer.Stop()
}
