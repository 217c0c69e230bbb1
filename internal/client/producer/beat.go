package producer

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// onBeat is the head of a batch that keeps to the beat.
var onBeat = []byte{1}

// beat is when the relay would have small batches come, so that several producers' share a bundle.
type beat struct {
	every time.Duration // zero if the relay gives none
	at    time.Time     // of any one beat, or zero if only the time between them matters
	// rested says that nothing was waiting when the last result came. The caller may be waiting for
	// each result before it sends again, so its next batch goes at once.
	rested bool
}

func (b *beat) follow(m *wire.ToProducer, arrived time.Time) {
	var at time.Time
	if m.NextBeat > 0 {
		at = arrived.Add(min(time.Duration(m.NextBeat), credit.MaxBeat))
	}
	// A message can be late but never early, so a later beat is believed only by degrees.
	if b.every > 0 && !b.at.IsZero() && at.After(b.at) {
		if late := at.Sub(b.at) % b.every; late < b.every/2 {
			at = at.Add(-late * 3 / 4)
		}
	}
	b.every, b.at = min(max(time.Duration(m.Beat), 0), credit.MaxBeat), at
}

// gap returns the time to leave after a batch that was sealed then, given the relay's pace.
func (b *beat) gap(sealed time.Time, pace time.Duration) time.Duration {
	switch {
	case b.rested || b.every == 0 || b.every < pace:
		return pace
	case b.at.IsZero():
		return b.every
	}
	// A batch that went a little before a beat counts as that beat's.
	least := b.every / 4
	return least + (b.at.Sub(sealed.Add(least))%b.every+b.every)%b.every
}

// head returns that of the batch that is being sent.
func (b *beat) head() (head []byte) {
	if !b.rested && b.every > 0 {
		head = onBeat
	}
	b.rested = false
	return head
}
