package kafka

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
)

// emptyToKafkaJS is the state of a group with no workers. Its admin.setOffsets hides what comes of its commit,
// but fails at once, and shows the state, unless that is just "Empty".
const emptyToKafkaJS = "Empty, but Tallylog sets a group's offsets only as it is made"

// noteSeek takes the outcome of a commit. KafkaJS seeks by committing an offset and asking for it back, so the group's would make it skip.
func (c call) noteSeek(strand int32, p kmsg.OffsetCommitRequestTopicPartition, behind bool) {
	if delete(c.soughtBack, strand); behind && c.Has(quirks.HidesCommitErrors) {
		c.soughtBack[strand] = uint64(p.Offset)
	}
}

// followSeeks has each seek answer one question about its lane.
func (c call) followSeeks(offsets map[int32]uint64) {
	for lane := range offsets {
		if offset, ok := c.soughtBack[lane]; ok {
			offsets[lane] = offset
			delete(c.soughtBack, lane)
		}
	}
}

const (
	// KafkaJS heeds the error of only the first of a fetch's batches, but tries them all. Those that come so soon may be the first.
	firstBatchWait = 5 * time.Second
	// retriesLast is longer than ten of its retries take. A program that has it retry for ever must still get the error.
	retriesLast = 3 * time.Minute
)

// retriedCommits is those that KafkaJS has been told to retry since it last joined.
type retriedCommits struct {
	mu      sync.Mutex // since promises are kept while later commits begin
	since   time.Time
	offsets map[partition]int64 // by each one's first lane
}

type partition struct {
	topic  string
	number int32
}

// admit reports whether a refused commit is to be one of them.
func (r *retriedCommits) admit(q *kmsg.OffsetCommitRequest) bool {
	if len(q.Topics) == 0 || len(q.Topics[0].Partitions) == 0 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offsets == nil {
		r.since, r.offsets = time.Now(), map[partition]int64{}
	}
	p := q.Topics[0].Partitions[0]
	first := partition{q.Topics[0].Topic, p.Partition}
	if time.Since(r.since) < firstBatchWait && len(r.offsets) < identity.MaxLanes {
		r.offsets[first] = p.Offset
	}
	offset, ok := r.offsets[first]
	return ok && offset == p.Offset && time.Since(r.since) < retriesLast
}

// survivable changes the refusal of a commit whose client must join again. KafkaJS's commitOffsets hides the kind of any error,
// and its consumer then stops for good, unless that was one to retry. This is the only such error that also has it join again.
func (c call) survivable(q *kmsg.OffsetCommitRequest, err error) error {
	if c.Has(quirks.HidesCommitErrors) && (errors.Is(err, kerr.RebalanceInProgress) || errors.Is(err, kerr.UnknownMemberID)) && c.retried.admit(q) {
		return fmt.Errorf("%w: %w", kerr.NotCoordinator, err)
	}
	return err
}

// turnBack fails a connection's first fetch that is no known consumer's, and reports whether it has. KafkaJS reads only in groups,
// and this error has it join again at once, and not after a commit has failed. Any other client just fetches again.
func (c fetching) turnBack(lanes []wanted) bool {
	if c.turnedBack || !c.Has(quirks.ReadsOnlyInGroups) {
		return false
	}
	for _, w := range lanes {
		if c.claim(w).Standing == groups.Outside {
			w.answer.ErrorCode, c.turnedBack = kerr.NotLeaderForPartition.Code, true
		}
	}
	return c.turnedBack
}
