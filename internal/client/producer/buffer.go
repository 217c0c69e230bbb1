package producer

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

const (
	// maxBuffered bounds the bytes of events that have no outcome yet.
	maxBuffered = channel.ProducerBuffer
	// fullBytes is the size at which a batch goes without waiting for the pace.
	fullBytes = 128 << 10
	// maxMixed bounds the events of a batch that joins sends to different topics. A topic that outlives
	// the others keeps a hash of each of their events, and so many take less than a lone event's page.
	maxMixed = 64
)

// Batch is events that share one outcome.
type Batch struct {
	builder *batch.Builder
	cursor  []byte         // nil to keep the last
	short   [32]byte       // holds a short cursor, so that setting one allocates nothing
	runs    *batch.Trailer // nil unless its events are numbered
	fixed   []*fixedSend   // nil unless a split must not move them
	size    int
	saved   int // by packing, which is undone if the topic turns private
	lanes   []uint32
	choices []lane.Choice // of those lanes
	topic   wire.TopicID  // of all its events, or 0 if they differ
	sealed  *batch.Batch
	added   measure.Cohort
	filled  time.Time // zero unless it has fullBytes
	hurried bool      // it goes as if it were full
	sentAt  time.Time
	doubted bool // it was in flight at a recovery, so a lost block may have appended it

	done    chan struct{}
	offsets []uint64
	err     error
	// result is kept only for a batch with a trailer.
	result *wire.BatchResult
}

// creditWait is how long a sealed batch waited for anything but the pace, which holds back no full one.
func (b *Batch) creditWait(pace time.Duration) time.Duration {
	wait := max(b.sentAt.Sub(b.added.Since)-pace, 0)
	if !b.filled.IsZero() {
		wait = max(wait, b.sentAt.Sub(b.filled))
	}
	return wait
}

func (b *Batch) finish(offsets []uint64, err error) {
	b.builder, b.runs, b.sealed, b.offsets, b.err = nil, nil, nil, offsets, err
	close(b.done)
}

// Ticket is the events of one Add within their batch.
type Ticket struct {
	Batch      *Batch
	start, end int
	firstRun   int
	fixed      *fixedSend
}

// Done closes once the outcome is final.
func (t Ticket) Done() <-chan struct{} { return t.Batch.done }

// Outcome returns each event's lane and offset, or an error that matches
// client.ErrRefused or client.ErrUnknown. Call it only once Done has closed.
func (t Ticket) Outcome() (lanes []uint32, offsets []uint64, err error) {
	if t.Batch.err != nil {
		return nil, nil, t.Batch.err
	}
	if t.fixed != nil {
		if t.start, t.end = t.fixed.start, t.fixed.end; t.fixed.moved {
			return nil, nil, ErrMoved
		}
	}
	return t.Batch.lanes[t.start:t.end], t.Batch.offsets[t.start:t.end], nil
}

// buffer holds the batches that are not sealed yet. It has a lock, and not a loop,
// so that adding an event wakes no goroutine.
type buffer struct {
	wake func() // called when a batch begins or fills
	now  func() time.Time
	// growth is the most bytes that an event gains if it must be encrypted for other readers.
	growth int
	// joined is the most events of a batch that has several sends.
	joined int

	mu      sync.Mutex
	batches []*Batch // all but the last are full
	newest  *Batch   // which may be sealed or finished by now
	bytes   int      // of these and those in flight
	awaited bool     // the producer will look again without being woken
	room    chan struct{}
	err     error
	// The last batch's size is the guess for the next one's.
	lastBytes, lastEvents int
}

func newBuffer(wake func(), now func() time.Time, readers int) *buffer {
	return &buffer{wake: wake, now: now, growth: private.Overhead(readers), joined: batch.MaxEvents}
}

// SizeWithinLimits returns the encoded size of events, or says which limit they pass.
func SizeWithinLimits(cursor []byte, events []lane.Fields) (int, error) {
	return sizeWith(cursor, nil, events)
}

func sizeWith(cursor []byte, runs *batch.Trailer, events []lane.Fields) (int, error) {
	overLimit := func(format string, args ...any) (int, error) {
		return 0, fmt.Errorf("%w: %w: %s", client.ErrRefused, client.ErrLimit, fmt.Sprintf(format, args...))
	}
	if runs == nil && slices.ContainsFunc(events, func(f lane.Fields) bool { return f.Packed }) {
		runs = &batch.Trailer{} // sealing adds one
	}
	size := runs.Size()
	for i := range events {
		n := events[i].Size()
		if n > lane.MaxEventSize {
			return overLimit("an event has %d bytes, and the most is 1 MiB (%d)", n, lane.MaxEventSize)
		}
		size += lane.EventOverhead + n
	}
	switch {
	case len(cursor) > batch.MaxCursor:
		return overLimit("the cursor has %d bytes, and the most is %d", len(cursor), batch.MaxCursor)
	case len(events) > batch.MaxEvents:
		return overLimit("one send has %d events, and the most is %d", len(events), batch.MaxEvents)
	}
	if plain := size + savedBy(events); plain > batch.MaxEventBytes {
		return overLimit("one send has %d bytes, and the most is %d", plain, batch.MaxEventBytes)
	}
	return size, nil
}

func savedBy(events []lane.Fields) (bytes int) {
	for i := range events {
		bytes += events[i].Saved()
	}
	return bytes
}

func (bf *buffer) add(cursor []byte, runs *batch.Trailer, events []lane.Fields) (Ticket, <-chan struct{}, error) {
	return bf.addAs(nil, cursor, runs, events)
}

func (bf *buffer) addAs(fixed *fixedSend, cursor []byte, runs *batch.Trailer, events []lane.Fields) (Ticket, <-chan struct{}, error) {
	size, err := sizeWith(cursor, runs, events)
	if err != nil {
		return Ticket{}, nil, err
	}
	bf.mu.Lock()
	defer bf.mu.Unlock()
	if bf.err != nil {
		return Ticket{}, nil, bf.err
	}
	if bf.bytes+size > maxBuffered {
		if bf.room == nil {
			bf.room = make(chan struct{})
		}
		return Ticket{}, bf.room, nil
	}
	saved := savedBy(events)
	b, fresh := bf.open(size+saved, len(events), topicOf(events), runs, fixed != nil)
	if fixed != nil {
		fixed.start, fixed.end, b.fixed = len(b.lanes), len(b.lanes)+len(events), append(b.fixed, fixed)
	}
	for i := range events {
		b.builder.Add(&events[i])
		b.lanes, b.choices = append(b.lanes, events[i].Lane.Number), append(b.choices, events[i].Choice)
	}
	if cursor != nil {
		if b.cursor == nil {
			b.cursor = b.short[:0]
		}
		b.cursor = append(b.cursor[:0], cursor...)
	}
	b.added.Join(measure.Cohort{Since: bf.now(), Events: len(events)})
	b.size, b.saved = b.size+size, b.saved+saved
	bf.bytes += size
	if b.size >= fullBytes {
		b.filled = bf.now()
	}
	if fresh && (!bf.awaited || len(bf.batches) > 1) || b.size >= fullBytes {
		bf.wake()
	}
	return Ticket{b, len(b.lanes) - len(events), len(b.lanes), b.join(runs), fixed}, nil, nil
}

// topicOf returns the topic of all the events, or 0 if there is no one such topic.
func topicOf(events []lane.Fields) (topic wire.TopicID) {
	for i := range events {
		if i > 0 && events[i].Lane.Topic != topic {
			return 0
		}
		topic = events[i].Lane.Topic
	}
	return topic
}

// open returns a batch with room for so many more plain bytes and events of a topic.
func (bf *buffer) open(size, events int, topic wire.TopicID, runs *batch.Trailer, fixed bool) (b *Batch, fresh bool) {
	if n := len(bf.batches); n > 0 {
		b = bf.batches[n-1]
		if b.size < fullBytes && bf.fits(b, size, events) && b.takes(runs) && fixed == (b.fixed != nil) {
			if events == 0 || topic != 0 && topic == b.topic {
				return b, false
			} else if len(b.lanes)+events <= maxMixed {
				b.topic = 0
				return b, false
			}
		}
		bf.lastBytes, bf.lastEvents = b.size, len(b.lanes)
	}
	b = &Batch{
		builder: batch.NewBuilder(max(size, min(bf.lastBytes, fullBytes)*5/4)),
		lanes:   make([]uint32, 0, max(events, bf.lastEvents*5/4)),
		choices: make([]lane.Choice, 0, max(events, bf.lastEvents*5/4)),
		topic:   topic,
		// A writer's request is answered as a whole, so the rest of it must not wait for the pace.
		hurried: len(bf.batches) > 0 && b.size >= fullBytes && runs != nil,
		done:    make(chan struct{}),
	}
	bf.batches, bf.newest = append(bf.batches, b), b
	return b, true
}

// fits reports whether a send can share a batch whoever the readers come to be, so that none is refused for another's size.
func (bf *buffer) fits(b *Batch, size, events int) bool {
	events += len(b.lanes)
	return size+bf.growth <= lane.MaxEventSize && events <= bf.joined && b.size+b.saved+size+events*bf.growth <= batch.MaxEventBytes
}

// take removes the oldest batch if it is full or due, and there is room for so many events. A caller for whom none is due
// yet must come back when one is, since a new batch will not wake it.
func (bf *buffer) take(due bool, room func(events int) bool) *Batch {
	bf.mu.Lock()
	defer bf.mu.Unlock()
	bf.awaited = !due
	if len(bf.batches) == 0 {
		return nil
	}
	b := bf.batches[0]
	if !due && len(bf.batches) == 1 && b.size < fullBytes && !b.hurried && bf.err == nil || !room(len(b.lanes)) {
		return nil
	}
	bf.batches[0], bf.batches = nil, bf.batches[1:]
	bf.lastBytes, bf.lastEvents = b.size, len(b.lanes)
	return b
}

// putBack returns unsealed batches to the front.
func (bf *buffer) putBack(batches ...*Batch) {
	bf.mu.Lock()
	defer bf.mu.Unlock()
	bf.batches = slices.Concat(batches, bf.batches)
}

func (bf *buffer) release(b *Batch) {
	bf.mu.Lock()
	defer bf.mu.Unlock()
	bf.bytes -= b.size
	bf.signal()
}

func (bf *buffer) signal() {
	if bf.room != nil {
		close(bf.room)
		bf.room = nil
	}
}

func (bf *buffer) last() Ticket {
	bf.mu.Lock()
	defer bf.mu.Unlock()
	return Ticket{Batch: bf.newest}
}

func (bf *buffer) empty() bool {
	bf.mu.Lock()
	defer bf.mu.Unlock()
	return len(bf.batches) == 0
}

// stop makes every later add fail with err, unless an earlier error does.
func (bf *buffer) stop(err error) {
	bf.mu.Lock()
	defer bf.mu.Unlock()
	if bf.err == nil {
		bf.err = err
	}
	bf.signal()
}

// close stops the buffer, and empties it.
func (bf *buffer) close(err error) []*Batch {
	bf.stop(err)
	bf.mu.Lock()
	defer bf.mu.Unlock()
	unsent := bf.batches
	bf.batches = nil
	return unsent
}
