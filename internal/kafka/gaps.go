package kafka

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// Every client retries this one, and it says truly that nothing was stored.
var errBehindRetry = fmt.Errorf("an earlier batch of the partition must be sent again first: %w", kerr.NotEnoughReplicas)

// sequencing is what one run of sequences belongs to.
type sequencing struct {
	producer int64
	epoch    int16
	topic    string
	lane     int32
}

// gaps keeps a client from being blamed for a gap that the gateway made. Told of one, it would
// give up, or number its unanswered batches afresh and so have some stored twice.
type gaps struct {
	// owed has the first sequences of the batches that a connection has been told to retry.
	owed *simplelru.LRU[sequencing, []int32]
}

func newGaps() gaps {
	owed, _ := simplelru.NewLRU[sequencing, []int32](maxProduceParts, nil) // it fails only for no size
	return gaps{owed}
}

// judge returns the error to answer a batch with. It must see batches in the order that they came.
func (g gaps) judge(topic string, lane int32, b records.Numbering, err error) error {
	if b.ProducerID < 0 {
		return err
	}
	run := sequencing{b.ProducerID, b.ProducerEpoch, topic, lane}
	owed, _ := g.owed.Get(run)
	earlier := func(sequence int32) bool {
		return records.Numbering{ProducerEpoch: b.ProducerEpoch, Sequence: sequence}.Precedes(b)
	}
	if errors.Is(err, appender.ErrGap) && slices.ContainsFunc(owed, earlier) {
		err = errBehindRetry
	}
	switch {
	case err == nil || !ofAppends.of(err).Retriable:
		owed = slices.DeleteFunc(owed, func(sequence int32) bool { return sequence == b.Sequence || err == nil && earlier(sequence) })
	case !slices.Contains(owed, b.Sequence) && len(owed) < maxPipelined:
		owed = append(owed, b.Sequence)
	}
	if len(owed) == 0 {
		g.owed.Remove(run)
	} else {
		g.owed.Add(run, owed)
	}
	return err
}
