package appender

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

var (
	// Every client retries NOT_ENOUGH_REPLICAS, which says truly that this try stored nothing.
	errBehindRetry = fmt.Errorf("an earlier batch of the partition has failed, so this one must be sent again: %w", kerr.NotEnoughReplicas)
	errNoRoom      = fmt.Errorf("the member's producers have written to %d partitions in the last %v, which is the limit: %w",
		state.MaxEntries, state.WriterGrace, kerr.NotEnoughReplicas)

	errOldEpoch = fmt.Errorf("the producer has begun a later epoch in the partition: %w", kerr.InvalidProducerEpoch)
	errTwin     = fmt.Errorf("the batch opens an epoch, and has a record that an earlier epoch stored. "+
		"Look in the topic before sending its records again: %w", kerr.UnknownServerError)
	errRedated = fmt.Errorf("the batch has the sequences of a stored one, and nothing shows whether it is a retry. "+
		"Look in the topic before sending its records again, through a new producer: %w", kerr.UnknownServerError)
)

// verdict is an answer, or else says to send the run again.
type verdict struct {
	offset   uint64
	err      error
	again    bool
	replaces batch.Stamp
	suspects []batch.KeptRun // must first be found to have none of its records
	rival    *batch.KeptRun  // the last, if it has the same sequence
}

// numbers returns the run as its batch's trailer has it.
func (r *Run) numbers() batch.Run {
	return batch.Run{Lane: r.Events[0].Lane, Events: uint32(len(r.Events)), First: uint32(r.Sequence), Note: r.note, Replaces: r.replaces}
}

// judge decides on a run that was turned back. If it is behind one that the client has been told to retry, then any gap is the
// gateway's doing. Told of that, a client would give up, or number its unanswered runs afresh and so have some stored twice.
func (r *Run) judge(at Landing, behind bool) verdict {
	own, epoch, kept := r.numbers(), uint16(r.ProducerEpoch), at.Entry.Runs(nil)
	if i := slices.IndexFunc(kept, r.sameAs); i >= 0 {
		return verdict{offset: kept[i].Offset}
	}
	switch {
	case len(kept) == 0 && at.NoRoom:
		return verdict{err: errNoRoom}
	case at.Entry.MayRepeatRival(r.note):
		return verdict{err: errRival}
	case own.InOrder(epoch, at.Entry.Stamp()):
		return verdict{again: true}
	case behind:
		return verdict{err: errBehindRetry}
	case len(kept) == 0 && r.needsEntry && !at.Enrolled:
		return verdict{err: errForgotten}
	case len(kept) == 0 && r.forebears != 0 && r.turnsBack == 1: // which may have been for another run's sake
		return verdict{again: true, replaces: r.forebears}
	case len(kept) == 0 && r.forebears != 0:
		return verdict{err: errForebearsChanged}
	case len(kept) == 0:
		// A producer that is not known goes on from wherever it is.
	case epoch < kept[len(kept)-1].Epoch:
		return verdict{err: errOldEpoch}
	case r.Rebuilds && epoch == kept[len(kept)-1].Epoch:
		return r.judgeRival(at, kept)
	case slices.ContainsFunc(kept, r.mayBeRedated):
		// Told of a wrong sequence, a client could send it again in a new epoch.
		return verdict{err: errRedated}
	case epoch == kept[len(kept)-1].Epoch || own.First > 0:
		return verdict{err: fmt.Errorf("sequence %d leaves a gap, or was used for other records or before the last %d batches: %w",
			own.First, batch.KeptRuns, kerr.OutOfOrderSequenceNumber)}
	}
	// When some of librdkafka's records expire, it sends all its other unanswered ones again in a new epoch.
	suspects := slices.DeleteFunc(kept, func(k batch.KeptRun) bool { return !r.mayRepeat(k) })
	return verdict{again: true, replaces: at.Entry.Stamp(), suspects: suspects}
}

// mayRepeat is false if a kept run's note shows that it has none of this one's records.
func (r *Run) mayRepeat(k batch.KeptRun) bool {
	return r.Rebuilds || k.Note == batch.Note{} ||
		slices.ContainsFunc(r.Events, func(e lane.Fields) bool { return dates(k.Note.Contents()).has(records.Millis(&e)) })
}
