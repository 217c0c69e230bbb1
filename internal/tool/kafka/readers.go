package kafka

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/kafka/pool"
)

// streamIdle is how long a lane stays open once a connection has stopped reading it.
const streamIdle = 5 * time.Second

// fetches is what one connection keeps between fetches.
type fetches struct {
	clients *pool.Pool
	wake    func()
	began   map[*topic]time.Time // of the first fetch
	readers map[*topic]*reader

	batches []byte // scratch space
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

func newFetches(clients *pool.Pool, wake func()) *fetches {
	return &fetches{clients: clients, wake: wake, began: map[*topic]time.Time{}, readers: map[*topic]*reader{}}
}

// ranges waits only the first time, so that a client that reads to the end gets all
// that was acknowledged before it began.
func (f *fetches) ranges(ctx context.Context, t *topic) ([]tallylog.LaneRange, error) {
	if f.began[t].IsZero() {
		f.began[t] = time.Now()
	}
	t.ranges.latest(time.Now().Add(-rangesMaxAge))
	return t.ranges.since(ctx, f.began[t])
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
			r.Close()
			delete(f.readers, t)
		}
	}
}

func (f *fetches) close() {
	for _, r := range f.readers {
		r.Close()
	}
}
