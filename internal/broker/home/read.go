package home

import (
	"errors"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Reads share a call to the stores until it is for sharedBytes, since small frames cost the most.
const sharedBytes = 256 << 10

// ErrUnread means that no store gave an event's true bytes.
var ErrUnread = errors.New("no store has the event whole")

// read is one call of ReadLane. It is tried twice, since the events' chapter may have been filed
// after they were located, and the second try has the first row and its bundle checked.
type read struct {
	lane     lane.ID
	from     uint64
	maxBytes int
	done     func(lane.Run, error)
	doubted  bool // this is the second try

	// Once it is located, it has rows, or an error, or is at the lane's end.
	before lane.Head
	rows   []payloads.Row
	err    error
}

// fetch ends some located reads, or passes them to again.
func fetch(l loop.Loop, stores payloads.Reader, reads []*read, again func(*read)) {
	var rows []payloads.Row
	first, bytes := 0, 0
	for i, r := range reads {
		rows = append(rows, r.rows...)
		for j := range r.rows {
			bytes += int(r.rows[j].Length)
		}
		if bytes >= sharedBytes || i == len(reads)-1 {
			fetchTogether(l, stores, reads[first:i+1], rows, again)
			first, bytes, rows = i+1, 0, nil
		}
	}
}

// fetchTogether takes the rows of all the reads, in order.
func fetchTogether(l loop.Loop, stores payloads.Reader, reads []*read, rows []payloads.Row, again func(*read)) {
	runs := make([]lane.Run, len(reads))
	check := func() {
		for i, r := range reads {
			runs[i], rows = payloads.Check(r.lane, r.before, rows[:len(r.rows)]), rows[len(r.rows):]
		}
	}
	payloads.Fill(l, stores, rows, func() {
		l.Go(check, func() {
			for i, r := range reads {
				r.finish(runs[i], again)
			}
		})
	})
}

func (r *read) finish(run lane.Run, again func(*read)) {
	switch {
	case len(run.Entries) > 0 || len(r.rows) == 0:
		r.done(run, r.err)
	case r.doubted:
		r.done(lane.Run{}, ErrUnread)
	default:
		r.doubted = true
		again(r)
	}
}
