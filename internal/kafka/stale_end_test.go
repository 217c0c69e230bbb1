package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	protocol "github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

// Clients take a fetch's high watermark for the lane's end: it gives their lag, and tells them that they have read all.
func TestHighWatermarkAfterAPauseCoversWhatWasAcknowledgedLongBefore(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("c")
	w.fetch(0, 1, 0)
	events := make([]tallylog.Event, 20)
	for i := range events {
		events[i].Value = make([]byte, 500<<10)
	}
	r.fill(0, events...)
	time.Sleep(3 * time.Second) // any longer pause gives the same

	request := &kmsg.FetchRequest{Version: 12, MaxBytes: 50 << 20, MaxWaitMillis: int32(patience.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
		{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 50 << 20}}},
	}}
	if end := ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions[0].HighWatermark; end != int64(len(events)) {
		t.Errorf("the high watermark is %d, and the lane has had %d events for 3 s", end, len(events))
	}
}

func TestHighWatermarkThatCannotBeKnownIsNotGiven(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("c")
	w.fetch(0, 1, 0)
	request := &kmsg.FetchRequest{Version: 12, MaxWaitMillis: 100, Topics: []kmsg.FetchRequestTopic{
		{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{}}},
	}}
	r.duringOutage(func() {
		eventually(t, "the end is not known", func() bool {
			answer := ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions[0]
			wantCode(t, answer.ErrorCode, nil)
			return answer.HighWatermark == -1
		})
	})
}

// kafka-go hangs up on an answer that is late, and cannot start again in an outage. A busy machine
// can delay any answer, but a gateway that waits for the cluster beyond the fetch's time delays them all.
func TestFetchInAnOutageWaitsNoLongerThanItAsksTo(t *testing.T) {
	t.Parallel()
	const wait, deadline = 750 * time.Millisecond, time.Second // as in kafka-go
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("c")
	w.fetch(0, 1, 0)
	request := &kmsg.FetchRequest{Version: 10, MaxWaitMillis: int32(wait.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
		{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{}}},
	}}
	r.duringOutage(func() {
		inTime := func() bool {
			sent := time.Now()
			return ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions[0].HighWatermark == -1 && time.Since(sent) < deadline
		}
		// A single one is in time anyway if the gateway's question to the cluster expires just then.
		run := 0
		eventually(t, "three answers in a row have no end and come in time", func() bool {
			if run++; !inTime() {
				run = 0
			}
			return run == 3
		})
	})
}

// Another thread of the client may have had an append acknowledged before any of these, though they come with no pause.
func TestEachQuestionAboutAnEndOutsideGroupsIsPutToTheCluster(t *testing.T) {
	t.Parallel()
	const lanes = 40
	r := newRig(t, tallytest.Config{Lanes: lanes})
	w, before := r.dial("c"), r.nextBlock()
	for lane := range int32(lanes) {
		w.send(&kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{
			{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: lane, Timestamp: -1}}},
		}})
	}
	for range lanes {
		w.receive(&kmsg.ListOffsetsResponse{Version: 5})
	}
	if blocks := r.nextBlock() - before; blocks < lanes {
		t.Errorf("%d questions took %d blocks, so some shared an answer", lanes, blocks)
	}
}

// nextBlock has one more decided, and returns its height.
func (r *rig) nextBlock() uint64 {
	request := &protocol.Request{Op: &protocol.Request_DescribeCluster{DescribeCluster: &protocol.DescribeCluster{}}}
	return must(blocking.Of(r.client).Submit(r.Context(), request))(r).GetHeight()
}
