package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// sarama's heartbeats wait for the connection behind its questions, one for each new lane's start and end.
func TestConsumerThatAsksAboutItsNewLanesDoesNotExpire(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	const timeout = 4 * time.Second
	w, request := r.dial("c"), joinRequest(group, "", topic, nil)
	request.SessionTimeoutMillis = int32(timeout.Milliseconds())
	w.joinForALane(request)
	for began := time.Now(); time.Since(began) < timeout+time.Second; time.Sleep(50 * time.Millisecond) {
		ask[*kmsg.ListOffsetsResponse](w, &kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{
			{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: -2}}},
		}})
	}
	wantCode(t, ask[*kmsg.HeartbeatResponse](w, &kmsg.HeartbeatRequest{Version: 3, Group: group, MemberID: request.MemberID}).ErrorCode, nil)
}

// joinForALane leaves the member's id in the request.
func (w *wire) joinForALane(request *kmsg.JoinGroupRequest) {
	eventually(w, "it has a lane", func() bool {
		request.MemberID = ask[*kmsg.JoinGroupResponse](w, request).MemberID
		synced := ask[*kmsg.SyncGroupResponse](w, &kmsg.SyncGroupRequest{Version: 3, Group: group, MemberID: request.MemberID})
		var assignment kmsg.ConsumerMemberAssignment
		return assignment.ReadFrom(synced.MemberAssignment) == nil && len(assignment.Topics) > 0
	})
}
