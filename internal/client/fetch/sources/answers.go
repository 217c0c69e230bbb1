package sources

import (
	"cmp"
	"time"
)

// Answers times the questions on one connection. A broker whose answers queue has a full link, which one more consumer would only fill further.
type Answers struct {
	// PromptAt is when one last came that had met no queue.
	PromptAt time.Time

	askedAt time.Time
	least   time.Duration
}

// Ask says that a question has just gone.
func (a *Answers) Ask(now time.Time) { a.askedAt = now }

// Note takes the answer to it.
func (a *Answers) Note(now time.Time, q time.Duration) {
	took := now.Sub(a.askedAt)
	if a.least = min(cmp.Or(a.least, took), took); took <= a.least+q {
		a.PromptAt = now
	}
}
