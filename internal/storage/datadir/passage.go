package datadir

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// Lanes' rows are read together while less than rowsGap lies between them, up to rowsRead.
	rowsGap, rowsRead = 32 << 10, 1 << 20
	// rowWeight is what an event counts for beyond its bytes, so that tiny ones do not make a step of millions.
	rowWeight = 128
	// A disk gives a whole bundle in about the time of one part in sharedFrom of its events, read one by one.
	sharedFrom = 10
)

// Reach is as much of a range of a lane as lies in one chapter or extract.
type Reach struct {
	Lane lane.ID
	lane.Range
	span laneSpan
}

// Reach finds the first events of a range. Errors are as for Locate.
func (h *History) Reach(id lane.ID, r lane.Range) (Reach, error) {
	p, err := h.findWith(id, PastOffset(r.From), func(f *filed) (*payloadIndex, error) { return &payloadIndex{filed: f}, nil })
	if err == nil && r.From >= p.End.End {
		err = ErrMissing
	}
	return Reach{id, lane.Range{From: r.From, To: min(r.To, p.End.End)}, p}, err
}

// Since returns the block time at which its chapter starts.
func (r *Reach) Since() int64 { return r.span.Since }

// Beside reports whether two lie in the same chapter or extract.
func (r *Reach) Beside(other *Reach) bool {
	a, b := &r.span, &other.span
	return a.After == b.After && a.isExtract() == b.isExtract() && (!a.isExtract() || a.filed.Summary == b.filed.Summary)
}

// Passage gives the rows of many lanes in the order of their bundles, so that the disks read each bundle once.
// It is not safe for concurrent use.
type Passage struct {
	bundles *Bundles
	index   laneSpan // has only the chapter's table
	lanes   []passing
	weights []int // of the rows in each bundle
	passed  uint32
}

type passing struct {
	id     lane.ID
	before lane.Head
	rows   chapter.Rows
}

// Passage reads the rows of reaches that are all Beside each other, unchecked.
func (h *History) Passage(reaches []Reach) (_ *Passage, err error) {
	// The chapter may have grown or been filed while they were found.
	last := slices.MaxFunc(reaches, func(a, b Reach) int { return cmp.Compare(a.span.Height, b.span.Height) })
	p := &Passage{bundles: h.bundles, index: laneSpan{payloadIndex: last.span.payloadIndex}}
	if i := slices.IndexFunc(reaches, func(r Reach) bool { return r.span.filed != nil }); i >= 0 && !last.span.isExtract() {
		if p.index.payloadIndex, err = h.openWhole(reaches[i].span.filed); err != nil {
			return nil, err
		}
	}
	if p.lanes, err = readRows(reaches); err != nil {
		return nil, err
	}
	p.weights = make([]int, p.index.table.Len())
	for _, l := range p.lanes {
		for i := range l.rows.Len() {
			if row := l.rows.At(i); int64(row.Bundle) < int64(len(p.weights)) {
				p.weights[row.Bundle] += int(row.Size) + rowWeight
			}
		}
	}
	return p, nil
}

// readRows is laneSpan.rows for many lanes. If they come in order, a cold disk is asked only a few times.
func readRows(reaches []Reach) (lanes []passing, err error) {
	var buffer []byte
	var buffered chapter.Span
	for i := range reaches {
		r := &reaches[i]
		read := func(want chapter.Span) ([]byte, error) {
			if want.Offset < buffered.Offset || want.End() > buffered.End() {
				buffered = nearRows(reaches[i:])
				if buffer, err = r.span.filed.read(buffered); err != nil {
					return nil, err
				}
			}
			return buffer[want.Offset-buffered.Offset:][:want.Length], nil
		}
		before, rows, err := r.span.rowsBy(read, r.From, r.To)
		if err != nil {
			return nil, err
		}
		lanes = append(lanes, passing{r.Lane, before, rows})
	}
	return lanes, nil
}

// nearRows returns the part of a file that has the rows of the first reach, and of those that follow it closely.
func nearRows(reaches []Reach) chapter.Span {
	all := reaches[0].span.headedRows(reaches[0].From, reaches[0].To)
	for _, r := range reaches[1:] {
		next := r.span.headedRows(r.From, r.To)
		if r.span.filed == nil || next.Offset < all.Offset || next.Offset > all.End()+rowsGap || all.Length >= rowsRead {
			break
		}
		all.Length = max(all.End(), next.End()) - all.Offset
	}
	return all
}

// Next returns the rows of the next bundles, for about so many bytes of events, with those bytes that are in this
// folder. There are none at the end. A lane ends early at a row that cannot be right.
func (p *Passage) Next(maxBytes int) (stretches []payloads.Stretch, err error) {
	for len(stretches) == 0 && int(p.passed) < len(p.weights) {
		for weight := 0; int(p.passed) < len(p.weights) && weight < maxBytes; p.passed++ {
			weight += p.weights[p.passed]
		}
		if stretches, err = p.take(); err != nil {
			return nil, err
		}
	}
	// One call, so that each segment is opened once.
	rows := payloads.Join(stretches)
	if len(rows) > 0 {
		err = p.index.readLocal(p.bundles, rows)
	}
	return stretches, err
}

func (p *Passage) take() (stretches []payloads.Stretch, _ error) {
	for i := range p.lanes {
		l, count := &p.lanes[i], 0
		for count < l.rows.Len() && l.rows.At(count).Bundle < p.passed {
			count++
		}
		if count == 0 {
			continue
		}
		rows, err := p.index.resolve(l.rows[:count*chapter.RowSize], math.MaxInt)
		if err != nil {
			return nil, err
		}
		if l.rows = l.rows[count*chapter.RowSize:]; len(rows) < count {
			l.rows = nil
		}
		for j := range rows {
			rows[j].Shared = sharedFrom*p.weights[rows[j].Index] >= int(rows[j].Size)
		}
		if len(rows) > 0 {
			stretches = append(stretches, payloads.Stretch{Lane: l.id, Before: l.before, Rows: rows})
			l.before = lane.Head{End: l.before.End + uint64(len(rows)), Chain: rows[len(rows)-1].Chain}
		}
	}
	return stretches, nil
}
