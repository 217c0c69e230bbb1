package private

import (
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Arrival says when an event came to hand, among the questions that this process has asked about versions.
// Block time cannot show that an answer came after an event, since it may have stepped back in between.
type Arrival uint64

var questions atomic.Uint64

// Now is the Arrival of every event that is in hand.
func Now() Arrival { return Arrival(questions.Load()) }

// refutal is an answer that showed a writer to have made a version up.
type refutal struct {
	*wire.Readership
	asked Arrival // is above that of every event that was then in hand
}

// settles reports whether an event came before the answer. Under the first two rules, answers have no time.
func (r *refutal) settles(appended int64, arrived Arrival) bool {
	return arrived < r.asked && (r.Time == 0 || appended < r.Time)
}
