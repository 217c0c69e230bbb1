package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// mayBeKafkaJS goes by its newest versions, since it gives no name. Every client that gives one retries a batch as it was,
// and shows its program a commit's refusal.
func (c call) mayBeKafkaJS(request kmsg.Request) bool {
	switch version := request.GetVersion(); kmsg.Key(request.Key()) {
	case kmsg.Produce:
		return c.software == "" && version <= 7
	case kmsg.OffsetCommit:
		return c.software == "" && version == 5
	case kmsg.DescribeGroups:
		return c.software == "" && version == 2
	}
	return false
}

// emptyToKafkaJS is the state of a group with no workers. Its admin.setOffsets hides what comes of its commit,
// but fails at once, and shows the state, unless that is just "Empty".
const emptyToKafkaJS = "Empty, but Tallylog sets a group's offsets only as it is made"

// noteSeek takes the outcome of a commit. KafkaJS seeks by committing an offset and asking for it back, so the group's would make it skip.
func (c call) noteSeek(q *kmsg.OffsetCommitRequest, p kmsg.OffsetCommitRequestTopicPartition, behind bool) {
	if delete(c.soughtBack, p.Partition); behind && c.mayBeKafkaJS(q) {
		c.soughtBack[p.Partition] = uint64(p.Offset)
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

// retriesLast is longer than ten of KafkaJS's take. A program that has it retry for ever must still get the error.
const retriesLast = 3 * time.Minute

// survivable changes the refusal of a commit whose client must join again. KafkaJS's commitOffsets hides the kind of any error,
// and its consumer then stops for good, unless that was one to retry. This is the only such error that also has it join again.
func (c call) survivable(q *kmsg.OffsetCommitRequest, err error) error {
	if !c.mayBeKafkaJS(q) || !errors.Is(err, kerr.RebalanceInProgress) && !errors.Is(err, kerr.UnknownMemberID) {
		return err
	}
	if c.mustJoinSince = cmp.Or(c.mustJoinSince, time.Now()); time.Since(c.mustJoinSince) > retriesLast {
		return err
	}
	return fmt.Errorf("%w: %w", kerr.NotCoordinator, err)
}
