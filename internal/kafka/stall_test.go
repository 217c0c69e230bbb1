package kafka_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The churn tests keep the stall rules out, since those judge the machine's speed. These two do not depend on it.

func TestLaneThatAConsumerStallsGoesToAnotherMemberFromItsCommit(t *testing.T) {
	t.Parallel()
	all, second := []string{"*"}, tallylog.Duration{Duration: time.Second}
	r := newRig(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}},
		Groups: []tallylog.GroupConfig{{Name: group, Topic: topic, Members: all, StallAge: second, HandoffDeadline: second}},
	}, quietly)
	r.fill(0, make([]tallylog.Event, 3)...)
	c := r.join("c", group)
	c.one(0)
	wantCode(t, c.commit(1), nil)
	c.one(1)

	first := make(chan uint64, 1)
	w := must(r.client.NewWorker(tallylog.WorkerConfig{Group: group}, func(_ context.Context, b tallylog.Batch) error {
		select {
		case first <- b.Events[0].Offset:
		default:
		}
		return nil
	}))(t)
	var running sync.WaitGroup
	running.Go(func() { _ = w.Run(t.Context()) }) // if it fails, it gets no event
	t.Cleanup(running.Wait)

	eventually(t, "it is asked for the lane", func() bool { return c.heartbeat() == kerr.RebalanceInProgress.Code })
	eventually(t, "the other member has it", func() bool { return len(first) > 0 })
	if offset := <-first; offset != 1 {
		t.Errorf("the next owner began at offset %d", offset)
	}
	wantCode(t, c.commit(2), kerr.RebalanceInProgress)
}

// With a block for each, a consumer with many lanes would stall them however fast it was.
func TestLanesOfOneCommitDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	const lanes = 16
	r := newRig(t, tallytest.Config{Lanes: lanes})
	for lane := range lanes {
		r.fill(lane, tallylog.Event{})
	}
	c := r.join("c", group)
	eventually(t, "it has every lane", func() bool {
		c.rejoin()
		return len(c.lanes) == lanes
	})
	commit := kmsg.OffsetCommitRequestTopic{Topic: topic}
	for lane := range int32(lanes) {
		fetch := &kmsg.FetchRequest{Version: 12, MaxBytes: 1, MaxWaitMillis: int32(fetchWait.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
			{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: lane, PartitionMaxBytes: 1}}},
		}}
		eventually(t, "it is served", func() bool {
			return len(ask[*kmsg.FetchResponse](c.wire, fetch).Topics[0].Partitions[0].RecordBatches) > 0
		})
		commit.Partitions = append(commit.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: lane, Offset: 1})
	}
	ask[*kmsg.OffsetCommitResponse](c.wire, &kmsg.OffsetCommitRequest{Version: 9, Group: group, MemberID: c.id, Topics: []kmsg.OffsetCommitRequestTopic{commit}})
	commits, blocks := 0, map[uint64]bool{}
	for entry, err := range r.cluster.Client(0).Ledger(t.Context(), tallylog.HistoryFilter{Group: group}) {
		blocks[must(entry, err)(t).Height] = true
		commits++
	}
	if commits != lanes || len(blocks) == lanes {
		t.Errorf("the commit of %d lanes has %d entries in the ledger, in %d blocks", lanes, commits, len(blocks))
	}
}
