package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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

// feed is where a stream gets its lane's events. Its methods are as those of [worker.Lane].
type feed interface {
	Ready() (cost, share uint64)
	Take() (first uint64, events []fetch.Event)
	Rewind() bool
	Next() uint64
	Owes() bool
}

// Stream is one lane's verified events, for a caller that pulls them at its own pace.
// A lane that nobody pulls holds up no other: if it has large events and others need the room,
// it drops them, and fetches them again when Peek next asks for them. It is safe for concurrent use.
//
// Only 48 streams of one holder or reader have large events at hand. To pause a lane, stop calling Peek on it. What
// Peek has returned stays valid, and can still be committed.
type Stream struct {
	client *Client
	lane   uint32
	room   *room
	held   bool // its events will be committed, so none may go by unopened

	// These belong to the client's loop.
	feed          feed
	next          uint64  // the first offset that the feed has yet to give
	dropped       uint64  // the end of what is being fetched again
	awaiting      bool    // the last take found nothing, so the next events must be taken
	place, inLine *places // that it has, or waits for
	large         bool    // it has used its place for the events at hand
	idle          int     // looks for which it has kept them
	rewindDue     bool    // it can go back once a commit is accepted
	stopOpening   func()

	mu       sync.Mutex
	start    uint64   // nothing below it is kept
	records  []Record // from start on
	sizes    []int    // of each, as it came, since to count its headers under the lock would hold up the loop
	bytes    int      // their sum
	full     bool     // more may be waiting for room
	limit    int      // of bytes, as it last was
	asked    bool     // a Peek has found nothing, since the stream began or last dropped events
	pace     pace
	err      error
	opening  bool  // some events have been taken, and are not yet among the records
	locked   error // why those wait
	lockedAt uint64
	// A held lane may be committed up to opened, and must list the unreadable events below that.
	opened     uint64
	unreadable []worker.Rejection
	// passed has the gaps that no commit has reached yet, in order. Only the client's loop changes it.
	passed []passedGap
}

// Peek returns the events at hand from an offset on, without waiting, and forgets those
// below it. Events that it has returned before may not be at hand again at once.
// An offset below Start gives ErrInvalid. Any other error means that no more will come,
// unless it is ErrNoReadingKey. The next event is then one that others may be able to open,
// and the stream goes on once the key file has its key, or once Peek is given a later offset. A held
// lane passes it only if [HeldLane.CommitPast] also names it in a gap.
// As with [Client.Read], a reader's stream has a record for an event that is [ErrForOthers].
func (s *Stream) Peek(offset uint64) ([]Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset < s.start {
		return nil, fmt.Errorf("%w: the stream of lane %d has passed offset %d", ErrInvalid, s.lane, offset)
	}
	passed := min(offset-s.start, uint64(len(s.records)))
	s.bytes -= sum(s.sizes[:passed])
	moved := offset > s.start
	s.start, s.records, s.sizes = offset, s.records[passed:], s.sizes[passed:]
	if s.full && moved && s.bytes < streamBytes || !s.asked && len(s.records) == 0 {
		s.full = false
		s.client.conn.Loop.Post(s.fill)
	}
	if len(s.records) == 0 {
		s.asked = true
		s.room.miss(&s.pace)
		s.records, s.sizes = nil, nil // so that an idle lane holds on to no payloads
		if s.opening && (s.locked == nil || s.unwanted(s.lockedAt) && errors.Is(s.locked, ErrNoReadingKey)) {
			return nil, nil
		}
		if s.locked != nil {
			s.pace.show()
		}
		return nil, cmp.Or(s.err, s.locked, s.client.conn.Usable(context.Background()))
	}
	s.pace.show()
	return s.records[:len(s.records):len(s.records)], nil
}

// Start returns the lowest offset that Peek accepts. That is the last one that Peek was given,
// or the one given to Commit if a held lane has dropped the events in between.
func (s *Stream) Start() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.start
}

// Full reports whether the stream will take no more events until Peek has passed some.
func (s *Stream) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.records) > 0 && s.bytes >= s.limit
}

// fill takes what the lane has ready, until that is nothing or there is no room. Peek causes
// a fill, so one that has taken nothing must not have the caller peek again.
func (s *Stream) fill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && s.mayTake() {
		owed := s.feed.Owes()
		first, events := s.feed.Take()
		if s.awaiting = len(events) == 0; s.awaiting {
			break
		}
		s.room.notify()
		if s.next = first + uint64(len(events)); !owed {
			if s.large, s.pace.shown = s.place != nil, false; s.large {
				s.limit = 0
			}
			s.receive(first, events)
		}
	}
	s.full = !s.awaiting
	if s.place != nil && !s.large && s.next >= s.dropped {
		s.room.leave(s)
	}
}

// mayTake reports whether there is room for the lane's next events, and first goes back for any that are missing.
func (s *Stream) mayTake() bool {
	if s.feed.Owes() { // a commit waits for them, so they are taken only to be dropped
		s.drop()
		return true
	}
	if s.opening || s.large && len(s.records) > 0 {
		return false
	}
	if s.large && s.next >= s.dropped {
		s.room.leave(s) // its next large event waits its turn
	}
	if s.missing() && len(s.records) == 0 && s.start < s.feed.Next() {
		s.start = s.feed.Next() // the feed cannot go back below a commit
		s.room.notify()
	}
	if s.large, s.idle = false, 0; s.missing() && !s.goBack() {
		return false
	}
	ready, share := s.feed.Ready()
	switch s.limit = int(min(streamBytes, share)); {
	case !s.asked && (ready == 0 || ready > share):
		// To take would tell the fetcher that large events are awaited.
		return false
	case !s.awaiting && s.bytes >= s.limit:
		return false
	}
	if ready <= share {
		return true
	}
	s.room.largest = max(s.room.largest, ready)
	return s.room.enter(s, &s.room.first)
}

// missing reports whether the stream has dropped events that it must still give or open.
func (s *Stream) missing() bool {
	return s.start+uint64(len(s.records)) < s.next || s.held && s.opened < s.next
}

// goBack reports whether the missing events are now being fetched again.
func (s *Stream) goBack() bool {
	if !s.asked || !s.room.enter(s, &s.room.again) {
		return false
	}
	if s.rewindDue = !s.feed.Rewind(); !s.rewindDue {
		s.dropped, s.next = s.next, s.feed.Next()
	}
	return !s.rewindDue
}

// age is for a stream whose place another wants. Only time that it waits for its caller, or for a key, counts.
// Events that were fetched again wait to be shown, unless the caller has passed this stream over: it last
// asked for it before lap, and has since asked twice for one in line. Each time that is so, they wait twice as long.
func (s *Stream) age(lap uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unshown := s.place == &s.room.again && !s.pace.shown
	if !s.large || s.opening && s.locked == nil || unshown && s.pace.lastMiss >= lap {
		return
	}
	if s.idle++; s.idle < maxIdle || unshown && s.idle < maxIdle<<s.pace.wasted {
		return
	}
	if unshown {
		s.pace.wasted++
	}
	s.drop()
}

// drop forgets the events at hand. They are fetched again if the caller asks for them.
func (s *Stream) drop() {
	if s.opening {
		s.stopOpening()
	}
	s.records, s.sizes, s.bytes, s.opening, s.locked = nil, nil, 0, false, nil
	s.asked, s.large, s.dropped = false, false, 0
	s.room.leave(s)
}

func (s *Stream) receive(first uint64, events []fetch.Event) {
	// A held lane passes only what it has opened before.
	passed := s.start
	if s.held {
		passed = min(passed, s.opened)
	}
	passed = min(max(passed, first)-first, uint64(len(events)))
	if first, events = first+passed, events[passed:]; len(events) > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		s.opening, s.stopOpening = true, cancel
		go s.open(ctx, first, events)
	}
}

// open adds events, and waits for any key that they need. It keeps off the loop, which sends the heartbeats,
// since a hostile writer can make each event cost a key exchange, or give it 130,000 headers.
func (s *Stream) open(ctx context.Context, first uint64, events []fetch.Event) {
	for {
		records, err := s.client.openAll(ctx, s.lane, first, events, s.passes)
		s.mu.Lock()
		if ctx.Err() != nil { // they were dropped
			s.mu.Unlock()
			return
		}
		s.add(records, events)
		first, events = first+uint64(len(records)), events[len(records):]
		s.locked, s.lockedAt = blocking.Refused(err), first
		waits := err != nil && s.err == nil && s.client.conn.Usable(ctx) == nil
		s.opening = waits
		s.mu.Unlock()
		s.room.notify()
		s.client.conn.Loop.Post(s.fill)
		if !waits {
			return
		}
		time.Sleep(keysPoll)
	}
}

// passes reports whether to go on past an event that this client cannot open, and others may.
func (s *Stream) passes(r *Record) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unwanted(r.Offset) || !s.held && errors.Is(r.Err, ErrForOthers)
}

func (s *Stream) unwanted(offset uint64) bool {
	return offset < s.start && (!s.held || slices.ContainsFunc(s.passed, func(gap passedGap) bool { return gap.From <= offset && offset < gap.To }))
}

// add takes the records of the first events, and leaves out those that Peek has passed meanwhile.
func (s *Stream) add(records []Record, events []fetch.Event) {
	if n := sort.Search(len(records), func(i int) bool { return records[i].Offset >= s.opened }); s.held && n < len(records) {
		s.opened, s.unreadable = records[len(records)-1].Offset+1, append(s.unreadable, unreadable(records[n:])...)
	}
	for len(records) > 0 && records[0].Offset < s.start {
		records, events = records[1:], events[1:]
	}
	for _, e := range events[:len(records)] {
		size := max(e.Event.PlainSize(), lane.EventOverhead) // lost ones must count too
		s.sizes, s.bytes = append(s.sizes, size), s.bytes+size
	}
	if len(records) == 0 {
		return // even an empty slice would keep the payloads
	}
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
	defer s.room.notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
	s.room.leave(s)
}

func sum(sizes []int) (total int) {
	for _, size := range sizes {
		total += size
	}
	return total
}
