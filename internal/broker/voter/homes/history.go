package homes

import (
	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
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

// ReadLanes implements feed.History. At a lane's end the run is empty. Errors are ErrUnread and those of Index.
func (h History) ReadLanes(l loop.Loop, reads ...*homelink.Read) {
	h.locate(l, reads, func() { homelink.Fetch(l, h.Stores, reads, h.ReadLanes) })
}

// locate takes the reads one after another. One that is doubted must come alone.
func (h History) locate(l loop.Loop, reads []*homelink.Read, done func()) {
	l.Go(func() {
		for _, r := range reads {
			if r.Doubted {
				_ = h.Index.Diagnose(r.Lane, r.From) // Locate goes by what it found
			}
			r.Before, r.Rows, r.Err = h.Index.Locate(r.Lane, r.From, r.MaxBytes)
		}
	}, func() {
		r := reads[0]
		if !r.Doubted || len(r.Rows) == 0 || r.Rows[0].Local != nil {
			done()
			return
		}
		// A store checks a whole bundle to make its manifest, and reports the damage.
		h.Stores.Manifest(l, r.Rows[0].Name, func(payloads.ID, *batch.Bundle) { done() })
	})
}
