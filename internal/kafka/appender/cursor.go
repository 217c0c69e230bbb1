package appender

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kbin"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// A cursor is big-endian:
//
//	u8 version, u64 producer id, u16 producer epoch, u64 hash of the topic's name, u16 stripe
//	five u64 words of [sessionIDs]; i64 newest timestamp; u64 and i64 of the horizon
//	u24 next sequence, for each lane of the stripe
//
// Version 1 lacks the second line, and its sequences are u32. Released gateways take any other
// version for no cursor, and would store a retry again.
//
// The fifth word says which sequences may have wrapped. While none has, it is a packed one with the high byte exactMark.
// It then gives way to wrappedMark and a bit for each lane. Released gateways take either for a session
// with no events, and drop it as they sign the cursor. So any sequence of a cursor with neither may have wrapped.
const (
	cursorVersion = 2
	// stripeLanes is how many lanes' sequences share a cursor of at most 256 bytes.
	stripeLanes = 57
	// Kafka's sequences count records, and wrap at 2^31. Their low bits are enough to tell a retry.
	sequenceMask = 1<<24 - 1
	wrappedMark  = 1 << 63
	exactMark    = 0xfe
	everyLane    = 1<<stripeLanes - 1
)

// owner is one Kafka producer's stripe of one topic. The epoch is part of it, since
// without transactions a new epoch only starts the sequences again.
type owner struct {
	producer int64
	epoch    int16
	topic    uint64
	stripe   uint16
}

func ownerOf(b records.Batch) owner {
	e := &b.Events[0]
	return owner{b.ProducerID, b.ProducerEpoch, xxhash.Sum64String(e.Topic), uint16(*e.Lane / stripeLanes)}
}

func (o owner) sameButForEpoch(other owner) bool {
	o.epoch = other.epoch
	return o == other
}

// cursor is all that is kept of an owner.
type cursor struct {
	owner    owner
	sessions sessionIDs
	newest   int64 // of its records' timestamps, in milliseconds
	// forgotten covers the owners whose names had gone to others when this was written.
	forgotten horizon
	// partial says that the owner may have had an earlier cursor, which is lost. It is not stored.
	partial bool
	next    [stripeLanes]uint32
	wrapped uint64 // has a bit for each of next that may have
}

// parseCursor returns a vacant one for bytes that are no cursor. It needs the name's last session
// only for version 1.
func parseCursor(b []byte, last uint64) (c cursor) {
	r := kbin.Reader{Src: b}
	version := r.Int8()
	c.owner = owner{r.Int64(), r.Int16(), uint64(r.Int64()), r.Uint16()}
	switch version {
	case 1:
		c.sessions[0], c.newest, c.wrapped = last, time.Now().UnixMilli(), everyLane
		for i := range c.next {
			c.next[i] = r.Uint32() & sequenceMask
		}
	case cursorVersion:
		var words [sessionWords]uint64
		for i := range words {
			words[i] = uint64(r.Int64())
		}
		switch fifth := &words[sessionWords-1]; {
		case *fifth>>markShift == exactMark:
			*fifth |= packedMark << markShift
		case *fifth&^everyLane == wrappedMark:
			c.wrapped, *fifth = *fifth&everyLane, 0
		default:
			c.wrapped = everyLane
		}
		c.sessions = unpackSessions(words[:])
		c.newest, c.forgotten = r.Int64(), horizon{uint64(r.Int64()), r.Int64()}
		for i := range c.next {
			c.next[i] = uint32(uint8(r.Int8()))<<16 | uint32(r.Uint16())
		}
	default:
		return cursor{}
	}
	if !r.Ok() || len(r.Src) > 0 {
		return cursor{}
	}
	// Nothing says that it is whole, if a producer of its age had lost its name by then.
	c.partial = uint64(c.owner.producer) < c.forgotten.producers
	return c
}

func (c *cursor) appendTo(b []byte) []byte {
	be := binary.BigEndian
	b = be.AppendUint16(be.AppendUint64(append(b, cursorVersion), uint64(c.owner.producer)), uint16(c.owner.epoch))
	b = be.AppendUint16(be.AppendUint64(b, c.owner.topic), c.owner.stripe)
	words := [sessionWords]uint64{sessionWords - 1: wrappedMark | c.wrapped}
	if c.sessions.pack(words[:c.roomForSessions()]); c.wrapped == 0 {
		words[sessionWords-1] &^= (packedMark ^ exactMark) << markShift
	}
	for _, word := range words {
		b = be.AppendUint64(b, word)
	}
	b = be.AppendUint64(be.AppendUint64(be.AppendUint64(b, uint64(c.newest)), c.forgotten.producers), uint64(c.forgotten.newest))
	for _, next := range c.next {
		b = be.AppendUint16(append(b, byte(next>>16)), uint16(next))
	}
	return b
}

// vacant reports whether c has no owner, and so holds at most a horizon.
func (c *cursor) vacant() bool { return c.sessions[0] == 0 }

// after reports whether c was written later than another cursor of its owner.
func (c *cursor) after(other *cursor) bool { return c.sessions[0] > other.sessions[0] }

// sign notes that a session is storing the owner's events.
func (c *cursor) sign(session uint64) {
	if c.sessions[0] != session {
		copy(c.sessions[1:], c.sessions[:])
		c.sessions[0] = session
		c.dropUnstoredSessions()
	}
}

// roomForSessions is in words.
func (c *cursor) roomForSessions() int {
	if c.wrapped != 0 {
		return sessionWords - 1
	}
	return sessionWords
}

// dropUnstoredSessions keeps c equal to what the cluster will have.
func (c *cursor) dropUnstoredSessions() {
	words := make([]uint64, c.roomForSessions())
	c.sessions.pack(words)
	c.sessions = unpackSessions(words)
}

func (c *cursor) advance(lane, events int) {
	next := &c.next[lane%stripeLanes]
	if *next += uint32(events); *next > sequenceMask {
		c.wrapped |= 1 << (lane % stripeLanes)
		c.dropUnstoredSessions()
	}
	*next &= sequenceMask
}

// count returns how many records of a lane the cursor has counted, or the most there can be if that may have wrapped.
func (c *cursor) count(lane int) int {
	if c.wrapped>>(lane%stripeLanes)&1 != 0 {
		return math.MaxInt32
	}
	return int(c.next[lane%stripeLanes])
}

// released reports whether a released gateway has signed the cursor. One whose every count has wrapped passes for such.
func (c *cursor) released() bool { return c.wrapped == everyLane }

// saw reports whether the cursor has surely counted records of a lane. In a released one, a count that has just wrapped looks like none.
func (c *cursor) saw(lane int) bool {
	return c.next[lane%stripeLanes] != 0 || !c.released() && c.count(lane) != 0
}

// unlistedBelow returns a session below which the owner may have had some that the cursor no longer lists, or 0.
func (c *cursor) unlistedBelow() uint64 {
	if n := c.sessions.count(); n >= mostPlain {
		return c.sessions[n-1]
	}
	return 0
}

// stored returns how many records from a sequence on were sent before. It is not ok if
// the sequence leaves a gap.
func (c *cursor) stored(lane int, sequence int32) (count int, ok bool) {
	behind := (c.next[lane%stripeLanes] - uint32(sequence)) & sequenceMask
	// A retry is at most five batches behind, so a long way behind is really ahead.
	const mostBehind = 1 << 20
	return int(behind), behind < mostBehind
}
