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
	// Of the two codes in this one, the first counts.
	errPartlySplit = fmt.Errorf("look in the topic first, since the request's other batches may be stored: %w: %w", kerr.UnknownServerError, ErrUnheardSplit)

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
		if r.Numbered() || errors.Is(r.Err, errSplit) {
			failure = cmp.Or(failure, r.Err)
		}
	}
	for _, r := range runs {
		if r.Rebuilds { // its client fails or retries the whole request
			r.Err = cmp.Or(r.Err, failure)
		}
		if errors.Is(r.Err, errNudge) {
			c.doom(r)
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

// checkCount refuses a run with no numbers if a split has moved one of its keys. Its
// client may have sent later records of that key to the new lane, through any gateway.
func (c *Conn) checkCount(r *Run) error {
	retried := false
	for i := 0; i < len(r.Events) && len(c.doomed) > 0; i++ {
		if hash := c.appender.prints.ofRetry(r, &r.Events[i]); c.doomed[hash] > 0 {
			if retried, c.doomed[hash] = true, c.doomed[hash]-1; c.doomed[hash] == 0 {
				delete(c.doomed, hash)
			}
		}
	}
	switch lanes := r.Counts[0]; {
	case retried:
		return errOldCount
	case !r.mustMove(lanes):
		return nil
	case c.nudged[r.Topic] == lanes:
		return errOldCount
	default:
		c.nudged[r.Topic] = lanes
		return errNudge
	}
}

// doom has the retry of a run that got errNudge refused, even in part, since it would land behind its client's later records.
// sarama cuts it anew, and could send the records that need not move alone. KafkaJS sends the others to their new partitions.
func (c *Conn) doom(r *Run) {
	for _, e := range r.Events {
		if e.Choice != 0 {
			c.doomed[c.appender.prints.ofRetry(r, &e)]++
		}
	}
}

// Review takes all of a request once it has its answers. A client that Rebuilds fails a whole request with its
// first error, and its program would double the rest if it were told that a split had let none of it pass.
func Review(runs []*Run) {
	if !slices.ContainsFunc(runs, func(r *Run) bool { return !errors.Is(r.Err, errSplit) }) {
		return
	}
	for _, r := range runs {
		if r.Rebuilds && errors.Is(r.Err, ErrUnheardSplit) {
			r.Err = errPartlySplit
		}
	}
}
