package kafka

import (
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/kafka/appender"
)

const (
	clientWindow = appender.ClientWindow
	maxSpacing   = 40 * time.Millisecond
)

// spacing spreads one connection's acknowledgements over the time that an append takes.
// One block often settles a client's whole window. Answered at once, the client would
// spend the window at once, and its next records would wait for a whole round trip.
type spacing struct {
	inFlight, deepest atomic.Int32

	// These belong to the answering goroutine.
	trip, over measure.Average[time.Duration] // the second is how far trips pass the first
	last       time.Time
}

// begin notes a produce request.
func (s *spacing) begin() { s.deepest.Store(max(s.deepest.Load(), s.inFlight.Add(1))) }

// end waits for the turn of a request whose appends took so long.
func (s *spacing) end(took time.Duration) {
	defer s.inFlight.Add(-1)
	took = min(took, clientWindow*maxSpacing)
	s.over.Add(min(max(took-s.trip.Mean, 0), s.trip.Mean), 16)
	s.trip.Add(took, 8)
	// Any other client is either not short of requests, or not limited in them.
	if s.deepest.Load() == clientWindow {
		// A window that lasted only the mean trip would run out at every other one.
		lasts := s.trip.Mean + min(8*s.over.Mean, s.trip.Mean/2)
		time.Sleep(lasts/clientWindow - time.Since(s.last))
	}
	s.last = time.Now()
}
