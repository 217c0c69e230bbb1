package appender

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/lane"
)

var (
	errSplit = errors.New("a split has given some of the batch's keys other partitions, and only an idempotent producer's records can be moved there in order. " +
		"Send them again once the client has the new number of partitions, which it cannot learn from a gateway with --partitions")
	// NOT_LEADER_FOR_PARTITION is the error after which clients ask for metadata.
	errNudge    = fmt.Errorf("%w: %w", errSplit, kerr.NotLeaderForPartition)
	errOldCount = fmt.Errorf("%w: %w", errSplit, kerr.InvalidRecord)
	// ErrUnheardSplit is the same refusal, for a run whose Counts were out of date.
	ErrUnheardSplit = fmt.Errorf("%w", errOldCount)

	errKeyless = errors.New("the client may be KafkaJS, which retries a record with no key in another partition, where it would be stored again. " +
		"Give each record a key, or turn idempotence off")
)

// Screen refuses the runs that could not be stored once and in order. It takes all of a request that is to be answered, before Append.
func (c *Conn) Screen(runs []*Run) {
	var failure error
	for _, r := range runs {
		switch {
		case r.Err != nil:
		case r.Numbered():
			r.Err = r.checkKeys()
		default:
			r.Err = c.checkCount(r)
		}
		failure = cmp.Or(failure, r.Err)
	}
	for _, r := range runs {
		if r.Rebuilds { // its client fails or retries the whole request
			r.Err = cmp.Or(r.Err, failure)
		}
	}
}

func (r *Run) checkKeys() error {
	switch {
	case !r.Rebuilds || r.Counts[0] == 1 || !slices.ContainsFunc(r.Events, func(e lane.Fields) bool { return e.Key == nil }):
		return nil
	case slices.Contains(r.Counts, 1): // before the split, it would have been taken
		return doubted(errKeyless)
	}
	return fmt.Errorf("%w: %w", errKeyless, kerr.InvalidRecord)
}

// nudge is the one run of a connection and a count of lanes that got errNudge.
type nudge struct {
	lanes uint32
	// stayed has the prints of its keyed records that did not have to move. A client that cuts its retry
	// anew, as sarama does, could send them alone, and they would land behind its later records.
	stayed map[uint64]bool
}

// checkCount refuses a run with no numbers if a split has moved one of its keys. Its
// client may have sent later records of that key to the new lane, through any gateway.
func (c *Conn) checkCount(r *Run) error {
	if len(r.Counts) == 1 {
		return nil
	}
	lanes, last := r.Counts[0], c.nudges[r.Topic]
	switch retried := last != nil && last.strike(c.appender.prints, r); {
	case !retried && !r.mustMove(lanes):
		return nil
	case last != nil && last.lanes == lanes:
		return errOldCount
	}
	last = &nudge{lanes, map[uint64]bool{}}
	for _, e := range r.Events {
		// A client that Rebuilds has no order among the sends that it has under way, and its retry goes by the new count.
		if !r.Rebuilds && e.Choice != 0 && e.Choice.Among(lanes) == uint32(r.Partition) {
			last.stayed[c.appender.prints.of(&e)] = true
		}
	}
	c.nudges[r.Topic] = last
	return errNudge
}

// strike forgets those of the nudge's records that a run has, and reports whether there were any.
func (n *nudge) strike(p *prints, r *Run) bool {
	before := len(n.stayed)
	for i := 0; i < len(r.Events) && len(n.stayed) > 0; i++ {
		delete(n.stayed, p.of(&r.Events[i]))
	}
	return len(n.stayed) < before
}
