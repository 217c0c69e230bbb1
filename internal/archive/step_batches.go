package archive

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// piece is some bytes of a batch, and unless they are its last, the place of the event that follows.
type piece struct {
	batch  int
	bytes  []byte
	last   bool
	lane   uint32
	offset uint64
}

// pieces visits those of an unchecked section of batches, and returns its table. They name each of the step's events once.
func (s *Step) pieces(section []byte, visit func(piece)) (chapter.Table, error) {
	c, left := cursor{rest: section}, make([]chapter.Extent, s.Seal.Lanes)
	for number := range s.Seal.Lanes {
		left[number] = s.Extent(number)
	}
	table := chapter.Table(c.take(uint64(s.Table.Length)))
	for batch := 0; batch < table.Len() && !c.broken; {
		p := piece{batch: batch, bytes: c.take(c.number())}
		switch next := c.number(); {
		case next == 0:
			p.last, batch = true, batch+1
		case next > uint64(len(left)) || left[next-1].Start.End == left[next-1].End.End:
			return nil, s.changed
		default:
			p.lane, p.offset = uint32(next-1), left[next-1].Start.End
			left[next-1].Start.End++
		}
		visit(p)
	}
	if !c.ended() || slices.ContainsFunc(left, func(e chapter.Extent) bool { return e.Start.End < e.End.End }) {
		return nil, s.changed
	}
	return table, nil
}

// load reads a step's whole object, makes its extract again, and checks all of that.
func (s *Step) load(ctx context.Context) (w whole, object []byte, err error) {
	size := s.sections[len(s.sections)-1]
	if object, err = s.read(ctx, 0, size+crc32.Size+1); err != nil {
		return w, nil, err
	}
	if int64(len(object)) != size+crc32.Size || crc32.Checksum(object[:size], castagnoli) != le.Uint32(object[size:]) ||
		int64(le.Uint32(object))+4 != s.sections[0] || !bytes.Equal(object[4:s.sections[0]], wire.Encode(s.front)) {
		return w, nil, s.changed
	}
	held := *s
	held.read = func(_ context.Context, offset, length int64) ([]byte, error) { return object[offset:][:length], nil }
	if w, err = held.assemble(ctx); err != nil {
		return w, nil, err
	}
	var cut *wire.Cut
	if s.Cut {
		cut = &wire.Cut{}
		for number := range s.Seal.Lanes {
			cut.Starts = append(cut.Starts, s.Extent(number).Start.End)
		}
	}
	summary, body, err := chapter.CheckExtract(s.Summary, w.body, cut, s.lost)
	if err != nil || summary.Hash != s.Hash || !bytes.Equal(body[:summary.AllRows().Offset], w.body[:summary.AllRows().Offset]) {
		return w, nil, s.changed
	}
	return whole{summary, body}, object, nil
}

// assemble puts the events back in their batches. It checks the lanes, since the extract has no use for their origins.
func (s *Step) assemble(ctx context.Context) (whole, error) {
	w, numbers := whole{s.Summary, make([]byte, s.BodySize)}, s.lanes()
	runs, err := part{s, numbers}.uncheckedRuns(ctx)
	sections, unread := s.plain(ctx, s.Seal.Lanes, s.Seal.Lanes+1)
	if err != nil || unread != nil {
		return w, s.changed
	}
	batches, start := w.body[:0:s.Table.Offset], 0
	table, err := s.pieces(sections[0], func(p piece) {
		if batches = append(batches, p.bytes...); p.last {
			start = len(batches)
			return
		}
		i, _ := slices.BinarySearch(numbers, p.lane)
		first, rows := w.rows(p.lane)
		e := &runs[i].Entries[p.offset-first]
		rows.Set(int(p.offset-first), chapter.Row{Bundle: uint32(p.batch), At: uint32(len(batches) - start), Chain: e.Chain})
		batches = append(batches, e.Event...)
	})
	copy(w.table(), table)
	if copy(w.records(), sections[1]) != len(sections[1]) || int64(len(batches)) != s.Table.Offset || slices.ContainsFunc(runs, func(r lane.Run) bool { return !s.check(&r) }) {
		return w, s.changed
	}
	return w, err
}

// Facts returns one of the step's events with all that its producer signed, but for the topic's name and any dictionary.
func (s *Step) Facts(ctx context.Context, number uint32, offset uint64) (*wire.EventFacts, error) {
	if extract.HasTrees(s.Seal) {
		facts, _, err := s.sealedFacts(ctx, number, offset)
		return facts, err
	} else if e := s.Extent(number); s.Unsealed || offset < e.Start.End || offset >= e.End.End {
		return nil, errors.New("the step's seal does not prove the event's batch")
	}
	w, _, err := s.load(ctx)
	if err != nil {
		return nil, err
	}
	first, rows := w.rows(number)
	row := rows.At(int(offset - first))
	span := w.table().Batches()[row.Bundle]
	b, err := chapter.ParseBatch(w.table().At(int(row.Bundle)), w.body[span.Offset:][:span.Length])
	if err != nil {
		return nil, err
	}
	index := 0
	for b.Events[index].At != row.At {
		index++
	}
	return b.Facts(index), nil
}

// sealedFacts reads only the lanes that the event's batch went to. It also returns the batch's way to the seal.
func (s *Step) sealedFacts(ctx context.Context, number uint32, offset uint64) (*wire.EventFacts, *wire.SealedLeaves, error) {
	sections, err := s.plain(ctx, s.Seal.Lanes)
	if err != nil {
		return nil, nil, err
	}
	var pieces []piece
	found := -1
	table, err := s.pieces(sections[0], func(p piece) {
		if !p.last && p.lane == number && p.offset == offset {
			found = p.batch
		}
		if found < 0 && p.last {
			pieces = pieces[:0]
		} else if found < 0 || found == p.batch {
			pieces = append(pieces, p)
		}
	})
	if err != nil || found < 0 {
		return nil, nil, s.changed
	}
	stored, err := s.fill(ctx, pieces)
	if err != nil {
		return nil, nil, err
	}
	b, err := chapter.ParseBatch(table.At(found), stored)
	peaks, skipped, places := s.Skipped()
	if _, voted := s.lost.At(lane.ID{Topic: s.Topic, Number: number}, offset); err != nil && voted {
		return nil, nil, ErrLost
	} else if err != nil || !peaks.Fit(skipped) || skipped > s.Seal.BatchCount || skipped+uint64(table.Len()) != s.Seal.BatchCount {
		return nil, nil, s.changed
	} else if found > 0 {
		places = nil
	}
	for i := 0; i < len(b.Events) && len(pieces) > 1; i++ {
		if b.Events[i].Event != nil {
			places, pieces = places.With(i, pieces[0].offset), pieces[1:]
		}
	}
	leaves := make([]proof.Hash, table.Len())
	for i := range leaves {
		leaves[i] = table.At(i).Leaf(table.At(i).Hash)
	}
	index := skipped + uint64(found)
	path := peaks.Then(skipped, leaves).AuditPath(index, s.Seal.BatchCount)
	if !proof.Audit(b.Leaf(b.Digest(b.Hash, b.Signature(), b.Member, places)), index, s.Seal.BatchCount, path, s.Seal.Batches) {
		return nil, nil, s.changed
	}
	for i, at := range places.All() {
		if at == offset && b.Events[i].Lane == (lane.ID{Topic: s.Topic, Number: number}) {
			return b.Facts(i), &wire.SealedLeaves{Seal: s.Seal, First: index, Leaves: [][]byte{places}, Paths: [][]byte{path}}, nil
		}
	}
	return nil, nil, s.changed
}

// fill joins one batch's pieces and events, unchecked.
func (s *Step) fill(ctx context.Context, pieces []piece) ([]byte, error) {
	joined, wanted := make([][]byte, 2*len(pieces)), map[uint32][]int{}
	for i, p := range pieces {
		if joined[2*i] = p.bytes; !p.last {
			wanted[p.lane] = append(wanted[p.lane], i)
		}
	}
	parts := s.parts(slices.DeleteFunc(s.lanes(), func(number uint32) bool { return wanted[number] == nil }))
	read := func(ctx context.Context, p part) ([]lane.Run, error) { return p.uncheckedRuns(ctx) }
	err := all(flat(inOrder(ctx, each(parts), part.weight, read)), func(run lane.Run) {
		for _, i := range wanted[run.Lane.Number] {
			joined[2*i+1] = bytes.Clone(run.Entries[pieces[i].offset-run.Before.End].Event)
		}
	})
	return slices.Concat(joined...), err
}
