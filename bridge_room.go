package tallylog

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// So many streams may hold more than their share of memory, and so many more may fetch again what they
	// dropped. Those take turns apart, so that a caller who only looks at them delays no lane that it pulls.
	firstPlaces = 32
	againPlaces = 16
	// A stream that keeps its place for maxIdle looks, while others wait, drops its events.
	lookPeriod = 400 * time.Millisecond
	maxIdle    = 3
)

// room bounds the large events that the streams of one holder or reader have at hand.
// All but missed and looks belongs to the client's loop.
type room struct {
	loop   loop.Loop
	notify func()
	// committing reports whether a commit is out. It may need events again, and so a loan that a stream in line has.
	committing   func() bool
	first, again places
	watching     bool
	commons      *fetch.Commons // nil unless it shares memory
	largest      uint64         // cost that a stream has lately wanted a place for: it fades at each look
	// missed says that a Peek has found nothing since the last look. A caller
	// that is busy misses nothing, so no events are dropped only to be fetched again.
	missed atomic.Bool
	looks  atomic.Uint64
}

// pace is how the caller comes back to a stream. The stream's lock guards it.
type pace struct {
	lastMiss, missBefore uint64 // the last two counts of looks at which a Peek found nothing
	shown                bool   // a Peek has come for the events at hand
	wasted               int    // times in a row that events were fetched again, and dropped unshown
}

func (p *pace) show() { p.shown, p.wasted = true, 0 }

// miss notes that a Peek has found nothing.
func (r *room) miss(p *pace) {
	r.missed.Store(true)
	if now := r.looks.Load(); now != p.lastMiss {
		p.missBefore, p.lastMiss = p.lastMiss, now
	}
}

// places go to streams in turn.
type places struct {
	limit       int
	users, line []*Stream
}

func newRoom(l loop.Loop, notify func(), committing func() bool) *room {
	return &room{loop: l, notify: notify, committing: committing, first: places{limit: firstPlaces}, again: places{limit: againPlaces}}
}

// enter reports whether a stream has a place, and otherwise puts it in line for one.
func (r *room) enter(s *Stream, p *places) bool {
	if s.place != nil || s.inLine == p {
		return s.place != nil
	}
	r.leave(s)
	if r.hasPlace(p) {
		p.admit(s)
		return true
	}
	s.inLine, p.line = p, append(p.line, s)
	r.watch()
	return false
}

// hasPlace allows a holder among many fewer of them, as it has fewer loans.
func (r *room) hasPlace(p *places) bool {
	return len(p.users) < max(p.limit*r.commons.AtOnce(r.largest)/r.commons.AtOnce(0), 1)
}

func (p *places) admit(s *Stream) { s.place, s.inLine, s.idle, p.users = p, nil, 0, append(p.users, s) }

// lap returns the latest count of looks since which the caller has asked twice for a stream in line.
func (p *places) lap() (lap uint64) {
	for _, s := range p.line {
		s.mu.Lock()
		lap = max(lap, s.pace.missBefore)
		s.mu.Unlock()
	}
	return lap
}

// leave gives up a stream's place, or its turn.
func (r *room) leave(s *Stream) {
	same := func(other *Stream) bool { return other == s }
	if p := s.inLine; p != nil {
		s.inLine, p.line = nil, slices.DeleteFunc(p.line, same)
	}
	if p := s.place; p != nil {
		s.place, p.users = nil, slices.DeleteFunc(p.users, same)
		for len(p.line) > 0 && r.hasPlace(p) {
			next := p.line[0]
			p.line = slices.Delete(p.line, 0, 1)
			p.admit(next)
			r.loop.Post(next.fill)
		}
	}
}

func (r *room) watch() {
	if !r.watching {
		r.watching = true
		r.loop.After(lookPeriod, r.look)
	}
}

// look makes room for the streams in line.
func (r *room) look() {
	r.watching, r.largest = false, r.largest-r.largest/8
	r.looks.Add(1)
	pressed := r.missed.Swap(false) || r.committing()
	for _, p := range []*places{&r.first, &r.again} {
		if len(p.line) == 0 {
			continue
		}
		lap := p.lap()
		for _, s := range slices.Clone(p.users) {
			if pressed && len(p.line) > 0 {
				s.age(lap)
			}
		}
		r.watch()
		r.notify() // so that a caller who still waits asks again
	}
}
