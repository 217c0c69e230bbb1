package kafka_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestToolsListTopicsGroupsAndLag(t *testing.T) {
	t.Parallel()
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
}

func TestOffsetsAreFoundByTime(t *testing.T) {
	t.Parallel()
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
}

func (w *wire) listOffset(lane int32, millis int64) kmsg.ListOffsetsResponseTopicPartition {
	answer := ask[*kmsg.ListOffsetsResponse](w, &kmsg.ListOffsetsRequest{Version: 6, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: lane, Timestamp: millis}}},
	}}).Topics[0].Partitions[0]
	wantCode(w, answer.ErrorCode, nil)
	return answer
}

func TestOffsetForATimeComesWithItsRecordsTimeOrIsNull(t *testing.T) {
	t.Parallel()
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
}

func TestOffsetForATimeIsNeverOfARecordStampedEarlier(t *testing.T) {
	t.Parallel()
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
}

func TestEndCoversWhatWasJustAppended(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 16})
	w, p := r.dial("c"), r.dial("p")
	for lane := range int32(16) {
		wantOffset(t, p.produce(-1, lane, -1, "a"), 0)
		if got := w.listOffset(lane, -1).Offset; got != 1 {
			t.Errorf("lane %d ends at %d", lane, got)
		}
	}
}

func TestFetchOutsideTheLaneNeverAsksForAReset(t *testing.T) {
	t.Parallel()
	all := []string{"*"}
	r := newRig(t, tallytest.Config{
		Topics:   []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}},
		Settings: tallylog.Settings{RetentionAge: tallylog.Duration{Duration: time.Second}, CheckpointBytes: 1 << 20},
	})
	w := r.dial("c")
	if records, code := w.fetch(2, 1, 50*time.Millisecond); len(records) > 0 || code != 0 {
		t.Errorf("past the end: %d events and error %d", len(records), code)
	}
	eventually(t, "retention has removed the first event", func() bool {
		r.fill(0, tallylog.Event{Value: make([]byte, 256<<10)})
		return must(r.client.DescribeTopic(t.Context(), topic))(t)[0].Start > 0
	})
	for _, offset := range []int64{0, -1} {
		_, code := r.dial("c").fetch(offset, 1, patience)
		wantCode(t, code, kerr.TopicAuthorizationFailed)
	}
}

func TestFetchNeedsTheRightToRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}}}})
	w := r.dial("c")
	wantOffset(t, w.produce(7, 0, 0, "a"), 0)
	_, code := w.fetch(0, 1, patience)
	wantCode(t, code, kerr.TopicAuthorizationFailed)
}
