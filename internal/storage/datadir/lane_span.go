package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// laneSpan is one lane within one chapter, in memory or on disk. It is immutable.
type laneSpan struct {
	chapter.Extent
	*payloadIndex
	draft  chapter.DraftLane
	rowsAt int64
}

// Goal says whether a point in a lane's history is at or past what is sought.
type Goal func(head lane.Head, height uint64, time int64) bool

// Holds reports whether the goal is first met within the extent, if at all by its end.
func (g Goal) Holds(e chapter.Extent) bool {
	return e.After == 0 && e.Start.End == 0 || !g(e.Start, e.After, e.Since)
}

// find returns the laneSpan in which a goal is first met, or the latest if it never is.
// With ErrTrimmed comes the extent of the oldest laneSpan that is kept.
func (h *History) find(id lane.ID, met Goal) (laneSpan, error) {
	return h.findWith(id, met, h.openWhole)
}

func (h *History) openWhole(f *filed) (*payloadIndex, error) { return h.catalog.open(keyOf(f.Summary)) }

func (h *History) findWith(id lane.ID, met Goal, open func(*filed) (*payloadIndex, error)) (laneSpan, error) {
	withheld := h.withheld.Load() // first, since a forged file may be found out meanwhile
	p, err := h.findAmongAll(id, met, open)
	if p.After < withheld && (err == nil || errors.Is(err, ErrTrimmed) || errors.Is(err, ErrLost)) {
		return laneSpan{}, ErrMissing
	}
	return p, err
}

// findAmongAll believes even the files that are withheld.
func (h *History) findAmongAll(id lane.ID, met Goal, open func(*filed) (*payloadIndex, error)) (p laneSpan, err error) {
	h.inMemory(func(d *chapter.Draft) bool {
		extent, _ := d.Lane(id)
		return met(extent.End, extent.Height, extent.Time)
	}, func(d *chapter.Draft) {
		p.payloadIndex = &payloadIndex{table: d.Table}
		p.Extent, p.draft = d.Lane(id)
	})
	if met.Holds(p.Extent) {
		return p, nil
	}

	floor := h.Floor()
	found, err := h.catalog.search(h.catalog.present().between(floor, p.After), id, met)
	if err != nil {
		return laneSpan{}, err
	}
	if found != nil {
		p.Extent, p.rowsAt = found.Lane(id)
	}
	if met.Holds(p.Extent) {
		p.payloadIndex, err = open(found)
		return p, err
	}
	if run, voted := h.lostAround(p.After); voted && p.After > floor {
		p, err = h.spanOver(run, id, met, p, floor)
	} else {
		p, err = h.extracts.find(id, met, p, floor)
	}
	if errors.Is(err, ErrLost) && h.extracts.starts.Load().removed(id, met) { // so an archive may have it
		err = ErrTrimmed
	}
	return p, err
}

// search returns the first of some chapters by whose end a goal is met, or nil.
// It passes over damaged ones, which leaves a gap that the caller sees.
func (s *catalog) search(among keys, id lane.ID, met Goal) (found *filed, err error) {
	for among.len() > 0 {
		middle := among.get(among.len() / 2)
		f, err := s.summary(middle)
		if errors.Is(err, ErrDamaged) {
			among = among.without(middle.height)
			continue
		} else if err != nil {
			return nil, err
		}
		switch extent, _ := f.Lane(id); {
		case !met(extent.End, extent.Height, extent.Time):
			among = among.beyond(middle.height)
		case met.Holds(extent):
			return f, nil
		default:
			found, among = f, among.upTo(middle.height-1)
		}
	}
	return found, nil
}

func (p *laneSpan) rowsSpan(from, to uint64) chapter.Span {
	return chapter.Span{Offset: p.rowsAt + int64(from-p.Start.End)*chapter.RowSize, Length: int64(to-from) * chapter.RowSize}
}

// headedRows is rowsSpan with the row before, if there is one, which has the lane's head.
func (p *laneSpan) headedRows(from, to uint64) chapter.Span {
	return p.rowsSpan(max(from, p.Start.End+1)-1, to)
}

// rows returns the rows between two offsets, unchecked, and the lane's head before them.
func (p *laneSpan) rows(from, to uint64) (lane.Head, chapter.Rows, error) {
	return p.rowsBy(p.filed.read, from, to)
}

// rowsBy is rows for a caller that has its own way to read the chapter's body.
func (p *laneSpan) rowsBy(read func(chapter.Span) ([]byte, error), from, to uint64) (before lane.Head, rows chapter.Rows, err error) {
	first := max(from, p.Start.End+1) - 1
	if p.filed == nil {
		rows = p.draft.AppendRows(make([]byte, 0, (to-first)*chapter.RowSize), int(first-p.Start.End), int(to-first))
	} else if rows, err = read(p.headedRows(from, to)); err != nil {
		return lane.Head{}, nil, err
	}
	if first == from {
		return p.Start, rows, nil
	}
	return lane.Head{End: from, Chain: rows.At(0).Chain}, rows[chapter.RowSize:], nil
}

// bundleOf returns an entry of a table, if a row's event can lie in that bundle.
func bundleOf(row *chapter.Row, table chapter.Table, index uint32) (chapter.Bundle, bool) {
	if int64(index) >= int64(table.Len()) {
		return chapter.Bundle{}, false
	}
	b := table.At(int(index))
	return b, int64(row.At)+int64(row.Size) <= int64(b.Size)
}

// resolve names the bundles of the first rows, up to one that cannot be right or does not fit.
func (p *laneSpan) resolve(stored chapter.Rows, maxBytes int) (_ []payloads.Row, err error) {
	count := 1
	for size := int(stored.At(0).Size); count < stored.Len(); count++ {
		if size += int(stored.At(count).Size); size > maxBytes {
			break
		}
	}
	entries := p.table
	if p.table == nil && p.filed != nil {
		if entries, err = p.filed.entries(stored[:count*chapter.RowSize]); err != nil {
			return nil, err
		}
	}
	rows, c := make([]payloads.Row, count), p.chapter()
	for i := range rows {
		row, r := stored.At(i), &rows[i]
		index := row.Bundle
		if p.table == nil {
			index = uint32(i)
		}
		b, ok := bundleOf(&row, entries, index)
		if !ok {
			return rows[:i], nil
		}
		r.Ref, r.Size, r.Index, r.Chapter, r.At, r.Length = b.Ref, b.Size, row.Bundle, c, row.At, row.Size
		r.Origin, r.Chain = b.Origin(row.Member, row.Producer), row.Chain
	}
	return rows, nil
}

// checkedRow returns the row at an offset, and its bundle, as the disk has them now.
func (p *laneSpan) checkedRow(offset uint64) (chapter.Row, chapter.Bundle, error) {
	return p.rowBy(p.filed.readChecked, offset)
}

func (p *laneSpan) rowBy(read func(chapter.Span) ([]byte, error), offset uint64) (chapter.Row, chapter.Bundle, error) {
	_, rows, err := p.rowsBy(read, offset, offset+1)
	if err != nil {
		return chapter.Row{}, chapter.Bundle{}, err
	}
	row := rows.At(0)
	b, ok := bundleOf(&row, p.table, row.Bundle)
	if !ok {
		err = ErrDamaged
	}
	return row, b, err
}
