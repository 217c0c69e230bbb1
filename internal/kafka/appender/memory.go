package appender

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// maxRetired bounds the cursors that are kept in memory once their names have gone to others.
const maxRetired = 1 << 16

const (
	// A producer id is a time in nanoseconds, whose low bits are its process's own. So gateways give out different ids.
	idStep = 1 << 20
	// Ids from here on were made up by clients, and leave too little room to go beyond them.
	madeUpIDs = 7 << 60
)

// horizon covers every batch of some owners whose cursors are gone. A batch that it
// does not cover is no retry of theirs, unless it was dated anew. That rests on no clock: clocks only keep it tight.
type horizon struct {
	producers uint64 // their ids are below this
	newest    int64  // and none of their records has a later timestamp
}

func (h *horizon) extend(other horizon) {
	h.producers, h.newest = max(h.producers, other.producers), max(h.newest, other.newest)
}

func (h horizon) covers(b records.Batch) bool {
	return uint64(b.ProducerID) < h.producers && b.Events[0].Timestamp.UnixMilli() <= h.newest
}

func (c *cursor) horizon() horizon { return horizon{uint64(c.owner.producer) + 1, c.newest} }

// memory is what the gateway knows of owners that have no name.
type memory struct {
	lastID  uint64 // that this process gave out
	retired *simplelru.LRU[owner, cursor]
	// refused has the epoch in which a producer was first told that it is not known.
	refused *simplelru.LRU[int64, int16]
	// These cover what other processes forgot or fell out of retired, and all that has no name.
	lost, nameless horizon
}

func newMemory(size int) *memory {
	m := &memory{lastID: rand.Uint64N(idStep)}
	m.retired, _ = simplelru.NewLRU(size, func(_ owner, c cursor) { m.lost.extend(c.horizon()) }) // it fails only for no size
	m.refused, _ = simplelru.NewLRU[int64, int16](size, nil)
	return m
}

// newID returns an id beyond every known horizon. As it follows the clock, another
// gateway's horizon passes it only once that has forgotten a younger producer.
func (m *memory) newID() int64 {
	passed := max(m.lastID, uint64(time.Now().UnixNano()))
	if m.nameless.producers < madeUpIDs {
		passed = max(passed, m.nameless.producers)
	}
	m.lastID = (passed/idStep+1)*idStep + m.lastID%idStep
	return int64(m.lastID)
}

// inherit takes note of what another process forgot.
func (m *memory) inherit(h horizon) {
	m.lost.extend(h)
	m.nameless.extend(h)
}

// retire keeps a cursor that is about to be overwritten.
func (m *memory) retire(c cursor) {
	m.nameless.extend(c.horizon())
	if known, _ := m.retired.Peek(c.owner); c.after(&known) {
		m.retired.Add(c.owner, c)
	}
}

// recall returns the cursor that a batch's owner goes on from, given that no name has it.
func (m *memory) recall(b records.Batch) (cursor, error) {
	o := ownerOf(b)
	if c, ok := m.retired.Get(o); ok {
		return c, nil
	}
	return cursor{owner: o, partial: m.mayLackCursorOf(o.producer)}, m.admitAsFirst(b)
}

// admitAsFirst refuses a batch for a lane of which no sequence is known, unless it surely is the first there.
func (m *memory) admitAsFirst(b records.Batch) (err error) {
	switch {
	case m.mayHaveForgotten(b):
		err = errForgotten
	case b.Sequence&sequenceMask != 0:
		err = fmt.Errorf("sequence %d %w, since this gateway does not know its producer: %w", b.Sequence, ErrGap, kerr.UnknownProducerID)
	default:
		return nil
	}
	if !m.refused.Contains(b.ProducerID) {
		m.refused.Add(b.ProducerID, b.ProducerEpoch)
	}
	return err
}

// Told that it is unknown, the client would number the batch afresh and send it again.
var errForgotten = fmt.Errorf("so many producers have come since this one that the gateway cannot tell "+
	"whether this batch is stored already; look in the topic, and start a new producer: %w", kerr.UnknownServerError)

func (m *memory) mayHaveForgotten(b records.Batch) bool {
	return m.lost.covers(b)
}

// mayLackCursorOf is mayHaveForgotten for a batch of any age.
func (m *memory) mayLackCursorOf(producer int64) bool {
	return uint64(producer) < m.lost.producers
}

// renumbered reports whether a batch may be stored under an earlier epoch. After a refusal,
// clients give all their unanswered batches the sequences of a new one.
func (m *memory) renumbered(b records.Batch) bool {
	epoch, ok := m.refused.Peek(b.ProducerID)
	return ok && epoch != b.ProducerEpoch && m.mayHaveForgotten(b)
}
