package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// ends fetches the first lanes from their start, and returns the high watermarks. Lane 0 must have an event.
func (w *wire) ends(lanes int32) (ends []int64) {
	asked := kmsg.FetchRequestTopic{Topic: topic}
	for lane := range lanes {
		asked.Partitions = append(asked.Partitions, kmsg.FetchRequestTopicPartition{Partition: lane, PartitionMaxBytes: 1})
	}
	request := &kmsg.FetchRequest{Version: 12, MaxBytes: 1, MaxWaitMillis: int32(patience.Milliseconds()), Topics: []kmsg.FetchRequestTopic{asked}}
	for _, answer := range ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions {
		wantCode(w, answer.ErrorCode, nil)
		ends = append(ends, answer.HighWatermark)
	}
	return ends
}

// A program has a record acknowledged, and then reads to the end over a connection that it has used before.
func TestHighWatermarkOutsideGroupsCoversWhatWasJustAcknowledged(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 2})
	r.fill(0, tallylog.Event{})
	w := r.dial("c")
	w.ends(1)
	for acknowledged := int64(1); acknowledged <= 10; acknowledged++ {
		r.fill(1, tallylog.Event{})
		if end := w.ends(2)[1]; end != acknowledged {
			t.Fatalf("the high watermark is %d after %d records were acknowledged", end, acknowledged)
		}
	}
}

// A consumer is given a lane over a connection that has fetched before. The lane has more than its worker fetches ahead.
func TestHighWatermarkOfANewlyAssignedLaneCoversWhatWasJustAcknowledged(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 2})
	r.fill(0, tallylog.Event{})
	events := make([]tallylog.Event, 8)
	for i := range events {
		events[i].Value = make([]byte, 500<<10)
	}
	r.fill(1, events...)
	c := &classic{wire: r.dial("c"), group: group}
	for acknowledged := int64(len(events)) + 1; acknowledged <= 12; acknowledged++ {
		eventually(t, "it has both lanes", func() bool {
			c.rejoin()
			return len(c.lanes) == 2
		})
		r.dial("other").listOffset(1, -1) // so the gateway has recent ends
		r.fill(1, tallylog.Event{})
		if end := c.ends(2)[1]; end != acknowledged {
			t.Fatalf("the high watermark is %d after %d records were acknowledged", end, acknowledged)
		}
		leave := &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id}
		wantCode(t, ask[*kmsg.LeaveGroupResponse](c.wire, leave).ErrorCode, nil)
		c.id, c.lanes = "", nil
	}
}
