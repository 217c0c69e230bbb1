package kafka

import "time"

const (
	// A client is on a walk once it has asked so often, with pauses too short for any append.
	walkAfter = 4
	walkPause = 2 * time.Millisecond
	// walkMaxAge is how long one answer of the cluster's serves a walk.
	walkMaxAge = time.Second
)

// walk spots a client that asks for lanes' starts or ends in one request each, as sarama
// does. It may be answered as if it had asked for all at once, and not by the cluster each time.
type walk struct {
	asked    map[question]bool
	since    time.Time // the answers hold as of then or later
	answered time.Time // when the connection's last answer of any kind was sent
	asking   bool      // its last request was a question
	last     time.Time // when the last question was answered
}

type question struct {
	topic  *topic
	lane   int32
	millis int64
}

// resume notes that the connection's next request is taken up.
func (w *walk) resume() {
	if w.asking {
		w.asking, w.last = false, w.answered
	}
}

// end is for a request whose answer a later question must not contradict.
func (w *walk) end() { w.asked = nil }

// oldest returns how old the answer to a question may be. Pauses, which include the network's round trip,
// do not count for a consumer that opens a new lane: one that took a block for each would lose them.
func (w *walk) oldest(q question, opens bool) time.Time {
	w.asking = true
	if w.asked == nil || w.asked[q] || time.Since(w.since) > walkMaxAge {
		w.asked = map[question]bool{}
	}
	if w.asked[q] = true; len(w.asked) <= walkAfter || !opens && time.Since(w.last) > walkPause {
		w.since = time.Now()
	}
	return w.since
}

// underWay reports whether more questions are likely to be waiting for the connection.
func (w *walk) underWay() bool {
	const lull = 100 * time.Millisecond
	return len(w.asked) > walkAfter && time.Since(w.last) < lull
}
