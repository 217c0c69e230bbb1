package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// streamBytes is how much a stream may have at hand before it stops taking more.
const streamBytes = 64 << 10

// Stream is one lane's verified events, for a caller that pulls them at its own pace.
// A lane that nobody pulls holds up no other. It is safe for concurrent use.
type Stream struct {
	client *Client
	lane   uint32
	// These belong to the client's loop.
	take   func() (first uint64, events []fetch.Event)
	notify func()
	held   bool // its events will be committed, so none may go by unopened

	mu       sync.Mutex
	start    uint64   // nothing below it is kept
	records  []Record // from start on
	bytes    int      // of records
	full     bool     // more may be waiting for room
	err      error
	opening  bool  // some events have been taken, and are not yet among the records
	locked   error // why those wait
	lockedAt uint64
	// A held lane may be committed up to opened, and must list the unreadable events below that.
	opened     uint64
	unreadable []worker.Rejection
}

// Peek returns the events at hand from an offset on, without waiting, and forgets those
// below it. The offset must not be below Start. An error means that no more will come,
// unless it is ErrNoReadingKey. The next event is then one that others may be able to open,
// and the stream goes on once the key file has its key, or once Peek is given a later offset.
func (s *Stream) Peek(offset uint64) ([]Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset < s.start {
		return nil, fmt.Errorf("%w: the stream of lane %d has passed offset %d", ErrInvalid, s.lane, offset)
	}
	passed := min(offset-s.start, uint64(len(s.records)))
	s.bytes -= sizeOf(s.records[:passed])
	s.start, s.records = offset, s.records[passed:]
	if s.full && s.bytes < streamBytes {
		s.full = false
		s.client.conn.Loop.Post(s.fill)
	}
	if len(s.records) == 0 {
		s.records = nil // so that an idle lane holds on to no payloads
		if s.opening && (s.locked == nil || s.lockedAt < offset && errors.Is(s.locked, ErrNoReadingKey)) {
			return nil, nil
		}
		return nil, cmp.Or(s.err, s.locked, s.client.conn.Usable(context.Background()))
	}
	return s.records[:len(s.records):len(s.records)], nil
}

// Start returns the lowest offset that Peek accepts.
func (s *Stream) Start() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.start
}

// fill takes what the lane has ready, until that is nothing or there is no room.
func (s *Stream) fill() {
	defer s.notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && !s.opening && s.bytes < streamBytes {
		first, events := s.take()
		if len(events) == 0 {
			break
		}
		if !s.held {
			passed := min(max(s.start, first)-first, uint64(len(events)))
			first, events = first+passed, events[passed:]
		}
		if anyEncrypted(events) {
			s.opening = true
			go s.open(first, events)
			break
		}
		records, _ := s.client.records(context.Background(), s.lane, first, events) // plain events cannot fail
		s.add(records)
	}
	s.full = s.bytes >= streamBytes
}

// open adds encrypted events, and waits for any key that they need. It keeps off the loop,
// since a hostile writer can make each event cost a key exchange.
func (s *Stream) open(first uint64, events []fetch.Event) {
	ctx := context.Background()
	for {
		records, err := s.client.openAll(ctx, s.lane, first, events, func(r *Record) bool { return r.Offset < s.Start() })
		first, events = first+uint64(len(records)), events[len(records):]
		s.mu.Lock()
		s.add(records)
		s.locked, s.lockedAt = blocking.Refused(err), first
		waits := err != nil && s.err == nil && s.client.conn.Usable(ctx) == nil
		s.opening = waits
		s.mu.Unlock()
		s.client.conn.Loop.Post(s.fill)
		if !waits {
			return
		}
		time.Sleep(keysPoll)
	}
}

// add leaves out the records that Peek has passed meanwhile.
func (s *Stream) add(records []Record) {
	if s.held && len(records) > 0 {
		s.opened, s.unreadable = records[len(records)-1].Offset+1, append(s.unreadable, unreadable(records)...)
	}
	for len(records) > 0 && records[0].Offset < s.start {
		records = records[1:]
	}
	s.bytes += sizeOf(records)
	if s.records == nil {
		s.records = records
	} else {
		s.records = append(s.records, records...)
	}
}

// settle returns how far towards an offset a commit may go, and hands over the unreadable events below that.
func (s *Stream) settle(offset uint64) (end uint64, unreadable []worker.Rejection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	end = min(offset, s.opened)
	n := sort.Search(len(s.unreadable), func(i int) bool { return s.unreadable[i].Offset >= end })
	unreadable, s.unreadable = s.unreadable[:n:n], s.unreadable[n:]
	return end, unreadable
}

func (s *Stream) fail(err error) {
	defer s.notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
}

func sizeOf(records []Record) (size int) {
	for i := range records {
		r := &records[i]
		size += lane.EventOverhead + (&lane.Fields{Key: r.Key, Value: r.Value, Headers: r.Headers}).Size()
	}
	return size
}
