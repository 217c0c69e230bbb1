package appender

import (
	"context"
	"errors"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Receipt is the outcome of one batch, to come.
type Receipt struct {
	session *session
	count   int               // of the batch's records
	earlier *search           // for those of its first records that were sent before, if any
	rest    *tallylog.Pending // for the others, if any
	opening bool              // rest is its session's first send
	again   bool              // it was given for an earlier try too

	course    *course // nil unless the producer is idempotent
	numbering records.Numbering
	term      uint64 // of the last recovery before it was given
}

// Recalled reports whether the outcome rests on an earlier try. The cluster may then not be
// asked, so the caller must find out that no recovery has come since it last heard.
func (r Receipt) Recalled() bool { return r.again || r.earlier != nil }

// sentNow reports whether this try has sent anything, which it does only behind all that is stored.
func (r Receipt) sentNow() bool { return r.rest != nil && !r.again }

// Told notes that the client is being sent the batch's offset.
func (r Receipt) Told() {
	if r.course != nil {
		r.course.answered(r.numbering, r.count)
	}
}

// Untold notes that the client gets an error in place of the batch's offset, or has hung up.
func (r Receipt) Untold() {
	if r.course != nil {
		r.course.abandon(r.numbering)
	}
}

// Push sends the batch on. Until then it waits a few milliseconds for the rest
// of its request, so that they share a signature and a block.
func (r Receipt) Push() {
	if r.session != nil {
		blocking.ProducerOf(r.session.producer).Uncork()
	}
}

// Wait returns the offset of the batch's first record, once all are stored.
//
// A retry's records may be stored apart. An error would make
// clients renumber their later batches, and so store those again. Clients count up from
// any offset, even -1, so it is then so far below zero that no record gets a real one.
func (r Receipt) Wait(ctx context.Context) (int64, error) {
	err := r.earlier.wait(ctx)
	if !isStored(err) {
		return -1, err
	}
	placed := err == nil
	var first uint64
	if r.earlier != nil {
		first = r.earlier.offset
	}
	if r.rest != nil {
		from, err := r.place(ctx)
		switch {
		case err != nil:
			return -1, err
		case r.earlier == nil:
			first = from
		case r.earlier.count < r.count && from != first+uint64(r.earlier.count):
			placed = false
		}
	}
	if !placed {
		return -int64(r.count), nil
	}
	return int64(first), nil
}

// End returns an offset past all the batch's records, even if they have no offsets. Wait must have succeeded.
func (r Receipt) End() (end uint64) {
	if r.earlier != nil {
		end = r.earlier.end
	}
	if r.rest != nil {
		var room [16]tallylog.Position
		if positions, _ := r.rest.AppendTo(context.Background(), room[:0]); len(positions) > 0 {
			end = max(end, positions[len(positions)-1].Offset+1)
		}
	}
	return end
}

// Recovery returns the term of one that the offset is known to come after, or 0. Wait must have succeeded.
func (r Receipt) Recovery() uint64 {
	if r.rest == nil || r.earlier != nil {
		return 0
	}
	return r.term
}

// isStored reports whether a search's outcome says that its records are in the log.
func isStored(err error) bool { return err == nil || errors.Is(err, errNoOffsets) }

// place returns the first offset of the records that were sent now, if there are any.
func (r Receipt) place(ctx context.Context) (uint64, error) {
	var room [16]tallylog.Position
	positions, err := r.rest.AppendTo(ctx, room[:0])
	if err != nil {
		if ctx.Err() == nil {
			r.session.failed.Store(true)
		}
		return 0, err
	}
	if len(positions) == 0 {
		return 0, nil
	}
	return positions[0].Offset, nil
}
