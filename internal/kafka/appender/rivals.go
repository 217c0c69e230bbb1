package appender

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/batch"
)

// A client that rebuilds its retries takes back the sequences of any request that fails, even if it was stored. Its next
// run in the partition is then appended as a rival, so that only what may repeat the doubtful one is refused.

var (
	errRival = fmt.Errorf("the batch has the records of a stored one whose answer the producer may have missed, so it may or may not be a retry. "+
		"Look in the topic before sending those records again, through a new producer: %w", kerr.UnknownServerError)
	errManyRivals = fmt.Errorf("the producer has missed the answers to over %d stored batches of the partition, so it must be replaced: %w",
		batch.MaxRivals/2, kerr.UnknownServerError)
	errMayBeLate = fmt.Errorf("the batch has a stored one's sequence, so it must come again to show that it was not long on its way: %w", kerr.NotEnoughReplicas)
)

// judgeRival decides on a run that is of the last one's epoch, and does not follow it.
func (r *Run) judgeRival(at Landing, kept []batch.KeptRun) verdict {
	first, last, rivals := uint32(r.Sequence), kept[len(kept)-1], batch.Rivals(kept)
	switch {
	case at.NoRoom:
		return verdict{err: errNoRoom}
	case first != last.First:
		return verdict{err: errRedated}
	case last.Note.Contents() == r.note.Contents():
		return verdict{err: errRival, rival: &last}
	case len(rivals)+2 > batch.MaxRivals:
		return verdict{err: errManyRivals}
	}
	return verdict{again: true, replaces: at.Entry.RivalStamp(), rival: &last}
}

// warning says that a client was told of a failure while a run was its partition's last, and so many had come.
type warning struct {
	last     batch.KeptRun
	arrivals uint64
}

// checkRival lets a run become one only if it was made after a warning. One from a connection that its client
// has long left could otherwise land behind its program's later records.
func (l *Line) checkRival(r *Run, v verdict) verdict {
	warned, _ := l.warned.Get(r.partition())
	switch {
	case v.rival == nil:
	case v.again && warned.last == *v.rival && warned.arrivals < r.arrival:
	default:
		if l.warned.Add(r.partition(), warning{*v.rival, l.arrivals}); v.again {
			v = verdict{err: errMayBeLate}
		}
	}
	// Its client fails the request's other runs too, so each that was stored would be one more in doubt.
	if r.Rebuilds && slices.Contains([]error{errRival, errManyRivals, errMayBeLate, errRedated, errForebearsChanged, errNoRoom}, v.err) {
		r.request.failure = v.err
	}
	return v
}
