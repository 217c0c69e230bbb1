package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// Kafka lets an eager consumer go on fetching its old lanes between JoinGroup and SyncGroup,
// and aiokafka does. Its fetching connection is the only one with its client id.
func TestConsumerThatFetchesWhileItJoinsStillGetsItsEpoch(t *testing.T) {
	t.Parallel()
	for name, fetchesMeanwhile := range map[string]int{"quiet while it joins": 0, "fetching while it joins": 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1})
			r.fill(0, tallylog.Event{})
			c, fetcher := &classic{wire: r.dial("c"), group: group}, r.dial("c")
			rebalance := func() {
				for c.lanes = nil; len(c.lanes) == 0; {
					joined := ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, c.id, topic, nil))
					wantCode(t, joined.ErrorCode, nil)
					for range fetchesMeanwhile {
						fetcher.fetch(1, 1, 0)
					}
					synced := ask[*kmsg.SyncGroupResponse](c.wire, &kmsg.SyncGroupRequest{Version: 3, Group: group, MemberID: joined.MemberID})
					var assignment kmsg.ConsumerMemberAssignment
					must(0, assignment.ReadFrom(synced.MemberAssignment))(t)
					if c.id = joined.MemberID; len(assignment.Topics) > 0 {
						c.lanes = assignment.Topics[0].Partitions
					}
					time.Sleep(20 * time.Millisecond)
				}
			}
			const rounds = 5
			for range rounds {
				rebalance()
				epoch := header(fetcher.soon(0), epochHeader)
				if c.commit(1) == 0 && len(epoch) == 1 {
					return
				}
			}
			t.Errorf("after %d rebalances, the group's only consumer has had no epoch, and %d is committed", rounds, r.group().Lanes[0].Committed)
		})
	}
}
