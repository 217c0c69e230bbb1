package chapter

import (
	"cmp"
	"hash"
	"maps"
	"slices"
	"sort"
	"sync"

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
	Height       uint64
	Time         int64
	Bundles      []*batch.Bundle
	Grown        []lane.Stretch
	HeightHashed bool
	Digests      []extract.Digest
	Records      []*wire.GroupRecord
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
	lanes      map[wire.TopicID][]DraftLane // in order
	seals      []*wire.ExtractSeal
	floors     *wire.Floors
	cut        bool // as in the summary of an extract
	unsealed   bool
	skipped    skipped
	prepare    sync.Once
	prepared   *layout
}

type draftRecords struct {
	Records
	through uint64
}

// DraftLane is one lane of a Draft.
type DraftLane struct {
	number     uint32
	start, end lane.Head
	chunks     []*chunk // all full
	rest       []byte   // the rows after them
}

// NewDraft starts the chapter after a summary's, or with nil, the first. It takes up an unfinished one.
func NewDraft(previous *Summary) *Draft {
	d := &Draft{lanes: map[wire.TopicID][]DraftLane{}}
	if previous != nil {
		if d.Bounds = previous.Bounds; !previous.Unfinished {
			d.Bounds = previous.next()
		}
		for _, l := range previous.lanes {
			if !previous.Floors.Forgot(l.id.Topic) {
				d.startLane(l.id, l.end)
			}
		}
	}
	return d
}

// Next starts the chapter after d.
func (d *Draft) Next() *Draft {
	next := &Draft{Bounds: d.next(), lanes: make(map[wire.TopicID][]DraftLane, len(d.lanes))}
	next.Table, next.digests = make(Table, 0, len(d.Table)*9/8), make(Digests, 0, len(d.digests)*9/8) // or each would be copied many times
	for topic, old := range d.lanes {
		if d.floors.Forgot(topic) {
			continue
		}
		lanes := make([]DraftLane, len(old))
		for i := range old {
			lanes[i] = DraftLane{number: old[i].number, start: old[i].end, end: old[i].end}
		}
		next.lanes[topic] = lanes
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
	block := extract.Block{Height: b.Height, Time: b.Time, HeightHashed: b.HeightHashed && len(b.Grown) > 0}
	for _, bundle := range b.Bundles {
		d.Table = d.Table.with(Bundle{bundle.Ref, block, uint32(bundle.Size())})
	}
	for _, digest := range b.Digests {
		digest.Bundle += firstBundle
		d.digests = d.digests.with(digest)
	}
	for i := range b.Grown {
		d.lane(b.Grown[i].Lane).add(&b.Grown[i], firstBundle)
	}
	for _, record := range b.Records {
		d.addRecord(b.Height, wire.Encode(record))
	}
}

// lane returns one that is good until the next call.
func (d *Draft) lane(id lane.ID) *DraftLane {
	lanes := d.lanes[id.Topic]
	i, found := findLane(lanes, id.Number)
	if !found {
		lanes = slices.Insert(lanes, i, DraftLane{number: id.Number})
		d.lanes[id.Topic] = lanes
	}
	return &lanes[i]
}

func findLane(lanes []DraftLane, number uint32) (int, bool) {
	if uint64(number) < uint64(len(lanes)) && lanes[number].number == number {
		return int(number), true
	}
	return sort.Find(len(lanes), func(i int) int { return cmp.Compare(number, lanes[i].number) })
}

func (d *Draft) startLane(id lane.ID, at lane.Head) {
	l := d.lane(id)
	l.start, l.end = at, at
}

func (l *DraftLane) add(s *lane.Stretch, firstBundle uint32) {
	for i := range s.Rows {
		b := l.grow()
		(*Row)(&s.Rows[i]).put(b)
		le.PutUint32(b, firstBundle+s.Rows[i].Bundle)
	}
	l.end = s.After()
}

// grow returns room for one more row. The first chunk starts small, since most of many lanes get only a few.
func (l *DraftLane) grow() []byte {
	at := len(l.rest)
	if at == len(chunk{}) {
		l.chunks, l.rest, at = append(l.chunks, (*chunk)(l.rest)), new(chunk)[:], 0
	} else if at == cap(l.rest) {
		l.rest = append(make([]byte, 0, max(4*at, RowSize)), l.rest...)
	}
	l.rest = l.rest[:at+RowSize]
	return l.rest[at:]
}

func (l *DraftLane) count() int { return int(l.end.End - l.start.End) }

// AppendRows adds to b some of the lane's rows, counted from the chapter's start.
func (l *DraftLane) AppendRows(b []byte, first, count int) []byte {
	for count > 0 {
		skip := first % chunkRows
		n := min(count, chunkRows-skip)
		rows := l.rest
		if first/chunkRows < len(l.chunks) {
			rows = l.chunks[first/chunkRows][:]
		}
		b = append(b, rows[skip*RowSize:(skip+n)*RowSize]...)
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
	if i, found := findLane(d.lanes[id.Topic], id.Number); found {
		l = d.lanes[id.Topic][i]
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
	l := d.layOut(batches, topic)
	return l.after(previous), append(batches, slices.Concat(l.body[1:]...)...)
}

// Prepare does most of the work of Finish, for a draft that takes no more blocks. It is safe for concurrent use.
func (d *Draft) Prepare() { d.prepare.Do(func() { d.prepared = d.layOut(nil, 0) }) }

// Finish is Encode and ParseSummary for a broker's own chapter. It leaves the body in parts, since that can be 60 MB.
func (d *Draft) Finish(previous proof.Hash) (s *Summary, body [][]byte, err error) {
	d.Prepare()
	l := d.prepared
	s, err = newSummary(l.after(previous), l.lanes, append(wire.Encode(l.beforeLanes), l.afterLanes...))
	return s, l.body, err
}

// layout is an encoded chapter, but for the hash of the one before.
type layout struct {
	summary     []byte // which has the next three
	beforeLanes *wire.ChapterSummary
	lanes       []laneSummary
	afterLanes  []byte
	body        [][]byte
}

// after completes the summary.
func (l *layout) after(previous proof.Hash) []byte {
	copy(l.beforeLanes.Previous, previous[:])
	copy(l.summary, wire.Encode(l.beforeLanes))
	return l.summary
}

func (d *Draft) layOut(batches []byte, topic uint32) *layout {
	m := &wire.ChapterSummary{After: d.After, Height: d.Height, Time: d.Time, Bundles: uint32(d.Table.Len())}
	afterLanes := &wire.ChapterSummary{
		Since: d.Since, Seals: d.seals, Floors: d.floors, Batches: uint64(len(batches)), Topic: topic, Unfinished: d.Unfinished,
		Cut: d.cut, Skipped: d.skipped.batches, SkippedCount: d.skipped.count, SkippedPlaces: d.skipped.places,
		Digests: uint32(len(d.digests) / digestSize), Unsealed: d.unsealed,
	}
	if d.After > 0 {
		m.Previous = make([]byte, proof.Size)
	}
	body := [][]byte{batches, d.Table, d.digests}
	for _, span := range d.records {
		m.Records = append(m.Records, &wire.ChapterRecords{Through: span.through, Size: uint32(len(span.Records))})
		body = append(body, span.Records)
	}
	count := 0
	for _, topic := range d.lanes {
		count += len(topic)
	}
	lanes, body := make([]laneSummary, 0, count), slices.Grow(body, count)
	for _, topic := range slices.Sorted(maps.Keys(d.lanes)) {
		for _, l := range d.lanes[topic] {
			for _, full := range l.chunks {
				body = append(body, full[:])
			}
			lanes, body = append(lanes, laneSummary{id: lane.ID{Topic: topic, Number: l.number}, start: l.start, end: l.end}), append(body, l.rest)
		}
	}
	afterLanes.Pieces = hashPieces(body)
	before, after := wire.Encode(m), wire.Encode(afterLanes)
	summary := append(make([]byte, 0, len(before)+count*mostLaneSize+len(after)), before...)
	for i := range lanes {
		summary = lanes[i].appendTo(summary)
	}
	return &layout{append(summary, after...), m, lanes, after, body}
}

// hashPieces returns the pieceHash of each piece of a body, joined.
func hashPieces(body [][]byte) (hashes []byte) {
	var h hash.Hash
	left := 0
	for _, part := range body {
		for len(part) > 0 {
			if left == 0 {
				h, left = proof.New(proof.KindChapterPiece), PieceSize
			}
			n := min(left, len(part))
			h.Write(part[:n])
			if part, left = part[n:], left-n; left == 0 {
				hashes = h.Sum(hashes)
			}
		}
	}
	if left > 0 {
		hashes = h.Sum(hashes)
	}
	return hashes
}
