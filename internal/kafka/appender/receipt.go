package appender

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
)

// Kafka answers with the first offset only, and clients count up from it, even from -1. Its
// one error that neither denies that the batch is stored nor asks for a retry is "unknown".
var errScattered = fmt.Errorf("the batch is stored, but in parts with other events between them, so it has no offsets to give; "+
	"keep batches to %d records and %d MiB (batch.num.messages in librdkafka): %w", sendEvents, sendBytes>>20, kerr.UnknownServerError)

// Receipt is the outcome of one batch, to come.
type Receipt struct {
	session *session
	earlier *search // for those of its first records that were sent before, if any
	parts   []tallylog.Pending
}

// Stored waits until all of a batch that is no retry is stored.
func (r Receipt) Stored(ctx context.Context) error {
	_, _, err := r.place(ctx, r.parts[len(r.parts)-1])
	return err
}

// Wait returns the offset of the batch's first record, once all are stored side by side.
func (r Receipt) Wait(ctx context.Context) (int64, error) {
	var first, end uint64
	if r.earlier != nil {
		if err := r.earlier.wait(ctx); err != nil {
			return -1, err
		}
		first, end = r.earlier.offset, r.earlier.offset+uint64(r.earlier.count)
	}
	scattered := false
	for _, part := range r.parts {
		from, to, err := r.place(ctx, part)
		switch {
		case err != nil:
			return -1, err
		case end == 0:
			first = from
		case from != end:
			scattered = true
		}
		end = to
	}
	if scattered {
		return -1, errScattered
	}
	return int64(first), nil
}

// place returns the offsets of one send to one lane.
func (r Receipt) place(ctx context.Context, part tallylog.Pending) (from, to uint64, err error) {
	var room [16]tallylog.Position
	positions, err := part.AppendTo(ctx, room[:0])
	if err != nil {
		if ctx.Err() == nil {
			r.session.failed.Store(true)
		}
		return 0, 0, err
	}
	return positions[0].Offset, positions[0].Offset + uint64(len(positions)), nil
}
