// Package simhost is a seeded imitation of machines, processes, a network and
// disks. It implements loop.Loop, transport.Network and disk.FS on the caller's
// one goroutine and in simulated time, so the same seed replays a run exactly.
//
//	w := simhost.New(seed)
//	p := w.Machine("broker-0").Start(trust, credential)
//	start(p.Loop, p.Network, p.Disk)
//	ok := w.RunUntil(time.Minute, finished)
//
// Nothing runs between calls of RunFor and RunUntil, so the caller may then touch
// any loop's state. Only a Disk is safe for concurrent use.
package simhost

import (
	"io"
	"math/bits"
	"math/rand/v2"
	"time"
)

// Epoch is the true time at which every world begins.
var Epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// Delay is a random wait: between Min and Max, but for the share Rare of draws,
// which take up to Spike longer.
type Delay struct {
	Min, Max time.Duration
	Rare     float64
	Spike    time.Duration
}

func (d Delay) draw(r *rand.Rand) time.Duration {
	wait := d.Min
	if d.Max > d.Min {
		wait += time.Duration(r.Int64N(int64(d.Max - d.Min)))
	}
	if d.Rare > 0 && r.Float64() < d.Rare {
		wait += time.Duration(r.Int64N(int64(d.Spike) + 1))
	}
	return wait
}

// World holds all machines, and the time. Its fields may change at any moment.
type World struct {
	Scheduling Delay // from a Post until the loop runs
	Work       Delay // from a Go until its work runs, and again until it is done
	Latency    Delay // of a frame, one way
	// RoundTrips, if set, is the further time from each site to each other and back.
	RoundTrips [][]time.Duration
	// Log, if set before a process starts, gets that process's log.
	Log io.Writer
	// Timer, if set, runs each step, and returns for how much longer than its Costs it holds a core. Only a benchmark may go by real time.
	Timer func(s Step, run func()) time.Duration

	rand     *rand.Rand
	now      time.Duration // since Epoch
	events   eventQueue
	sequence uint64
	trace    uint64
	machines []*Machine
	cuts     map[route]bool
	delays   map[route]time.Duration
	step     Step
	steps    uint64
	// While work holds a core: what things cost there, and what it has spent so far.
	costs Costs
	spent time.Duration
}

// New returns an empty world, with the delays of a healthy data centre.
func New(seed uint64) *World {
	return &World{
		Scheduling: Delay{Max: 50 * time.Microsecond},
		Work:       Delay{Min: 50 * time.Microsecond, Max: 500 * time.Microsecond},
		Latency:    Delay{Min: 100 * time.Microsecond, Max: 600 * time.Microsecond},
		rand:       rand.New(rand.NewPCG(seed, 0)),
		cuts:       map[route]bool{},
		delays:     map[route]time.Duration{},
	}
}

// Rand is the source of all the world's randomness.
func (w *World) Rand() *rand.Rand { return w.rand }

// Now returns the true time.
func (w *World) Now() time.Time { return Epoch.Add(w.now) }

// Elapsed returns the time since Epoch.
func (w *World) Elapsed() time.Duration { return w.now }

// Trace is a hash of when everything so far happened, and of every frame's bytes.
func (w *World) Trace() uint64 { return w.trace }

// After runs f, outside any process, once d has passed.
func (w *World) After(d time.Duration, f func()) { w.schedule(nil, d, f) }

// RunFor lets d pass.
func (w *World) RunFor(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done is true or limit has passed, and reports which.
// It asks done after every event.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return done()
		}
		w.run(w.events.pop())
	}
	return true
}

func (w *World) run(e due) {
	w.now = e.at
	switch p := e.process; {
	case e.run == nil, p != nil && p.dead:
	case p != nil && p.frozen:
		p.parked = append(p.parked, e.event)
	default:
		w.note(uint64(e.at) ^ e.sequence<<40)
		e.run()
	}
}

// schedule runs f after d, as part of p, or of the world itself if p is nil.
func (w *World) schedule(p *Process, d time.Duration, f func()) *event {
	e := &event{process: p, run: f}
	w.enqueue(e, d)
	return e
}

func (w *World) enqueue(e *event, d time.Duration) {
	w.sequence++
	w.events.push(due{w.now + max(d, 0), w.sequence, e})
}

func (w *World) note(value uint64) {
	const oddMixer = 0x9e3779b97f4a7c15
	w.trace = bits.RotateLeft64((w.trace^value)*oddMixer, 31)
}

type event struct {
	process *Process
	run     func() // nil once cancelled
}

// due is an event's place in the queue. It holds the order's keys, so that comparing follows no pointer.
type due struct {
	at       time.Duration
	sequence uint64 // breaks ties
	*event
}

func (d due) before(other due) bool {
	return d.at < other.at || d.at == other.at && d.sequence < other.sequence
}

// eventQueue is a binary heap. Through container/heap's interface it took a twentieth of a test's time.
type eventQueue []due

func (q *eventQueue) push(d due) {
	*q = append(*q, d)
	heap, i := *q, len(*q)-1
	for ; i > 0 && d.before(heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = d
}

func (q *eventQueue) pop() due {
	heap, size := *q, len(*q)-1
	first, last, i := heap[0], heap[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && heap[child+1].before(heap[child]) {
			child++
		}
		if last.before(heap[child]) {
			break
		}
		heap[i] = heap[child]
	}
	heap[i] = last
	heap[size], *q = due{}, heap[:size]
	return first
}
