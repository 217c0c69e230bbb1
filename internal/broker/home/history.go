package home

import (
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Index is a voter's chapters. Its calls block.
type Index interface {
	// Locate returns a lane's head at an offset, and the rows of about maxBytes of events from there on.
	Locate(id lane.ID, from uint64, maxBytes int) (lane.Head, []payloads.Row, error)
	// Diagnose checks an event's row, and its bundle if that is in the voter's folder, so that damage becomes a gap.
	Diagnose(id lane.ID, offset uint64) error
}

// History reads a member's events at its voter.
type History struct {
	Index  Index
	Stores payloads.Stores
}

// ReadLane implements feed.History. At a lane's end the run is empty. Errors are ErrUnread and those of Index.
func (h History) ReadLane(l loop.Loop, id lane.ID, from uint64, maxBytes int, done func(lane.Run, error)) {
	var try func(*read)
	try = func(r *read) { h.locate(l, r, func() { fetch(l, h.Stores, []*read{r}, try) }) }
	try(&read{lane: id, from: from, maxBytes: maxBytes, done: done})
}

func (h History) locate(l loop.Loop, r *read, done func()) {
	l.Go(func() {
		if r.doubted {
			_ = h.Index.Diagnose(r.lane, r.from) // Locate goes by what it found
		}
		r.before, r.rows, r.err = h.Index.Locate(r.lane, r.from, r.maxBytes)
	}, func() {
		if !r.doubted || len(r.rows) == 0 || r.rows[0].Local != nil {
			done()
			return
		}
		// A store checks a whole bundle to make its manifest, and reports the damage.
		h.Stores.Manifest(l, r.rows[0].Name, func(payloads.ID, *batch.Bundle) { done() })
	})
}
