package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// askToJoin sends the first heartbeat of KIP-848.
func (c *classic) askToJoin() int16 {
	join := &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: c.group, MemberID: c.id, SubscribedTopicNames: []string{topic}}
	return ask[*kmsg.ConsumerGroupHeartbeatResponse](c.wire, join).ErrorCode
}

// awaitJoin asks again for as long as the join is under way.
func (c *classic) awaitJoin() (code int16) {
	eventually(c, "the join ends", func() bool {
		code = c.askToJoin()
		return code != kerr.CoordinatorLoadInProgress.Code
	})
	return code
}

// librdkafka hangs up on a heartbeat that takes longer than their interval, which would end its join.
func TestLibrdkafkaIsAnsweredWhileItsJoinGoesOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	c := &classic{wire: r.dialWith("confluent-kafka-python", "2.14.0-rdkafka-2.14.1"), group: group, id: "m"}
	r.duringOutage(func() {
		for range 3 {
			wantCode(t, c.askToJoin(), kerr.CoordinatorLoadInProgress)
		}
	})
	eventually(t, "it joins without asking again", func() bool { return r.group().Lanes[0].Epoch > 0 })
	wantCode(t, c.awaitJoin(), nil)
	c.group = "none"
	wantCode(t, c.awaitJoin(), kerr.InvalidGroupID)
}
