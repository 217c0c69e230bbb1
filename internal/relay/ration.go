package relay

import (
	"time"

	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// rationStep is the part of a second's ration that goes in one bundle, and that may be saved up.
const rationStep = 100 * time.Millisecond

// ration spaces a stream's bundles while brokers have appends give way to delivery.
type ration struct {
	bytes int64     // in a second, or 0 if there is no limit
	due   time.Time // when the next bundle may go
}

// follow takes what brokers now state.
func (r *ration) follow(brokers []*broker, quorum int, now time.Time) {
	stated := make([]int64, len(brokers))
	for i, b := range brokers {
		if stated[i] = credit.Trails; b.word() != nil {
			stated[i] = b.word().Ration
		}
	}
	was, left := r.bytes, r.wait(now)
	if r.bytes = credit.Rationed(stated, quorum); r.bytes == 0 {
		r.due = time.Time{}
	} else if left > 0 {
		r.due = now.Add(time.Duration(float64(left) * float64(was) / float64(r.bytes)))
	}
}

func (r *ration) wait(now time.Time) time.Duration { return max(r.due.Sub(now), 0) }

// bundleBytes is the most that the next bundle should have.
func (r *ration) bundleBytes() int {
	if r.bytes == 0 {
		return bundleBytes
	}
	return int(min(float64(r.bytes)*rationStep.Seconds(), bundleBytes))
}

func (r *ration) spend(bytes int, now time.Time) {
	if r.bytes > 0 {
		r.due = now.Add(time.Duration(float64(bytes)/float64(r.bytes)*float64(time.Second)) - min(now.Sub(r.due), rationStep))
	}
}
