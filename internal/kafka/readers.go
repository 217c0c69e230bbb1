package kafka

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/session"
)

// streamIdle is how long a lane stays open once a connection has stopped reading it.
const streamIdle = 5 * time.Second

// fetches is what one connection keeps between fetches. It belongs to the goroutine that answers them.
type fetches struct {
	clients *pool.Pool
	room    *backlogRoom
	// woken gets a value when a waiting fetch should look again.
	woken chan struct{}
	again *time.Timer // wakes it
	// idle ends when the client has stopped fetching.
	idle       context.Context
	stopIdle   func()
	ends       map[*topic]*ends
	outside    map[topicLane]outing
	rejected   map[groupTopic]*cached[[]tallylog.Position]
	traces     map[*topic]*cached[bool]
	readers    map[*topic]*reader
	tickets    map[*topic]*ticket
	behind     map[*topic]int64 // how many lanes of the present fetch are
	session    session.Session
	answers    uint64 // that had records
	lastServed map[topicLane]uint64
	batches    *[]byte   // of an answer that has yet to be sent
	explained  time.Time // when the log last said why it is held back
}

// reader serves the lanes that no consumer's worker does. Its opening outlasts any one fetch.
type reader struct {
	open     context.Context
	close    func() // may be called from any goroutine
	streams  map[int]*stream
	lastUsed time.Time
	// hasRoom says that the last fetch read a backlog, which it did at lastBehind.
	hasRoom    atomic.Bool
	lastBehind time.Time

	opened chan struct{}
	// These are set once that is closed.
	source *tallylog.Reader
	err    error
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// loose returns the bytes that it holds with no room. It may be called from any goroutine.
func (r *reader) loose() int64 {
	if !isClosed(r.opened) || r.err != nil || r.open.Err() != nil || r.hasRoom.Load() {
		return 0
	}
	return r.source.Buffered()
}

type stream struct {
	*tallylog.Stream
	next     uint64 // it has received all below this
	lastUsed time.Time
}

func newFetches(clients *pool.Pool, room *backlogRoom) *fetches {
	f := &fetches{
		clients: clients, room: room, woken: make(chan struct{}, 1), idle: context.Background(), stopIdle: func() {},
		ends: map[*topic]*ends{}, readers: map[*topic]*reader{}, tickets: map[*topic]*ticket{}, behind: map[*topic]int64{},
		lastServed: map[topicLane]uint64{}, outside: map[topicLane]outing{}, rejected: map[groupTopic]*cached[[]tallylog.Position]{}, traces: map[*topic]*cached[bool]{},
	}
	f.again = time.AfterFunc(0, f.wake)
	return f
}

// wake may be called from any goroutine.
func (f *fetches) wake() {
	select {
	case f.woken <- struct{}{}:
	default:
	}
}

func (f *fetches) endsOf(t *topic) *ends {
	if f.ends[t] == nil {
		f.ends[t] = &ends{topic: t, held: map[int]position{}}
	}
	return f.ends[t]
}

// begin starts a fetch, and returns the function that ends it.
func (f *fetches) begin(lanes []wanted) (end func()) {
	clear(f.behind)
	for _, w := range lanes {
		if w.offset < w.end {
			f.behind[w.topic] = min(f.behind[w.topic]+1, readerLanes)
		}
	}
	for t, held := range f.tickets {
		if held.expired() {
			f.closeReader(t)
		}
		// It keeps its place in the line, but room for too few lanes would bound nothing.
		if held.expired() || f.behind[t] == 0 || held.admitted() && f.behind[t] > held.lanes {
			held.cancel()
			delete(f.tickets, t)
		}
	}
	began := time.Now()
	return func() {
		f.tidy(began)
		f.stopIdle()
		f.idle, f.stopIdle = context.WithTimeout(context.Background(), streamIdle)
	}
}

// sent follows each answer.
func (f *fetches) sent() {
	if f.batches != nil {
		returnBuffer(f.batches)
		f.batches = nil
	}
}

// hasRoom reports whether a lane may be read now. If not, the fetch is woken in its turn.
func (f *fetches) hasRoom(w wanted) bool {
	if w.offset >= w.end {
		return true
	}
	if f.tickets[w.topic] == nil {
		if f.tickets[w.topic] = f.room.ask(f.behind[w.topic], f.wake); !f.tickets[w.topic].admitted() {
			f.closeReader(w.topic)
		}
	}
	return f.tickets[w.topic].admitted()
}

func (f *fetches) openReader(t *topic) *reader {
	ctx, cancel := context.WithCancel(context.Background())
	r := &reader{open: ctx, close: cancel, streams: map[int]*stream{}, opened: make(chan struct{})}
	changed := func() {
		f.room.weigh(r)
		f.wake()
	}
	context.AfterFunc(ctx, changed)
	go func() {
		if r.source, r.err = f.clients.Next().OpenReader(ctx, t.name, changed); r.err == nil {
			context.AfterFunc(ctx, r.source.Close)
		}
		close(r.opened)
		f.wake()
	}()
	return r
}

// read returns a lane's events at hand, and starts to fetch them if need be. It does not wait.
func (f *fetches) read(w wanted) (_ []tallylog.Record, full bool, _ error) {
	if r := f.readers[w.topic]; r == nil || r.open.Err() != nil {
		f.readers[w.topic] = f.openReader(w.topic)
	}
	r := f.readers[w.topic]
	if r.lastUsed = time.Now(); w.offset < w.end {
		r.lastBehind = r.lastUsed
		r.hasRoom.Store(true)
	}
	if !isClosed(r.opened) {
		return nil, false, nil
	}
	if r.err != nil {
		r.lastUsed = time.Time{} // the fetch's other lanes get the error too, and then it is tidied away
		return nil, false, r.err
	}
	s := r.streams[w.lane]
	if s == nil || w.offset < s.Start() || w.offset > s.next {
		if w.offset > w.end {
			return nil, false, nil // until the lane is known to have got that far
		}
		opened, err := r.source.Open(w.lane, w.offset)
		if err != nil {
			return nil, false, err
		}
		s = &stream{Stream: opened}
		r.streams[w.lane] = s
	}
	events, err := s.Peek(w.offset)
	s.next, s.lastUsed = w.offset+uint64(len(events)), r.lastUsed
	if err != nil {
		delete(r.streams, w.lane)
	}
	return events, s.Full(), err
}

// tidy lets go of what was not needed by a fetch that began at a time, or just before.
func (f *fetches) tidy(began time.Time) {
	oldest := began.Add(-streamIdle)
	for t, r := range f.readers {
		for lane, s := range r.streams {
			if s.lastUsed.Before(oldest) {
				r.source.Drop(lane)
				delete(r.streams, lane)
			}
		}
		r.hasRoom.Store(!r.lastBehind.Before(began))
		if f.room.weigh(r); r.lastUsed.Before(oldest) {
			f.closeReader(t)
		}
	}
}

func (f *fetches) closeReader(t *topic) {
	if r := f.readers[t]; r != nil {
		r.close()
		delete(f.readers, t)
	}
}

// close lets go of all events and room. A later fetch starts afresh.
func (f *fetches) close() {
	for t := range f.readers {
		f.closeReader(t)
	}
	for _, held := range f.tickets {
		held.cancel()
	}
	clear(f.tickets)
	f.stopIdle()
	f.idle = context.Background()
}
