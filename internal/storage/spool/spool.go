// Package spool keeps a backlog in the order of its lanes, until every group has committed it. Bundles lie
// in the order of their arrival, from which a disk gives back a lane's events more slowly than they come.
//
// A spool is only a cache, so losing any of it costs time and nothing else. The caller must give it only
// events that it has checked against their lanes' running hashes, and must clear it when the history changes.
//
// What does not fit in memory goes to files that have no name and are never synced. So none outlives
// its process, or gets into a backup, and all that says what they hold is in memory.
package spool

import (
	"cmp"
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// The files take at most so many times the memory. A group that has stopped for good must not fill a large disk.
	diskPerMemory = 32
	// A disk gives reads of maxChunk nearly as fast as longer ones.
	minChunk, maxChunk = 4 << 10, 128 << 10

	// These are sixteenths of the memory. Chunks go to disk from the first. Where that is too slow, whoever puts waits
	// before an offer is refused, since that would leave a small hole in every lane.
	spillAt, putsWaitAt = 12, 13
	// A small spool must not empty itself in one write.
	largestWrite = 4
)

// Config is what a Spool needs.
type Config struct {
	Loop   loop.Loop
	Memory int64
	// Folder, if set, takes what does not fit in memory.
	Folder *Folder
	// Files, unless it is 0, bounds those that are open.
	Files int
	// Room returns the bytes of the disk that nothing else has a claim on, with those of the spool's files. It must not block.
	Room func() int64
	// SentBelow, if set, returns the offset below which a lane's late owners have been sent all, or 0 if it has none here.
	SentBelow func(lane.ID) uint64
	// Lost, if set, is called when damage has made it drop its files.
	Lost func()
	Log  *slog.Logger
}

// Spool belongs to its loop.
type Spool struct {
	cfg     Config
	topics  []*topic // that some group reads, in order
	memory  int64
	shelves int // that have chunks, or had at the last Need

	diskBytes, diskLimit int64
	files, closing       int    // the first counts the second too
	anyPassed            bool   // of the files, at the last Lead
	buffer               []byte // for the write that is under way
	writing              bool
	warned               time.Time
	settling             []func()
	reads                fair.Queue[func()] // that wait for the disk
	reading              int
}

// topic has files of its own, so that none of its events stays on disk for another's sake.
type topic struct {
	id    wire.TopicID
	lanes []*shelf
	// New events lie furthest ahead of a late owner, and those that were put or read back are about to be sent.
	offered, awaited tier
	files            []*file // oldest first
}

// tier is some of a topic's chunks in memory.
type tier struct {
	queue  []*chunk // that came into it, oldest first; some may have left it
	memory int64
}

func (t *topic) memory() int64 { return t.offered.memory + t.awaited.memory }

// nextToSpill leaves new events enough memory for their chunks to grow.
func (t *topic) nextToSpill() *tier {
	if 2*t.offered.memory > t.awaited.memory {
		return &t.offered
	}
	return &t.awaited
}

// shelf is what the spool has of one lane.
type shelf struct {
	*topic
	lane   lane.ID
	shed   uint64
	needed uint64   // the lowest offset that a group has yet to commit
	lead   uint64   // the highest that one with workers has
	chunks []*chunk // in order, perhaps with holes between them
	held   lane.Ranges
}

// chunk is consecutive records of one lane. More may be added until it is sealed.
type chunk struct {
	lane.Range
	shelf  *shelf // nil once it is dropped
	before proof.Hash
	size   int
	data   []byte // nil unless it is in memory
	tier   *tier  // that it was last in
	sealed bool

	file *file // nil until it is on disk
	at   int64
	sum  uint32
}

// New returns a spool that takes nothing until Need.
func New(cfg Config) *Spool { return &Spool{cfg: cfg} }

func (s *Spool) find(id wire.TopicID) (int, bool) {
	return slices.BinarySearchFunc(s.topics, id, func(t *topic, id wire.TopicID) int { return cmp.Compare(t.id, id) })
}

func (s *Spool) shelfOf(id lane.ID) *shelf {
	if i, found := s.find(id.Topic); found && int64(id.Number) < int64(len(s.topics[i].lanes)) {
		return s.topics[i].lanes[id.Number]
	}
	return nil
}

// Need takes each lane's lowest offset that a group has yet to commit, and drops all else. It ends with Fit.
func (s *Spool) Need(needs lane.Table[uint64]) {
	for id := range needs {
		if i, found := s.find(id); !found {
			s.topics = slices.Insert(s.topics, i, &topic{id: id})
		}
	}
	s.shelves = 0
	s.topics = slices.DeleteFunc(s.topics, func(t *topic) bool {
		s.needOf(t, needs[t.id])
		return len(t.lanes) == 0
	})
	s.Fit()
}

// Lead follows Need, with each lane's highest offset that a group with workers has yet to commit. Files below that give way to Offer.
func (s *Spool) Lead(leads lane.Table[uint64]) {
	for _, t := range s.topics {
		for _, sh := range t.lanes {
			sh.lead = leads.Get(sh.lane)
		}
	}
	s.findPassed()
}

// Fit sizes the files to the disk's room. Since they count as free, it must run about once a second.
func (s *Spool) Fit() {
	s.fitDisk()
	s.spill()
}

func (s *Spool) needOf(t *topic, from []uint64) {
	for len(t.lanes) < len(from) {
		t.lanes = append(t.lanes, &shelf{topic: t, lane: lane.ID{Topic: t.id, Number: uint32(len(t.lanes))}})
	}
	for number, sh := range t.lanes {
		done := len(sh.chunks)
		if number < len(from) {
			sh.needed, done = from[number], sh.past(from[number])
		}
		for _, c := range sh.chunks[:done] {
			s.drop(c)
		}
		s.shelves += min(len(sh.chunks), 1)
		sh.chunks = slices.Delete(sh.chunks, 0, done)
	}
	t.lanes = t.lanes[:len(from)]
	for _, in := range []*tier{&t.offered, &t.awaited} {
		in.queue = slices.DeleteFunc(in.queue, func(c *chunk) bool { return c.data == nil })
	}
	s.closeEmpty(t)
}

// Clear drops everything, and ends the reads that are under way with nothing. The spool takes no more until Need.
func (s *Spool) Clear() { s.Need(nil) }

// HasTopics reports whether it has been told of any that a group reads.
func (s *Spool) HasTopics() bool { return len(s.topics) > 0 }

// Needs reports whether a group has yet to commit an event, as far as the spool knows.
func (s *Spool) Needs(id lane.ID, offset uint64) bool {
	sh := s.shelfOf(id)
	return sh != nil && offset >= sh.needed
}

// Committed returns the offset below which no group needs a lane's events, or 0 if the spool has not been told.
func (s *Spool) Committed(id lane.ID) uint64 {
	if sh := s.shelfOf(id); sh != nil {
		return sh.needed
	}
	return 0
}

// Held returns the offsets that it has of a lane. They are good until the next call of another method.
func (s *Spool) Held(id lane.ID) lane.Ranges {
	if sh := s.shelfOf(id); sh != nil {
		return sh.held
	}
	return nil
}

// Shed returns the offset below which it may have let go of events that were put and then sent, to spare the disk.
// Only a handoff needs those again.
func (s *Spool) Shed(id lane.ID) uint64 {
	if sh := s.shelfOf(id); sh != nil {
		return sh.shed
	}
	return 0
}

func (s *Spool) mark(sixteenths int64) int64 { return s.cfg.Memory / 16 * sixteenths }

// Bytes returns what it takes of the memory and of the disk.
func (s *Spool) Bytes() (memory, disk int64) { return s.memory, s.diskBytes }

// Capacity returns the bytes that it may have in all.
func (s *Spool) Capacity() int64 { return s.mark(spillAt) + s.diskLimit }

// Room returns what is left of that.
func (s *Spool) Room() int64 { return max(s.Capacity()-s.memory-s.diskBytes, 0) }

// Takes reports whether Offer has a need of an event, and room for it.
func (s *Spool) Takes(id lane.ID, offset uint64) bool {
	return s.Needs(id, offset) && (s.hasSpare() || s.anyPassed && offset >= s.shelfOf(id).lead)
}

func (s *Spool) hasSpare() bool { return Spare(s.Room(), s.Capacity()) }

// Spare reports whether spools take new events. Those lie furthest ahead of an owner that is behind,
// so they leave a quarter of the capacity for the events that it needs next.
func Spare(room, capacity int64) bool { return 4*room > capacity }

// Offer copies the needed events of a run that the caller has at hand, if there is room to spare.
// It makes room for those that the leading group needs, or one that has stopped would keep the spool from all others.
func (s *Spool) Offer(run *lane.Run) {
	for !s.hasSpare() && s.Takes(run.Lane, run.Range().To-1) {
		s.anyPassed = s.loseIdlest(func(f *file) bool { return f.passed })
	}
	if s.hasSpare() && s.memory < s.cfg.Memory {
		s.put(run, false)
	}
}

// Put copies the needed events of a run that an owner awaits, and gives up others if there is no room. Whoever puts many must wait for Settled.
func (s *Spool) Put(run *lane.Run) { s.put(run, true) }

func (s *Spool) put(run *lane.Run, awaited bool) {
	sh, rest := s.shelfOf(run.Lane), run.Range()
	if sh == nil || rest.To <= sh.needed {
		return
	}
	in := &sh.offered
	if awaited {
		in = &sh.awaited
	}
	for rest.From = max(rest.From, sh.needed); !rest.Empty(); {
		hole := sh.held.Hole(rest)
		s.fill(sh, in, run, hole)
		rest.From = hole.To
	}
	s.spill()
}

// Settled calls done, perhaps at once, when the disk is not too far behind, and reads have had their turn beside so many bytes that were put.
func (s *Spool) Settled(bytes int, done func()) {
	s.reads.Push(puttersLine, func() {
		s.settling = append(s.settling, done)
		s.settle()
	}, bytes)
	s.startReads()
}

func (s *Spool) settle() {
	if s.writing && s.memory >= s.mark(putsWaitAt) {
		return
	}
	waiting := s.settling
	s.settling = nil
	for _, done := range waiting {
		done()
	}
}

// past returns the index of the first chunk that ends after an offset.
func (sh *shelf) past(offset uint64) int {
	return sort.Search(len(sh.chunks), func(i int) bool { return sh.chunks[i].To > offset })
}

func (s *Spool) fill(sh *shelf, in *tier, run *lane.Run, hole lane.Range) {
	at := sh.past(hole.From)
	var c *chunk
	if at > 0 && sh.chunks[at-1].To == hole.From {
		c = sh.chunks[at-1]
	}
	if len(sh.chunks) == 0 {
		s.shelves++
	}
	largest := maxChunk
	if in == &sh.awaited { // or the room that is left in them would push out others before they are sent
		largest = min(max(int(s.mark(2))/max(s.shelves, 1), minChunk), maxChunk)
	}
	first := int(hole.From - run.Before.End)
	entries, left := run.Entries[first:][:hole.To-hole.From], 0
	for i := range entries {
		left += Overhead + len(entries[i].Event)
	}
	for i := range entries {
		size := Overhead + len(entries[i].Event)
		if c == nil || c.sealed || c.size+size > cap(c.data) {
			// Chunks double, so that a quiet lane wastes little and a busy one is read in few steps.
			room := max(left, minChunk)
			if c != nil {
				room = max(room, 2*c.size)
			}
			head := run.Head(first + i)
			c = &chunk{Range: lane.Range{From: head.End, To: head.End}, shelf: sh, before: head.Chain}
			s.hold(c, in, slices.Grow([]byte(nil), max(min(room, largest), size)))
			sh.chunks = slices.Insert(sh.chunks, at, c)
			at++
		}
		c.data, c.To, c.size, left = appendRecord(c.data, &entries[i]), c.To+1, c.size+size, left-size
	}
	sh.held = sh.held.With(hole)
}

// hold has a chunk in memory.
func (s *Spool) hold(c *chunk, in *tier, data []byte) {
	c.data, c.tier, in.queue = data, in, append(in.queue, c)
	s.memory, in.memory = s.memory+int64(cap(data)), in.memory+int64(cap(data))
}

// release undoes hold. The bytes are left to the collector, since a frame may yet be sent from them.
func (s *Spool) release(c *chunk) {
	bytes := int64(cap(c.data))
	c.data, c.sealed = nil, true
	s.memory, c.tier.memory = s.memory-bytes, c.tier.memory-bytes
}

// drop forgets a chunk, which the caller must take off its shelf.
func (s *Spool) drop(c *chunk) {
	s.release(c)
	if c.file != nil {
		c.file.live, c.file.used = c.file.live-int64(c.size), s.cfg.Loop.Now()
	}
	c.shelf.held, c.shelf = c.shelf.held.Without(c.Range), nil
}

// lose drops a chunk that is still needed.
func (s *Spool) lose(c *chunk) {
	if sh := c.shelf; sh != nil {
		i := sh.past(c.From)
		s.drop(c)
		sh.chunks = slices.Delete(sh.chunks, i, i+1)
	}
}
