package producer

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// onBeat is the head of a batch that keeps to the beat.
var onBeat = []byte{1}

// maxMomentum is how many times in a row a steady producer may have nothing waiting before it leaves the beat.
const maxMomentum = 3

// beat is when the relay would have small batches come, so that all producers' share a bundle and a block.
type beat struct {
	every time.Duration // zero if the relay gives none
	at    time.Time     // of any one beat, or zero if only the time between them matters
	// rested says that nothing has lately been waiting when results came. The caller may be waiting for
	// each result before it sends again, so its next batch goes at once.
	rested   bool
	momentum int
	passed   time.Time // when a beat last found nothing to send
}

// follow takes a relay's word, which can put off a batch by one beat more than the pace that it may ask for.
func (b *beat) follow(m *wire.ToProducer, arrived time.Time, pace time.Duration) {
	every := min(max(time.Duration(m.Beat), 0), pace+tempo.Longest)
	var at time.Time
	if m.NextBeat > 0 {
		at = arrived.Add(min(time.Duration(m.NextBeat), every))
	}
	// A message can be late but never early, so a later beat is believed only by degrees.
	if every > 0 && every == b.every && !b.at.IsZero() && at.After(b.at) {
		if late := at.Sub(b.at) % every; late < every/2 {
			at = at.Add(-late * 7 / 8)
		}
	}
	b.every, b.at = every, at
}

// answered takes whether anything more was waiting or in flight when a result came.
func (b *beat) answered(busy bool) {
	if b.rested = !busy && b.momentum == 0; busy {
		b.momentum = min(b.momentum+1, maxMomentum)
	} else {
		b.momentum = max(b.momentum-1, 0)
	}
}

// pass notes that there was nothing to send when a batch was due, and reports whether the next must wait for another beat.
func (b *beat) pass(now time.Time) bool {
	if b.rested || b.at.IsZero() || b.every == 0 {
		return false
	}
	b.answered(false)
	b.passed = now
	return !b.rested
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
	least := max(b.passed.Sub(sealed), 0) + b.every/4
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
