package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// ListOffsets asks for the first record whose timestamp is at or after a time.
func TestLookUpByTimeFindsARecordOfAProducerWhoseClockIsAhead(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	stamp := time.Now().Add(2 * time.Second)
	r.fill(0, tallylog.Event{Timestamp: stamp})
	time.Sleep(time.Until(stamp) + time.Second)
	r.fill(0, tallylog.Event{})

	answer := ask[*kmsg.ListOffsetsResponse](r.dial("c"), &kmsg.ListOffsetsRequest{Version: 6, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: stamp.UnixMilli()}}},
	}}).Topics[0].Partitions[0]
	if wantCode(t, answer.ErrorCode, nil); answer.Offset != 0 {
		t.Errorf("the look-up gave offset %d, and so skips offset 0, which has exactly that timestamp", answer.Offset)
	}
}
