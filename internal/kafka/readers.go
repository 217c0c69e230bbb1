package kafka

import (
	"context"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
)

// streamIdle is how long a lane stays open once a connection has stopped reading it.
const streamIdle = 5 * time.Second

// fetches is what one connection keeps between fetches.
type fetches struct {
	clients *pool.Pool
	room    *backlogRoom
	wake    func()
	began   map[*topic]time.Time // of the first fetch
	// due is when a fetch came whose ends have yet to. Until they do, the cluster may be in an outage, so no fetch waits past its time.
	due map[*topic]time.Time

	// mu is held during a fetch, and by idle, which tidies after a client that has stopped fetching.
	mu      sync.Mutex
	idle    *time.Timer
	readers map[*topic]*reader
	tickets map[*topic]*ticket
	behind  map[*topic]int64 // how many lanes of the present fetch are
	batches []byte           // scratch space
}

// reader serves the lanes that no consumer's worker does.
type reader struct {
	*tallylog.Reader
	streams map[int]*stream
}

type stream struct {
	*tallylog.Stream
	next     uint64 // it has received all below this
	lastUsed time.Time
}

func newFetches(clients *pool.Pool, room *backlogRoom, wake func()) *fetches {
	f := &fetches{
		clients: clients, room: room, wake: wake, began: map[*topic]time.Time{}, due: map[*topic]time.Time{},
		readers: map[*topic]*reader{}, tickets: map[*topic]*ticket{}, behind: map[*topic]int64{},
	}
	f.idle = time.AfterFunc(streamIdle, f.close)
	return f
}

// ranges gives ends that the cluster was asked for after the fetch came, so that a client that reads to the end gets all that
// was acknowledged before it began. Any fetch may be such a beginning, unless it is a consumer's for lanes that it held
// already, which gets recent ends.
// If the cluster does not answer in time, it returns the last that it had, as stale.
func (f *fetches) ranges(ctx context.Context, t *topic, held bool, patience time.Duration) (_ []tallylog.LaneRange, stale bool, err error) {
	came := time.Now()
	if f.began[t].IsZero() {
		f.began[t] = came
	}
	if !held && f.due[t].IsZero() {
		f.due[t] = came
	}
	t.ranges.latest(time.Now().Add(-rangesRenewal))
	if _, err := t.ranges.since(ctx, f.began[t]); err != nil {
		return nil, false, err
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ranges, err := t.ranges.since(waiting, f.due[t])
	if err == nil {
		if delete(f.due, t); held {
			ranges, err = t.ranges.recent(waiting, rangesMaxAge)
		} else {
			// The cluster has answered, so it is only slow. A client that waits for less would otherwise never be served.
			ranges, err = t.ranges.since(ctx, came)
		}
	}
	if err != nil && ofTopics.of(err) == ofTopics.trouble {
		return ranges, true, nil
	}
	return ranges, false, err
}

// begin starts a fetch, and returns the function that ends it.
func (f *fetches) begin(lanes []wanted) (end func()) {
	f.idle.Stop()
	f.mu.Lock()
	clear(f.behind)
	for _, w := range lanes {
		if w.behind {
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
		f.mu.Unlock()
		f.idle.Reset(streamIdle)
	}
}

// hasRoom reports whether a lane may be read now. If not, the fetch is woken in its turn.
func (f *fetches) hasRoom(w wanted) bool {
	if !w.behind {
		return true
	}
	if f.tickets[w.topic] == nil {
		if f.tickets[w.topic] = f.room.ask(f.behind[w.topic], f.wake); !f.tickets[w.topic].admitted() {
			f.closeReader(w.topic)
		}
	}
	return f.tickets[w.topic].admitted()
}

// read returns a lane's events at hand, and starts to fetch them if need be.
func (f *fetches) read(ctx context.Context, w wanted) ([]tallylog.Record, error) {
	r := f.readers[w.topic]
	if r == nil {
		opened, err := f.clients.Next().OpenReader(ctx, w.topic.name, f.wake)
		if err != nil {
			return nil, err
		}
		r = &reader{opened, map[int]*stream{}}
		f.readers[w.topic] = r
	}
	s := r.streams[w.lane]
	if s == nil || w.offset < s.Start() || w.offset > s.next {
		if w.offset > uint64(w.answer.HighWatermark) {
			return nil, nil // until the lane is known to have got that far
		}
		opened, err := r.Open(w.lane, w.offset)
		if err != nil {
			return nil, err
		}
		s = &stream{Stream: opened}
		r.streams[w.lane] = s
	}
	events, err := s.Peek(w.offset)
	s.next, s.lastUsed = w.offset+uint64(len(events)), time.Now()
	if err != nil {
		delete(r.streams, w.lane)
	}
	return events, err
}

// tidy lets go of what was not needed by a fetch that began at a time, or just before.
func (f *fetches) tidy(began time.Time) {
	if cap(f.batches) > keptBuffer {
		f.batches = nil
	}
	oldest := began.Add(-streamIdle)
	for t, r := range f.readers {
		for lane, s := range r.streams {
			if s.lastUsed.Before(oldest) {
				r.Drop(lane)
				delete(r.streams, lane)
			}
		}
		if len(r.streams) == 0 {
			f.closeReader(t)
		}
	}
}

func (f *fetches) closeReader(t *topic) {
	if r := f.readers[t]; r != nil {
		r.Close()
		delete(f.readers, t)
	}
}

// close lets go of all events and room. A later fetch starts afresh.
func (f *fetches) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for t := range f.readers {
		f.closeReader(t)
	}
	for _, held := range f.tickets {
		held.cancel()
	}
	clear(f.tickets)
	f.batches = nil
}
