package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/tallyway/tallylog/internal/broker/datadir/bundlelog"
	"github.com/tallyway/tallylog/internal/broker/datadir/chapter"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
)

const (
	maxRun = 1024
	// typicalEvent only sizes the read of rows, so that few are read in vain.
	typicalEvent = 256
)

func pastOffset(offset uint64) goal {
	return func(head lane.Head, _ uint64, _ int64) bool { return head.End > offset }
}

func reaching(since func(height uint64, time int64) bool) goal {
	return func(_ lane.Head, height uint64, time int64) bool { return since(height, time) }
}

// Since returns a test of whether a block is at or after a block time, which allows for
// the steps that block time has taken.
func (h *History) Since(time int64) func(height uint64, time int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.steps.Since(time)
}

// ReadLane returns events from an offset on, each checked against the lane's running
// hash. The run has at least one event and may stop well short of maxBytes, but at the
// lane's end it is empty. Errors are ErrTrimmed, ErrMissing and ErrDamaged.
func (h *History) ReadLane(id lane.ID, from uint64, maxBytes int) (lane.Run, error) {
	run, err := h.readLane(id, from, maxBytes)
	if IsAbsent(err) {
		// The chapter may have moved to disk, or been trimmed, under the first try.
		again, againErr := h.readLane(id, from, maxBytes)
		if !errors.Is(againErr, ErrMissing) {
			return again, againErr
		}
	}
	return run, err
}

func (h *History) readLane(id lane.ID, from uint64, maxBytes int) (lane.Run, error) {
	p, err := h.find(id, pastOffset(from))
	switch {
	case err != nil:
		return lane.Run{}, err
	case from == p.End.End:
		return lane.Run{Lane: id, Before: p.End}, nil
	case from > p.End.End:
		return lane.Run{}, ErrMissing
	}
	to := min(p.End.End, from+uint64(min(max(maxBytes/typicalEvent, 1), maxRun)))
	before, rows, err := p.rows(from, to)
	if err != nil {
		return lane.Run{}, err
	}
	run := lane.Run{Lane: id, Before: before}
	run.Entries, err = h.readEntries(&p, before, rows, maxBytes)
	if len(run.Entries) == 0 {
		return lane.Run{}, h.diagnose(&p, from, err)
	}
	return run, nil
}

// readEntries returns the events of the first rows, up to one that is absent or wrong.
func (h *History) readEntries(p *laneSpan, head lane.Head, rows chapter.Rows, maxBytes int) ([]lane.Entry, error) {
	entries := make([]lane.Entry, 0, rows.Len())
	excerpts := make([]bundlelog.Excerpt, 0, rows.Len())
	size := 0
	for i := range rows.Len() {
		row := rows.At(i)
		b, ok := p.bundleOf(&row)
		if !ok || i > 0 && size+int(row.Size) > maxBytes {
			break
		}
		size += int(row.Size)
		origin := lane.Origin{Member: row.Member, Producer: row.Producer, Time: b.Time}
		entries = append(entries, lane.Entry{Origin: origin, Chain: row.Chain})
		excerpts = append(excerpts, bundlelog.Excerpt{At: row.At})
	}
	buffer := make([]byte, size)
	for i := range excerpts {
		n := rows.At(i).Size
		excerpts[i].Into, buffer = buffer[:n:n], buffer[n:]
	}

	read, err := p.readExcerpts(h.bundles, rows, excerpts)
	for i := range read {
		e := &entries[i]
		e.Event = excerpts[i].Into
		e.Digest = e.Event.Digest()
		leaf := lane.Leaf(&e.Digest)
		if head = head.Next(e.Origin, &leaf); head.Chain != e.Chain {
			return entries[:i], nil
		}
	}
	return entries[:read], err
}

// diagnose finds whether the row or the bundle is to blame for an event that could
// not be read, so that the right one becomes a gap.
func (h *History) diagnose(p *laneSpan, offset uint64, cause error) error {
	if cause != nil && !IsAbsent(cause) {
		return cause
	}
	if _, rows, err := p.rows(offset, offset+1); err == nil && !p.isExtract() {
		// Many readers may come to a gap, so one that is known must be cheap.
		row := rows.At(0)
		if _, ok := p.bundleOf(&row); ok {
			if place := p.place(h.bundles, int(row.Bundle)); !place.Exists() || h.catalog.isLost(place) {
				return ErrMissing
			}
		}
	}
	row, _, err := p.checkedRow(offset)
	if err == nil {
		_, err = p.readBundle(h.bundles, int(row.Bundle))
	}
	return cmp.Or(err, fmt.Errorf("the event at offset %d: %w", offset, ErrDamaged))
}

// OffsetAt returns a lane's first kept offset that was appended at or after a block
// time, or the lane's end if there is none.
func (h *History) OffsetAt(id lane.ID, time int64) (uint64, error) {
	since := h.Since(time)
	p, err := h.find(id, reaching(since))
	if errors.Is(err, ErrTrimmed) {
		return p.Start.End, nil
	} else if err != nil {
		return 0, err
	}
	skipped := sort.Search(int(p.End.End-p.Start.End), func(i int) bool {
		_, b, rowErr := p.checkedRow(p.Start.End + uint64(i))
		err = cmp.Or(err, rowErr)
		return err != nil || since(b.Height, b.Time)
	})
	return p.Start.End + uint64(skipped), err
}

// Source is the signed batch in which an event came.
type Source struct {
	Height uint64       // of the block that appended the event
	Batch  *batch.Batch // may have only the leaves of other topics' events
	Index  int          // in Batch.Events
}

// SourceOf returns the batch around the event at an offset. Errors are as for ReadLane.
func (h *History) SourceOf(id lane.ID, offset uint64) (Source, error) {
	p, err := h.find(id, pastOffset(offset))
	if err != nil {
		return Source{}, err
	} else if offset >= p.End.End {
		return Source{}, ErrMissing
	}
	row, ordered, err := p.checkedRow(offset)
	if err != nil {
		return Source{}, err
	}
	bundle, err := p.parseBundle(h.bundles, int(row.Bundle))
	if err != nil {
		return Source{}, err
	}
	for i := range bundle.Batches {
		for j, item := range bundle.Batches[i].Events {
			if item.At == row.At {
				return Source{ordered.Height, &bundle.Batches[i], j}, nil
			}
		}
	}
	return Source{}, ErrDamaged
}
