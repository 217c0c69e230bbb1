package kafka_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	protocol "github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

func TestToolsListTopicsGroupsAndLag(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{})
		r.fill(0, make([]tallylog.Event, 5)...)
		r.fill(7, make([]tallylog.Event, 2)...)
		admin, ctx := kadm.NewClient(r.franz()), t.Context()
		if topics := must(admin.ListTopics(ctx))(t); len(topics) != 1 || len(topics[topic].Partitions) != 8 {
			t.Errorf("the topics are %v", topics)
		}
		if groups := must(admin.ListGroups(ctx))(t).Groups(); !slices.Equal(groups, []string{group}) {
			t.Errorf("the groups are %v", groups)
		}
		if configs := must(admin.DescribeTopicConfigs(ctx, topic))(t); len(configs[0].Configs) == 0 {
			t.Errorf("the settings are %v", configs)
		}
		if lag := must(admin.Lag(ctx, group))(t)[group]; lag.State != "Empty" || lag.Lag.Total() != 7 {
			t.Errorf("with no consumer: %+v", lag)
		}
		c := r.join("c", group)
		c.one(0)
		wantCode(t, c.commit(1), nil)
		if lag := must(admin.Lag(ctx, group))(t)[group]; lag.Lag.Total() != 6 || lag.Lag[topic][0].Member.ClientID != "c" {
			t.Errorf("with a consumer: %+v", lag)
		}
	})
}

func TestConsolesGetAnAnswerAboutTheBroker(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{})
		admin, ctx := kadm.NewClient(r.franz()), t.Context()
		if configs := must(admin.DescribeBrokerConfigs(ctx, 0))(t)[0].Configs; len(configs) != 4 || configs[1].Key != "delete.topic.enable" || *configs[1].Value != "false" {
			t.Errorf("the settings are %v", configs)
		}
		if dirs := must(admin.DescribeBrokerLogDirs(ctx, 0, nil))(t); len(dirs) != 1 || dirs.Error() != nil {
			t.Errorf("the folders are %v", dirs)
		}
		filter := kadm.NewACLs().AnyResource().ResourcePatternType(kadm.ACLPatternAny).Allow().AllowHosts().Operations()
		if acls := must(admin.DescribeACLs(ctx, filter))(t); !errors.Is(acls[0].Err, kerr.SecurityDisabled) {
			t.Errorf("the ACLs are %v", acls)
		}
		moves := must(admin.ListPartitionReassignments(ctx, kadm.TopicsSet{topic: {0: {}}}))(t)
		if quotas := must(admin.DescribeClientQuotas(ctx, false, nil))(t); len(moves)+len(quotas) > 0 {
			t.Errorf("it lists %v and %v", moves, quotas)
		}
		if ask[*kmsg.DescribeClientQuotasResponse](r.dial("c"), &kmsg.DescribeClientQuotasRequest{}).Entries == nil {
			t.Error("the list of quotas is null")
		}
	})
}

func TestAdminClientsAreToldTheProfilesRights(t *testing.T) {
	const read, write, describe, describeConfigs = 1 << 3, 1 << 4, 1 << 8, 1 << 10
	madeup.Test(t, func(t *testing.T) {
		producer := newRig(t, tallytest.Config{Lanes: 1}, func(r *rig) { r.roles = identity.Producer })
		for r, want := range map[*rig]int32{producer: write, producer.beside(func(r *rig) { r.roles = identity.Worker }): read} {
			w := r.dial("c")
			m := ask[*kmsg.MetadataResponse](w, &kmsg.MetadataRequest{Version: 8, IncludeClusterAuthorizedOperations: true, IncludeTopicAuthorizedOperations: true})
			g := ask[*kmsg.DescribeGroupsResponse](w, &kmsg.DescribeGroupsRequest{Version: 3, Groups: []string{group}, IncludeAuthorizedOperations: true})
			got := [...]int32{m.AuthorizedOperations, m.Topics[0].AuthorizedOperations, g.Groups[0].AuthorizedOperations}
			if all := int32(describe | describeConfigs); got != [...]int32{all, all | want, all | want&read} {
				t.Errorf("a %v is told %b", r.roles, got)
			}
		}
	})
}

func TestOffsetsAreFoundByTime(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 3)...)
		time.Sleep(2 * time.Millisecond)
		r.fill(0, slices.Repeat([]tallylog.Event{{Timestamp: time.Now().Add(time.Hour)}}, 2)...)
		admin, stored := kadm.NewClient(r.franz()), r.stored()
		second := stored[3].Appended.UnixMilli()
		first := slices.IndexFunc(stored, func(e tallylog.Record) bool { return min(e.Appended.UnixMilli(), e.Timestamp.UnixMilli()) >= second })
		for millis, want := range map[int64]int64{-2: 0, -1: 5, 0: 0, second: int64(first), 1 << 62: 5} {
			if got := must(admin.ListOffsetsAfterMilli(t.Context(), millis, topic))(t)[topic][0]; got.Offset != want || got.Err != nil {
				t.Errorf("at %d: got %+v, want offset %d", millis, got, want)
			}
		}
	})
}

func (w *wire) askOffset(lane int32, millis int64) kmsg.ListOffsetsResponseTopicPartition {
	return ask[*kmsg.ListOffsetsResponse](w, &kmsg.ListOffsetsRequest{Version: 6, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: lane, Timestamp: millis}}},
	}}).Topics[0].Partitions[0]
}

func (w *wire) listOffset(lane int32, millis int64) kmsg.ListOffsetsResponseTopicPartition {
	answer := w.askOffset(lane, millis)
	wantCode(w, answer.ErrorCode, nil)
	return answer
}

func TestOffsetForATimeComesWithItsRecordsTimeOrIsNull(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		r.fill(0, tallylog.Event{Timestamp: time.UnixMilli(1234)})
		w := r.dial("c")
		if got := w.listOffset(0, 5); got.Offset != 0 || got.Timestamp != 1234 {
			t.Errorf("before the record: %+v", got)
		}
		for lane, millis := range []int64{time.Now().Add(time.Hour).UnixMilli(), 5} {
			if got := w.listOffset(int32(lane), millis); got.Offset != -1 || got.Timestamp != -1 {
				t.Errorf("past the end of lane %d: %+v", lane, got)
			}
		}
	})
}

func TestOffsetForATimeIsNeverOfARecordStampedEarlier(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		events := make([]tallylog.Event, 40)
		for i := range events {
			events[i].Timestamp = time.UnixMilli(1000 * int64(i+1))
		}
		r.fill(0, events...)
		w := r.dial("c")
		for millis, want := range map[int64][2]int64{1000: {0, 1000}, 2500: {2, 3000}, 40_000: {39, 40_000}, 40_001: {-1, -1}} {
			if got := w.listOffset(0, millis); got.Offset != want[0] || got.Timestamp != want[1] {
				t.Errorf("at %d: got offset %d of time %d, want %d", millis, got.Offset, got.Timestamp, want)
			}
		}
	})
}

func TestEndCoversWhatWasJustAppended(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 16})
		w, p := r.dial("c"), r.dial("p")
		for lane := range int32(16) {
			wantOffset(t, p.produce(-1, lane, -1, "a"), 0)
			if got := w.listOffset(lane, -1).Offset; got != 1 {
				t.Errorf("lane %d ends at %d", lane, got)
			}
		}
	})
}

func TestLookUpsByTimeStayExactAsTheyShareWhatTheyHaveRead(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		future := time.Now().Add(time.Hour).UnixMilli()
		events := make([]tallylog.Event, 10_000)
		for i := range events {
			events[i].Timestamp = time.UnixMilli(future + int64(i))
		}
		events[5000].Timestamp = time.UnixMilli(future + 9000)
		r.fill(0, events...)
		w := r.dial("c")
		for _, after := range []int64{10, 4096, 9500, 20_000, 6000, 9001, 4095, 9999, 0} {
			want := slices.IndexFunc(events, func(e tallylog.Event) bool { return e.Timestamp.UnixMilli() >= future+after })
			if got := w.listOffset(0, future+after).Offset; got != int64(want) {
				t.Errorf("%d ms on: got offset %d, want %d", after, got, want)
			}
		}
	})
}

// ListOffsets asks for the first record whose timestamp is at or after a time.
func TestLookUpByTimeFindsARecordOfAProducerWhoseClockIsAhead(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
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
	})
}

// sarama asks so as it starts. While a broker is down or behind, the others' answers do.
func TestQuestionsAboutEndsTakeNoBlockAndCoverWhatWasJustAcknowledged(t *testing.T) {
	for name, disturb := range map[string]func(*rig){
		"all are well":     func(*rig) {},
		"a broker is down": func(r *rig) { must(0, r.cluster.StopBroker(3))(r) },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			const lanes = 128
			r := newRig(t, tallytest.Config{Lanes: lanes})
			disturb(r)
			w, p := r.dial("c"), r.dial("p")
			for lane := range int32(16) {
				wantOffset(t, p.produce(-1, lane, -1, "a"), 0)
				if got := w.listOffset(lane, -1).Offset; got != 1 {
					t.Errorf("lane %d ends at %d", lane, got)
				}
			}
			before := r.nextBlock()
			for lane := range int32(lanes) {
				if start, end := w.listOffset(lane, -2).Offset, w.listOffset(lane, -1).Offset; start != 0 || (end == 1) != (lane < 16) {
					t.Errorf("lane %d has the range [%d, %d)", lane, start, end)
				}
			}
			if blocks := r.nextBlock() - before; blocks > lanes/8 {
				t.Errorf("%d questions took %d blocks", 2*lanes, blocks)
			}
		})
	}
}

// The two that are left cannot know what the others have decided.
func TestNoEndIsGivenWithoutAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.config.Timeout = 3 * time.Second })
		w := r.dial("c")
		r.fill(0, make([]tallylog.Event, 20)...)
		eventually(t, "it is answered", func() bool { return w.askOffset(0, -1).ErrorCode == 0 })
		r.duringOutage(func() { wantCode(t, w.askOffset(0, -1).ErrorCode, kerr.NotLeaderForPartition) })
	})
}

// nextBlock has one more decided, and returns its height.
func (r *rig) nextBlock() uint64 {
	request := &protocol.Request{Op: &protocol.Request_DescribeCluster{DescribeCluster: &protocol.DescribeCluster{}}}
	return must(blocking.Of(r.client).Submit(r.Context(), request))(r).GetHeight()
}

func TestEndOfANewlyAssignedLaneCoversWhatWasJustAcknowledged(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		c := r.join("c", group)
		for want := range int64(10) {
			if end := c.listOffset(0, -1).Offset; end != want {
				t.Errorf("the end is %d after %d records were acknowledged", end, want)
			}
			r.fill(0, tallylog.Event{})
		}
	})
}

// sarama asks for each lane's end and start in a request of its own, and a fetch holds its connection meanwhile.
func TestConsumersQuestionsAboutItsNewLanesWaitForNoBlockAndNoFetch(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 128
		r := newRig(t, tallytest.Config{Lanes: lanes})
		c := r.join("c", group)
		r.dial("other").listOffset(1, -1)
		r.fill(1, tallylog.Event{})
		c.lanes = nil
		c.rejoin()
		began := time.Now()
		r.nextBlock()
		block := time.Since(began)
		for lane := range int32(lanes) {
			if end := c.listOffset(lane, -1).Offset; (end == 1) != (lane == 1) {
				t.Errorf("lane %d ends at %d", lane, end)
			}
			c.listOffset(lane, -2)
		}
		c.fetch(0, 1, patience)
		if took := time.Since(began); took > lanes*block/4+50*time.Millisecond {
			t.Errorf("all took %v, and one block %v", took, block)
		}
	})
}

func TestEndsThatAConsumerAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged(t *testing.T) {
	for _, software := range []string{"kgo", "sarama", ""} {
		t.Run(software, func(t *testing.T) { askEndsOfNewLanes(t, software) })
	}
}

func askEndsOfNewLanes(t *testing.T, software string) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 8})
		c := &classic{wire: r.dialWith(software, "1"), group: group}
		c.awaitLanes()
		for _, lane := range c.lanes {
			r.fill(int(lane), tallylog.Event{})
			if end := c.listOffset(lane, -1).Offset; end != 1 {
				t.Errorf("lane %d ends at %d", lane, end)
			}
		}
	})
}

// lookUpPastLost asks for the time of a lost event, which is dated so far ahead, and is followed by one that is dated earlier.
func lookUpPastLost(t *testing.T, ahead time.Duration) {
	skipIfShort(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2, Settings: tallylog.Settings{CheckpointBytes: 1 << 20}}, quietly)
		now := time.Now()
		time.Sleep(time.Second)
		r.fill(0, tallylog.Event{Timestamp: now.Add(ahead), Value: []byte("a doomed event")})
		r.fill(0, tallylog.Event{Timestamp: now.Add(-time.Second)})
		r.fill(1, slices.Repeat([]tallylog.Event{{Value: make([]byte, 512<<10)}}, 4)...) // for a checkpoint
		time.Sleep(5 * time.Second)
		recoverytest.Lose(t, r.cluster, "a doomed event")
		w := r.dial("c")
		for range 2 {
			if got := w.askOffset(0, now.Add(ahead).UnixMilli()); got.ErrorCode == 0 && got.Offset != 0 || kerr.IsRetriable(kerr.ErrorForCode(got.ErrorCode)) {
				t.Errorf("it got offset %d and %v", got.Offset, kerr.ErrorForCode(got.ErrorCode))
			}
		}
		wantCode(t, w.askOffset(0, time.Now().Add(time.Hour).UnixMilli()).ErrorCode, kerr.TopicAuthorizationFailed)
		if got := w.listOffset(0, now.Add(-time.Second).UnixMilli()).Offset; got != 0 {
			t.Errorf("the time of the next event has offset %d", got)
		}
		if got := w.listOffset(1, time.Now().Add(time.Hour).UnixMilli()).Offset; got != -1 {
			t.Errorf("in the other lane, a later time has offset %d", got)
		}
	})
}

func TestALookUpByTimePassesNoLostEventThatWasAppendedAfterIt(t *testing.T) { lookUpPastLost(t, 0) }

func TestALookUpByTimePassesNoLostEventThatWasDatedAhead(t *testing.T) {
	lookUpPastLost(t, 10*time.Second)
}
