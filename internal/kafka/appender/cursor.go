package appender

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// A cursor is big-endian:
//
//	u8 version, u64 producer id, u16 producer epoch, u64 hash of the topic's name, u16 stripe
//	u32 next sequence, for each lane of the stripe
const (
	cursorVersion = 1
	ownerBytes    = 21
	// stripeLanes is how many lanes' sequences share a cursor of at most 256 bytes.
	stripeLanes = 57

	// Kafka's sequences count records, and wrap to 0 here.
	sequenceMask = 1<<31 - 1
)

var be = binary.BigEndian

// owner is one Kafka producer's stripe of one topic. The epoch is part of it, since
// without transactions a new epoch only starts the sequences again.
type owner [ownerBytes]byte

func ownerOf(b records.Batch) (o owner) {
	e := &b.Events[0]
	o[0] = cursorVersion
	be.PutUint64(o[1:], uint64(b.ProducerID))
	be.PutUint16(o[9:], uint16(b.ProducerEpoch))
	be.PutUint64(o[11:], xxhash.Sum64String(e.Topic))
	be.PutUint16(o[19:], uint16(*e.Lane/stripeLanes))
	return o
}

type cursor [ownerBytes + 4*stripeLanes]byte

// parseCursor returns a cursor of no owner for bytes that are not one.
func parseCursor(b []byte) (c cursor) {
	if len(b) == len(c) && b[0] == cursorVersion {
		copy(c[:], b)
	}
	return c
}

func (c *cursor) owner() owner { return owner(c[:ownerBytes]) }

func (c *cursor) next(lane int) uint32 { return be.Uint32(c[ownerBytes+lane%stripeLanes*4:]) }

func (c *cursor) advance(lane, events int) {
	be.PutUint32(c[ownerBytes+lane%stripeLanes*4:], (c.next(lane)+uint32(events))&sequenceMask)
}

// stored returns how many records from a sequence on were sent before. It is not ok if
// the sequence leaves a gap.
func (c *cursor) stored(lane int, sequence int32) (count int, ok bool) {
	behind := (c.next(lane) - uint32(sequence)) & sequenceMask
	// A retry is never far behind, so a long way behind is really ahead.
	const mostBehind = 1 << 24
	return int(behind), behind < mostBehind
}
