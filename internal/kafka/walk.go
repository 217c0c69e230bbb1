package kafka

import "time"

const (
	// A client is on a walk once it has asked so often, with no pause as long as walkPause.
	walkAfter = 4
	walkPause = 100 * time.Millisecond
)

// walk spots a client that asks for lanes' starts and ends in one request each, as sarama does.
type walk struct {
	steps int
	last  time.Time // when the last was answered
}

// step counts a question, and returns the function that notes its answer.
func (w *walk) step() (answered func()) {
	if time.Since(w.last) >= walkPause {
		w.steps = 0
	}
	w.steps++
	return func() { w.last = time.Now() }
}

// underWay reports whether more questions are likely to be waiting for the connection.
func (w *walk) underWay() bool { return w.steps > walkAfter && time.Since(w.last) < walkPause }
