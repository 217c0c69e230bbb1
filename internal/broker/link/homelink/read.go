package homelink

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Reads share a call to the stores until it is for sharedBytes, since small frames cost the most.
const sharedBytes = 256 << 10

// SmallEvent bounds the first event of a small read.
const SmallEvent = 16 << 10

// ErrUnread means that no store gave an event's true bytes.
var ErrUnread = errors.New("no store has the event whole")

// Read is for about MaxBytes of a lane. It is tried twice, since the events' chapter may have been filed
// after they were located, and the second try has the first row and its bundle checked.
type Read struct {
	Lane     lane.ID
	From     uint64
	To       uint64 // if set, the events from there on are in a spool
	MaxBytes int
	Done     func(lane.Run, error)
	Doubted  bool // this is the second try
	// Small is set if the read is to fail where its first event is over SmallEvent. So what it brings is bounded, and many can go together.
	Small bool

	// Once it is located, it has rows, or an error, or is at the lane's end.
	Before lane.Head
	Rows   []payloads.Row
	Err    error
}

// Together returns how many of the first reads one call for rows may have. That is at least one.
func Together(reads []*Read) int {
	// The rows of any read, with the bytes that a voter has itself, fit in its part of a reply.
	const partBytes = lane.MaxEventSize / smallPerAsk
	room := MaxAsks * smallPerAsk
	for i, r := range reads {
		parts := smallPerAsk
		if r.Small {
			parts = min(1+(r.MaxBytes-1)/partBytes, parts)
		}
		if room -= parts; room < 0 {
			return i
		}
	}
	return len(reads)
}

// Fetch ends some located reads, or passes them to again.
func Fetch(l loop.Loop, stores payloads.Reader, reads []*Read, again func(loop.Loop, ...*Read)) {
	first, bytes := 0, 0
	for i, r := range reads {
		if r.To > r.From {
			r.Rows = r.Rows[:min(uint64(len(r.Rows)), r.To-r.From)]
		}
		for j := range r.Rows {
			bytes += int(r.Rows[j].Length)
		}
		if bytes >= sharedBytes || i == len(reads)-1 {
			fetchTogether(l, stores, reads[first:i+1], again)
			first, bytes = i+1, 0
		}
	}
}

func fetchTogether(l loop.Loop, stores payloads.Reader, reads []*Read, again func(loop.Loop, ...*Read)) {
	stretches := make([]payloads.Stretch, len(reads))
	for i, r := range reads {
		stretches[i] = payloads.Stretch{Lane: r.Lane, Before: r.Before, Rows: r.Rows}
	}
	payloads.Fetch(l, stores, stretches, func(runs []lane.Run) {
		for i, r := range reads {
			switch run := runs[i]; {
			case len(run.Entries) > 0 || len(r.Rows) == 0:
				r.Done(run, r.Err)
			case r.Doubted:
				r.Done(lane.Run{}, ErrUnread)
			default:
				r.Doubted = true
				again(l, r)
			}
		}
	})
}
