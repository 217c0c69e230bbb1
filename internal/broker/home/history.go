package home

import (
	"errors"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// ErrUnread means that no store gave an event's true bytes.
var ErrUnread = errors.New("no store has the event whole")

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
	read(l, h.locate, h.Stores, question{lane: id, from: from, maxBytes: maxBytes}, done)
}

// question asks for a lane's rows.
type question struct {
	lane     lane.ID
	from     uint64
	maxBytes int
	doubted  bool // the first event was absent or wrong at the last try
}

// location answers a question.
type location struct {
	before lane.Head
	rows   []payloads.Row
	err    error
}

// locator answers on l, later.
type locator func(l loop.Loop, q question, done func(location))

func (h History) locate(l loop.Loop, q question, done func(location)) {
	var at location
	l.Go(func() {
		if q.doubted {
			_ = h.Index.Diagnose(q.lane, q.from) // Locate goes by what it found
		}
		at.before, at.rows, at.err = h.Index.Locate(q.lane, q.from, q.maxBytes)
	}, func() {
		if !q.doubted || len(at.rows) == 0 || at.rows[0].Local != nil {
			done(at)
			return
		}
		// A store checks a whole bundle to make its manifest, and reports the damage.
		h.Stores.Manifest(l, at.rows[0].Name, func(payloads.ID, *batch.Bundle) { done(at) })
	})
}

// read locates events, fetches their bytes and checks them. It tries twice, since their chapter may have
// been filed meanwhile, and the second try has the row and the bundle checked.
func read(l loop.Loop, locate locator, stores payloads.Reader, q question, done func(lane.Run, error)) {
	locate(l, q, func(at location) {
		if len(at.rows) == 0 {
			done(lane.Run{Lane: q.lane, Before: at.before}, at.err)
			return
		}
		payloads.Fetch(l, stores, q.lane, at.before, at.rows, func(run lane.Run) {
			switch {
			case len(run.Entries) > 0:
				done(run, nil)
			case q.doubted:
				done(lane.Run{}, ErrUnread)
			default:
				q.doubted = true
				read(l, locate, stores, q, done)
			}
		})
	})
}
