package kafka

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// losses has the writers whose acknowledged records a recovery gave up. Kafka has no receipt for an answer, but
// a connection's answers come in order. So each connection of such a writer is refused before it is served.
// One that is not idempotent is never served again: it may ignore any answer behind a batch that it will retry,
// and without sequences nothing shows which batch is its first.
// It is safe for concurrent use.
type losses struct {
	mu sync.Mutex
	of *simplelru.LRU[writer, *loss] // by a writer with no connection
}

type loss struct {
	err  error
	term uint64 // of the recovery after which it was found
	// The producer may be on these connections, and on any from this number on.
	on   map[uint64]bool
	from uint64
}

// batchPlace is where a batch stands among its writer's.
type batchPlace struct {
	lane int32
	records.Numbering
}

// lossReport is the refusal that tells of a loss.
type lossReport struct {
	error
	writer writer
	term   uint64
	at     batchPlace
}

func (r lossReport) Unwrap() error { return r.error }

// reported has the last report of each writer's loss on a connection. It is safe for concurrent use.
type reported struct{ last sync.Map }

func (r *reported) note(report lossReport) { r.last.Store(report.writer, report) }

// has reports whether the client of a batch has heard. If that comes before the refused one, it was owed
// from another connection, and the client may have ignored the answer behind it.
func (r *reported) has(w writer, term uint64, at batchPlace) bool {
	found, _ := r.last.Load(w)
	last, ok := found.(lossReport)
	return ok && last.term == term && (at.lane != last.at.lane || !at.Precedes(last.at.Numbering))
}

func newLosses() *losses {
	of, _ := simplelru.NewLRU[writer, *loss](maxAcknowledged, nil) // it fails only for no size
	return &losses{of: of}
}

// add notes a loss. One of an open connection spares the others that have been accepted so far, since they are no successors of it.
func (ls *losses) add(w writer, accepted, term uint64, err error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, ok := ls.of.Get(w.anywhere())
	if !ok {
		l = &loss{on: map[uint64]bool{}, from: math.MaxUint64}
		ls.of.Add(w.anywhere(), l)
	}
	if l.err, l.term = err, term; w.connection == 0 {
		l.from = 0
	} else {
		l.on[w.connection], l.from = true, min(l.from, accepted+1)
	}
}

// due returns the report that a writer must get on a connection, or nil if it may be served.
func (ls *losses) due(w writer, at batchPlace, connection uint64, told *reported) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	w = w.anywhere()
	if l, ok := ls.of.Get(w); ok && (l.on[connection] || connection >= l.from) && (w.producer < 0 || !told.has(w, l.term, at)) {
		return lossReport{l.err, w, l.term, at}
	}
	return nil
}
