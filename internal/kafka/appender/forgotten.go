package appender

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

var errForgotten = fmt.Errorf("the cluster has forgotten the idle producer's last batches, and this may be one of them. "+
	"Look in the topic before sending its records again, through a new producer: %w", kerr.UnknownServerError)

// mayBeForgotten reports whether a run may have been stored so long ago that the cluster has forgotten it. The cluster
// will say if its writer is still enrolled. The dates of a client that Rebuilds are those of its last try.
func (r *Run) mayBeForgotten() bool {
	return isRandom(r.ProducerID) && (r.Rebuilds || time.Since(time.UnixMilli(records.Millis(&r.Events[0]))).Abs() >= state.Lately)
}

// isOldAt is the same by a block's time, since this machine's clock may have stood still with its producer's.
func (r *Run) isOldAt(blockTime int64) bool {
	return !state.MadeLately(records.Millis(&r.Events[0]), blockTime)
}

// noEntry returns what a run replaces to begin its partition. From the seventh rules on, that has
// the cluster judge it again when it comes, which may be a day after the gateway did.
func (r *Run) noEntry(rules identity.Rules) batch.Stamp {
	switch {
	case rules < identity.SeventhRules:
	case r.needsEntry:
		return batch.NoEntryYet
	case r.seemsNew:
		return batch.NoEntrySince(records.Millis(&r.Events[0]))
	}
	return batch.NoEntry
}

// mayBeginUnasked reports whether a run is too new to need the round trip that would show if its writer is forgotten.
// A new connection has just learnt the cluster's time. On an old one, any retry follows a failure.
func (l *Line) mayBeginUnasked(r *Run) bool {
	if r.seemsNew && (r.isOldAt(l.BlockTime) || r.forebears == 0 && l.owed.Contains(r.partition())) {
		return false
	}
	return !r.needsEntry
}
