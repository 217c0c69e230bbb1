package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	maxRun = 1024
	// typicalEvent only sizes the read of rows, so that few are read in vain.
	typicalEvent = 256
	// maxSpans bounds the chapters that one call looks into.
	maxSpans = 8
)

// PastOffset is met by the event at an offset.
func PastOffset(offset uint64) Goal {
	return func(head lane.Head, _ uint64, _ int64) bool { return head.End > offset }
}

// Reaching is met by the first block that passes a test.
func Reaching(since func(height uint64, time int64) bool) Goal {
	return func(_ lane.Head, height uint64, time int64) bool { return since(height, time) }
}

// Since returns a test of whether a block is at or after a block time, which allows for
// the steps that block time has taken.
func (h *History) Since(time int64) func(height uint64, time int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.steps.Since(time)
}

// Locate returns a lane's head at an offset, and the rows of some events from there on, with those
// bytes that are in this folder. Nothing is checked yet: if an event does not match its row, call
// Diagnose. There is at least one row, and they may stop well short of maxBytes, but at the lane's
// end there are none. Errors are ErrTrimmed, ErrMissing and ErrDamaged.
func (h *History) Locate(id lane.ID, from uint64, maxBytes int) (lane.Head, []payloads.Row, error) {
	return h.LocateWithin(id, from, maxBytes, math.MaxInt)
}

// LocateWithin is Locate, but gives no rows if the first event alone is over firstBytes.
func (h *History) LocateWithin(id lane.ID, from uint64, maxBytes, firstBytes int) (lane.Head, []payloads.Row, error) {
	before, rows, err := h.locateInChapter(id, from, maxBytes, firstBytes)
	// A quiet lane has few events in each chapter, and each call costs its reader several round trips.
	left := maxBytes - sizeOf(rows)
	for spans := 1; spans < maxSpans && len(rows) > 0 && len(rows) < maxRun && left > maxBytes/2; spans++ {
		_, more, _ := h.locateInChapter(id, from+uint64(len(rows)), left, left) // the next call reports any error
		more = more[:min(len(more), maxRun-len(rows))]
		if len(more) == 0 {
			break
		}
		rows, left = append(rows, more...), left-sizeOf(more)
	}
	return before, rows, err
}

func sizeOf(rows []payloads.Row) (bytes int) {
	for i := range rows {
		bytes += int(rows[i].Length)
	}
	return bytes
}

func (h *History) locateInChapter(id lane.ID, from uint64, maxBytes, firstBytes int) (lane.Head, []payloads.Row, error) {
	newest := h.bundles.newest.Load()
	before, rows, err := h.locate(id, from, maxBytes, firstBytes)
	// A row that names no chapter finds a filed bundle only in the newest.
	overtaken := len(rows) > 0 && rows[0].Local == nil && h.bundles.newest.Load() != newest
	if IsAbsent(err) || overtaken {
		// The chapter may have moved to disk, or been trimmed, under the first try.
		if before, rows, again := h.locate(id, from, maxBytes, firstBytes); !errors.Is(again, ErrMissing) {
			return before, rows, again
		}
	}
	return before, rows, err
}

func (h *History) locate(id lane.ID, from uint64, maxBytes, firstBytes int) (lane.Head, []payloads.Row, error) {
	p, err := h.findWith(id, PastOffset(from), h.catalog.glance)
	switch {
	case err != nil:
		return lane.Head{}, nil, err
	case from == p.End.End:
		return p.End, nil, nil
	case from > p.End.End:
		return lane.Head{}, nil, ErrMissing
	}
	to := min(p.End.End, from+uint64(min(max(maxBytes/typicalEvent, 1), maxRun)))
	before, stored, err := p.rows(from, to)
	if err != nil {
		return lane.Head{}, nil, err
	}
	rows, err := p.resolve(stored, maxBytes)
	if err != nil {
		return lane.Head{}, nil, err
	} else if len(rows) == 0 {
		return lane.Head{}, nil, h.Diagnose(id, from)
	}
	if int(rows[0].Length) > firstBytes {
		return before, nil, nil
	}
	if err := p.readLocal(h.bundles, rows); err != nil {
		return lane.Head{}, nil, err
	}
	return before, rows, nil
}

// ReadLane is Locate for events that are at hand, each checked against the lane's running hash.
func (h *History) ReadLane(id lane.ID, from uint64, maxBytes int) (lane.Run, error) {
	head, rows, err := h.Locate(id, from, maxBytes)
	if err != nil {
		return lane.Run{}, err
	}
	run := payloads.Check(id, head, rows)
	switch {
	case len(run.Entries) > 0 || len(rows) == 0:
		return run, nil
	case rows[0].Local != nil:
		return h.readDoubted(id, head, rows[0])
	case rows[0].Chapter.Height > 0 && rows[0].Chapter.Height <= h.Floor():
		return h.ReadLane(id, from, maxBytes) // its chapter has gone since
	}
	return lane.Run{}, ErrMissing
}

// readDoubted is for an event whose bytes do not match its row. An attached store may have a sound copy of its bundle.
func (h *History) readDoubted(id lane.ID, before lane.Head, row payloads.Row) (lane.Run, error) {
	if len(h.bundles.attached) > 0 {
		if s, err := h.SourceOf(id, before.End); err == nil {
			row.Local = s.Batch.Events[s.Index].Event
			if run := payloads.Check(id, before, []payloads.Row{row}); len(run.Entries) > 0 {
				return run, nil
			}
		}
	}
	return lane.Run{}, h.Diagnose(id, before.End)
}

// Diagnose finds whether the row or the bundle is to blame for an event that could not be read, so
// that the right one becomes a gap. It returns ErrMissing if the row is sound and the bundle is not here.
func (h *History) Diagnose(id lane.ID, offset uint64) error {
	p, err := h.spanOf(id, offset)
	if err != nil {
		return err
	}
	row, _, err := p.checkedRow(offset)
	if err == nil {
		_, err = p.parseBundle(h.bundles, int(row.Bundle))
	}
	return cmp.Or(err, fmt.Errorf("the event at offset %d: %w", offset, ErrDamaged))
}

// spanOf returns the laneSpan that has an event.
func (h *History) spanOf(id lane.ID, offset uint64) (laneSpan, error) {
	p, err := h.find(id, PastOffset(offset))
	if err == nil && offset >= p.End.End {
		err = ErrMissing
	}
	return p, err
}

// OffsetAt returns a lane's first kept offset that was appended at or after a block
// time, or the lane's end if there is none. With ErrUndated comes the first that may have been.
func (h *History) OffsetAt(id lane.ID, time int64) (uint64, error) {
	offset, err := h.firstOffset(id, h.Since(time))
	switch {
	case errors.Is(err, ErrTrimmed):
		return offset, nil
	case errors.Is(err, ErrLost):
		return offset, ErrUndated
	}
	return offset, err
}

// EndAt returns where a lane ended at a height. It gives ErrTrimmed if the lane now starts past that.
func (h *History) EndAt(id lane.ID, height uint64) (uint64, error) {
	end, err := h.firstOffset(id, func(at uint64, _ int64) bool { return at > height })
	// A cut extract does not say in which blocks its missing events came.
	cut := chapter.CutOf(h.extracts.floors.Load(), id.Topic)
	if start := chapter.StartOf(cut, id); err == nil && height < cut.GetHeight() && start > 0 && end <= start {
		return start, ErrTrimmed
	}
	return end, err
}

// HeadAt is Locate without the events.
func (h *History) HeadAt(id lane.ID, offset uint64) (lane.Head, error) {
	p, err := h.find(id, PastOffset(offset))
	switch {
	case err != nil || offset == p.End.End:
		return p.End, err
	case offset > p.End.End:
		return lane.Head{}, ErrMissing
	}
	before, _, err := p.rows(offset, offset+1)
	return before, err
}

// firstOffset returns the first offset of the blocks that pass a test, or the lane's start with ErrTrimmed.
func (h *History) firstOffset(id lane.ID, since func(height uint64, time int64) bool) (uint64, error) {
	p, err := h.find(id, Reaching(since))
	if err != nil {
		return p.Start.End, err
	}
	skipped := sort.Search(int(p.End.End-p.Start.End), func(i int) bool {
		_, b, rowErr := p.rowBy(p.filed.readSearched, p.Start.End+uint64(i))
		err = cmp.Or(err, rowErr)
		return err != nil || since(b.Height, b.Time)
	})
	return p.Start.End + uint64(skipped), err
}

// Source is the signed batch in which an event came.
type Source struct {
	Height uint64 // of the block that appended the event
	Origin lane.Origin
	Batch  *batch.Batch // may have only the leaves of other topics' events
	Index  int          // in Batch.Events

	// Elsewhere is the bundle to fetch for In, if SourceOf gave ErrElsewhere.
	Elsewhere payloads.Part
	at        uint32
}

// SourceOf returns the batch around the event at an offset. Errors are as for Locate, or ErrElsewhere.
func (h *History) SourceOf(id lane.ID, offset uint64) (Source, error) {
	p, err := h.spanOf(id, offset)
	if err != nil {
		return Source{}, err
	}
	row, ordered, err := p.checkedRow(offset)
	if err != nil {
		return Source{}, err
	}
	s := Source{Height: ordered.Height, Origin: ordered.Origin(row.Member, row.Producer), at: row.At}
	bundle, err := p.parseBundle(h.bundles, int(row.Bundle))
	if IsAbsent(err) && !p.isExtract() {
		s.Elsewhere = p.name(int(row.Bundle)).Whole()
		return s, ErrElsewhere
	} else if err != nil {
		return Source{}, err
	}
	return s.within(bundle)
}

// In completes a source, given what the stores returned for Elsewhere.
func (s Source) In(stored []byte) (Source, error) {
	bundle, err := parseStored(stored, s.Elsewhere.Ref)
	if err != nil {
		return Source{}, err
	}
	return s.within(bundle)
}

func (s Source) within(bundle *batch.Bundle) (Source, error) {
	for i := range bundle.Batches {
		for j, item := range bundle.Batches[i].Events {
			if item.At == s.at {
				s.Batch, s.Index = &bundle.Batches[i], j
				return s, nil
			}
		}
	}
	return Source{}, ErrDamaged
}
