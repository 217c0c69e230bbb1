package archive

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// A step's object. Each section is a Zstandard frame, or nothing if it is empty, and its numbers are varints.
//
//	u32 length, wire.ArchiveFront
//	each lane   for each event: member+1, producer, and the steps in block time and height; or 0 if it is lost
//	            then each event's bytes, or for a lost one the running hash in its row
//	batches     the extract's table, then its batches as pieces: length, bytes, and lane+1 of the event that follows, or 0 at the end
//	records     as in the extract
//	u32 checksum of all that, which finds damage even where it changes no meaning

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// Only wrong options fail, here and below.
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

// whole is an extract in memory that has been checked against its seal.
type whole struct {
	*chapter.Summary
	body []byte
}

func (w whole) table() chapter.Table { return w.body[w.Table.Offset:][:w.Table.Length] }

func (w whole) records() chapter.Records { return w.body[w.Digests.Offset:w.AllRows().Offset] }

func (w whole) rows(number uint32) (first uint64, _ chapter.Rows) {
	extent, at := w.Lane(lane.ID{Topic: w.Topic, Number: number})
	return extent.Start.End, w.body[at:][:(extent.End.End-extent.Start.End)*chapter.RowSize]
}

// entries returns what finds a row's event and origin. A lost one has neither.
func (w whole) entries() func(chapter.Row) (lane.Event, lane.Origin) {
	table, batches := w.table(), w.table().Batches()
	return func(row chapter.Row) (lane.Event, lane.Origin) {
		if row.Size == 0 {
			return nil, lane.Origin{}
		}
		return w.body[batches[row.Bundle].Offset+int64(row.At):][:row.Size], table.At(int(row.Bundle)).Origin(row.Member, row.Producer)
	}
}

// gap is where an event was cut out of its batch.
type gap struct{ batch, at, size, lane uint32 }

// encode returns the step's object, given the seal before it, if that is known.
func (w whole) encode(previous *wire.ExtractSeal) []byte {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(false), zstd.WithWindowSize(1<<20))
	front, lanes := &wire.ArchiveFront{Summary: w.Bytes, Previous: previous}, w.Seals[0].Lanes
	// The front is known last, so it gets more room than it can need.
	room := len(wire.Encode(front)) + 2*binary.MaxVarintLen32*int(lanes+4)
	object := make([]byte, room, room+len(w.body)/5)
	section := func(plain []byte) {
		if len(plain) > cap(object)-len(object) {
			object = slices.Grow(object, min(len(object), len(w.body)-len(object)+2*room))
		}
		at := len(object)
		object = encoder.EncodeAll(plain, object)
		front.StoredSizes, front.PlainSizes = append(front.StoredSizes, uint32(len(object)-at)), append(front.PlainSizes, uint32(len(plain)))
	}

	var plain []byte
	entry, gaps := w.entries(), make([]gap, 0, w.Events())
	for number := range lanes {
		_, rows := w.rows(number)
		plain = appendOrigins(plain[:0], rows, entry)
		for i := range rows.Len() {
			row := rows.At(i)
			event, _ := entry(row)
			if plain, gaps = append(plain, event...), append(gaps, gap{row.Bundle, row.At, row.Size, number}); event == nil {
				plain = append(plain, row.Chain[:]...)
			}
		}
		section(plain)
	}
	section(w.appendBatches(plain[:0], gaps))
	section(w.records())

	encoded := wire.Encode(front)
	object = object[room-len(encoded)-4:]
	le.PutUint32(object, uint32(copy(object[4:], encoded)))
	return le.AppendUint32(object, crc32.Checksum(object, castagnoli))
}

func appendOrigins(b []byte, rows chapter.Rows, entry func(chapter.Row) (lane.Event, lane.Origin)) []byte {
	var last lane.Origin
	for i := range rows.Len() {
		event, o := entry(rows.At(i))
		if event == nil {
			b = append(b, 0)
			continue
		}
		for _, n := range [...]uint64{uint64(o.Member) + 1, uint64(o.Producer), uint64(o.Time - last.Time), o.Height - last.Height} {
			b = binary.AppendUvarint(b, n)
		}
		last = o
	}
	return b
}

func (w whole) appendBatches(b []byte, gaps []gap) []byte {
	slices.SortFunc(gaps, func(a, b gap) int {
		return cmp.Compare(uint64(a.batch)<<32|uint64(a.at), uint64(b.batch)<<32|uint64(b.at))
	})
	b = append(b, w.table()...)
	piece := func(bytes []byte, next uint32) {
		b = binary.AppendUvarint(append(binary.AppendUvarint(b, uint64(len(bytes))), bytes...), uint64(next))
	}
	for i, span := range w.table().Batches() {
		batch, at := w.body[span.Offset:][:span.Length], uint32(0)
		for ; len(gaps) > 0 && gaps[0].batch == uint32(i); gaps = gaps[1:] {
			piece(batch[at:gaps[0].at], gaps[0].lane+1)
			at = gaps[0].at + gaps[0].size
		}
		piece(batch[at:], 0)
	}
	return b
}
