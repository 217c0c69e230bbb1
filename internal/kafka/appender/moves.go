package appender

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A client goes by the old count for minutes after a split, and the session's producer moves those records to their
// new lanes. Once the client learns the count, it can have a key's records queued in two partitions, which have no order.
// The cluster refuses the older if the newer came first. So that this is rare, the newer are put off while older ones come.

// movesPause is longer than a client with a backlog leaves between two batches of a partition.
const movesPause = 250 * time.Millisecond

var (
	errStillMoving = fmt.Errorf("the producer's records from before a split must be stored first: %w", kerr.NotEnoughReplicas)
	errOvertaken   = fmt.Errorf("the batch was made before a split, and later ones have been stored in its keys' new partitions, "+
		"so it would break their order. None of it is stored: %w", kerr.InvalidRecord)
)

// moves has, for each lane, when one connection last sent a record that had to be moved there.
type moves map[lane.ID]time.Time

// admit notes a numbered run's moves, unless the run must be put off.
func (m moves) admit(r *Run, topic *wire.Topic, now time.Time) error {
	if lane.CountOf(topic) == 0 {
		return nil
	}
	own := r.Events[0].Lane
	if r.Sequence == 0 && now.Sub(m[own]) < movesPause {
		return errStillMoving
	}
	for _, e := range r.Events {
		if e.Place(topic); e.Lane != own {
			m[e.Lane] = now
		}
	}
	return nil
}
