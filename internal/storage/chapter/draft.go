package chapter

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// Rows are kept in small chunks, so that adding one never copies the others.
	chunkRows = 64
	// A span of records ends with the block that takes it past this size.
	recordsSpanSize = 128 << 10
)

type chunk [chunkRows * RowSize]byte

// Block is what one executed block adds to history.
type Block struct {
	Height  uint64
	Time    int64
	Bundles []*batch.Bundle
	Runs    []lane.Run
	Digests []extract.Digest
	Records []*wire.GroupRecord
	// These count only in the block of a checkpoint.
	Seals      []*wire.ExtractSeal
	Floors     *wire.Floors
	Unfinished bool
}

// Draft is a chapter in memory. It is not safe for concurrent use, but it only
// grows, so what its methods return may be read while more is added.
type Draft struct {
	Bounds
	Unfinished bool // as of its last block
	Table      Table
	digests    Digests
	records    []draftRecords
	lanes      map[lane.ID]*DraftLane
	seals      []*wire.ExtractSeal
	floors     *wire.Floors
	cut        bool // as in the summary of an extract
	unsealed   bool
	skipped    skipped
}

type draftRecords struct {
	Records
	through uint64
}

// DraftLane is one lane of a Draft.
type DraftLane struct {
	start, end lane.Head
	chunks     []*chunk
}

// NewDraft starts the chapter after a summary's, or with nil, the first. It takes up an unfinished one.
func NewDraft(previous *Summary) *Draft {
	d := &Draft{lanes: map[lane.ID]*DraftLane{}}
	if previous != nil {
		if d.Bounds = previous.Bounds; !previous.Unfinished {
			d.Bounds = previous.next()
		}
		for _, l := range previous.lanes {
			d.lanes[l.id] = &DraftLane{start: l.end, end: l.end}
		}
	}
	return d
}

// Next starts the chapter after d.
func (d *Draft) Next() *Draft {
	next := &Draft{Bounds: d.next(), lanes: make(map[lane.ID]*DraftLane, len(d.lanes))}
	for id, l := range d.lanes {
		next.lanes[id] = &DraftLane{start: l.end, end: l.end}
	}
	return next
}

// SoFar returns a copy of an unfinished chapter, to which later blocks add nothing.
func (d *Draft) SoFar() *Draft {
	c := d.Next()
	c.Bounds, c.Unfinished, c.floors = d.Bounds, true, d.floors
	return c
}

// Add appends the next block.
func (d *Draft) Add(b Block) {
	d.Height, d.Time, d.seals, d.floors, d.Unfinished = b.Height, b.Time, b.Seals, b.Floors, b.Unfinished
	firstBundle := uint32(d.Table.Len())
	block := extract.Block{Height: b.Height, Time: b.Time, HeightHashed: lane.HeightOf(b.Runs) > 0}
	for _, bundle := range b.Bundles {
		d.Table = d.Table.with(Bundle{bundle.Ref, block, uint32(bundle.Size())})
	}
	for _, digest := range b.Digests {
		digest.Bundle += firstBundle
		d.digests = d.digests.with(digest)
	}
	for i := range b.Runs {
		d.lane(b.Runs[i].Lane).add(&b.Runs[i], firstBundle)
	}
	for _, record := range b.Records {
		d.addRecord(b.Height, wire.Encode(record))
	}
}

func (d *Draft) lane(id lane.ID) *DraftLane {
	l := d.lanes[id]
	if l == nil {
		l = &DraftLane{}
		d.lanes[id] = l
	}
	return l
}

func (l *DraftLane) add(run *lane.Run, firstBundle uint32) {
	count := l.count()
	for i := range run.Entries {
		e := &run.Entries[i]
		row := Row{firstBundle + e.Bundle, e.At, e.Size, e.Origin.Member, e.Origin.Producer, e.Chain}
		row.put(l.grow(count + i))
	}
	l.end = run.After()
}

// grow returns room for a row after the count that the lane has.
func (l *DraftLane) grow(count int) []byte {
	if count%chunkRows == 0 {
		l.chunks = append(l.chunks, new(chunk))
	}
	return l.chunks[count/chunkRows][count%chunkRows*RowSize:]
}

func (l *DraftLane) count() int { return int(l.end.End - l.start.End) }

// AppendRows adds to b some of the lane's rows, counted from the chapter's start.
func (l *DraftLane) AppendRows(b []byte, first, count int) []byte {
	for count > 0 {
		skip := first % chunkRows
		n := min(count, chunkRows-skip)
		b = append(b, l.chunks[first/chunkRows][skip*RowSize:(skip+n)*RowSize]...)
		first, count = first+n, count-n
	}
	return b
}

func (d *Draft) addRecord(height uint64, encoded []byte) {
	if n := len(d.records); n == 0 || len(d.records[n-1].Records) >= recordsSpanSize && d.records[n-1].through != height {
		d.records = append(d.records, draftRecords{})
	}
	span := &d.records[len(d.records)-1]
	span.Records, span.through = span.with(encoded), height
}

// Lane returns a lane as it is now.
func (d *Draft) Lane(id lane.ID) (Extent, DraftLane) {
	var l DraftLane
	if found := d.lanes[id]; found != nil {
		l = *found
	}
	return Extent{d.Bounds, l.start, l.end}, l
}

// RecordsAbove returns the first span with records above a height, and the height
// up to which there are no others.
func (d *Draft) RecordsAbove(height uint64) (Records, uint64) {
	for _, span := range d.records {
		if span.through > height {
			return span.Records, span.through
		}
	}
	return nil, d.Height
}

// Encode returns the finished chapter, given the hash of the one before.
func (d *Draft) Encode(previous proof.Hash) (summary, body []byte) { return d.encode(previous, nil, 0) }

// encode makes an extract if it is given a topic, and adds the rest of the body to its batches.
func (d *Draft) encode(previous proof.Hash, batches []byte, topic uint32) (summary, body []byte) {
	m := &wire.ChapterSummary{
		After: d.After, Height: d.Height, Since: d.Since, Time: d.Time, Bundles: uint32(d.Table.Len()),
		Seals: d.seals, Floors: d.floors, Batches: uint64(len(batches)), Topic: topic, Unfinished: d.Unfinished,
		Cut: d.cut, Skipped: d.skipped.batches, SkippedCount: d.skipped.count, SkippedPlaces: d.skipped.places,
		Digests: uint32(len(d.digests) / digestSize), Unsealed: d.unsealed,
	}
	if d.After > 0 {
		m.Previous = previous[:]
	}
	body = append(append(slices.Grow(batches, d.bodySize()), d.Table...), d.digests...)
	for _, span := range d.records {
		m.Records = append(m.Records, &wire.ChapterRecords{Through: span.through, Size: uint32(len(span.Records))})
		body = append(body, span.Records...)
	}
	for _, id := range slices.SortedFunc(maps.Keys(d.lanes), lane.ID.Compare) {
		l := d.lanes[id]
		entry := &wire.ChapterLane{Topic: uint32(id.Topic), Number: id.Number, First: l.start.End, Events: uint64(l.count()), Chain: l.end.Chain[:]}
		if l.count() > 0 {
			entry.ChainBefore = l.start.Chain[:]
		}
		m.Lanes, body = append(m.Lanes, entry), l.AppendRows(body, 0, l.count())
	}
	for piece := range slices.Chunk(body, PieceSize) {
		hash := pieceHash(piece)
		m.Pieces = append(m.Pieces, hash[:]...)
	}
	return wire.Encode(m), body
}

func (d *Draft) bodySize() int {
	size := len(d.Table) + len(d.digests)
	for _, span := range d.records {
		size += len(span.Records)
	}
	for _, l := range d.lanes {
		size += l.count() * RowSize
	}
	return size
}
