package appender

import (
	"fmt"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// maxRetired bounds the cursors that are kept in memory once their names have gone to others.
const maxRetired = 1 << 16

// horizon covers every batch of some owners whose cursors are gone. A batch that it
// does not cover is no retry of theirs. That rests on no clock: clocks only keep it tight.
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
	// This process gave out the producer ids from firstID to below nextID.
	firstID, nextID int64
	retired         *simplelru.LRU[owner, cursor]
	// These cover what other processes forgot, what fell out of retired, and all that has no name.
	earlier, dropped, nameless horizon
}

func newMemory(size int) *memory {
	// Ids that rise, also across restarts, keep new producers outside every horizon.
	now := time.Now().UnixNano()
	m := &memory{firstID: now, nextID: now}
	m.retired, _ = simplelru.NewLRU(size, func(_ owner, c cursor) { m.dropped.extend(c.horizon()) }) // it fails only for no size
	return m
}

// inherit takes note of what another process forgot.
func (m *memory) inherit(h horizon) {
	m.earlier.extend(h)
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
	ours := m.firstID <= o.producer && o.producer < m.nextID
	switch {
	case m.dropped.covers(b) || !ours && m.earlier.covers(b):
		// Told that it is unknown, the client would number the batch afresh and send it again.
		return cursor{}, fmt.Errorf("so many producers have come since this one that the gateway cannot tell "+
			"whether this batch is stored already; look in the topic, and start a new producer: %w", kerr.UnknownServerError)
	case b.Sequence != 0:
		return cursor{}, fmt.Errorf("sequence %d is of a producer that this gateway does not know: %w", b.Sequence, kerr.UnknownProducerID)
	}
	return cursor{owner: o}, nil
}
