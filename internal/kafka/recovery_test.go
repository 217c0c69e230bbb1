package kafka_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// pollFor returns once a consumer has had a value, or has been refused its topic.
func pollFor(t *testing.T, consumer *kgo.Client, value string) (refused bool) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for ctx.Err() == nil {
		fetches := consumer.PollFetches(ctx)
		for _, record := range fetches.Records() {
			if string(record.Value) == value {
				return false
			}
		}
		for _, failed := range fetches.Errors() {
			if errors.Is(failed.Err, kerr.TopicAuthorizationFailed) {
				return true
			}
		}
	}
	t.Fatalf("a consumer got neither %s nor a refusal", value)
	return false
}

func TestConsumersAreRefusedATopicOnlyIfARecoveryGaveUpWhatTheyHadOfIt(t *testing.T) {
	t.Parallel()
	all := []string{"*"}
	r := newRig(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}, {Name: "calm", Lanes: 1, Writers: all, Readers: all}},
		Groups: []tallylog.GroupConfig{{Name: group, Topic: topic, Members: all}, {Name: "calm", Topic: "calm", Members: all}},
	})
	member := func(group, topic string) *kgo.Client {
		return r.franz(kgo.ClientID(group), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), kgo.HeartbeatInterval(100*time.Millisecond))
	}
	must(0, r.franz().ProduceSync(t.Context(), &kgo.Record{Topic: "calm", Value: []byte("kept")}).FirstErr())(t)
	backup := r.backUp()
	backup.Send(topic, "old-0", "old-1")
	bereft, calm := member(group, topic), member("calm", "calm")
	if pollFor(t, bereft, "old-1") || pollFor(t, calm, "kept") {
		t.Fatal("a consumer was refused before any recovery")
	}

	backup.Recover()
	backup.Send(topic, "new-0", "new-1", "new-2")
	backup.Send("calm", "later")
	if !pollFor(t, bereft, "new-2") {
		t.Error("a group's consumer goes on at offsets that it has had, with no error")
	}
	// A paused reader comes back on a new connection, and clients try again after any error.
	w := r.dial("paused")
	for range 2 {
		_, code := w.fetch(2, 1<<20, 100*time.Millisecond)
		wantCode(t, code, kerr.TopicAuthorizationFailed)
	}
	if pollFor(t, calm, "later") {
		t.Error("a consumer that lost nothing is refused")
	}

	bereft.Close()
	calm.Close()
	r.stop()
	r.start()
	if pollFor(t, member(group, topic), "new-0") {
		t.Error("the topic is still refused after a restart")
	}
}

func TestAGatewayThatStartsAfterALossRefusesAReaderThatKeptRunning(t *testing.T) {
	t.Parallel()
	all := []string{"*"}
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}}})
	backup := r.backUp()
	backup.Send(topic, "old-0", "old-1")
	reader := r.franz(kgo.ConsumeTopics(topic))
	if pollFor(t, reader, "old-1") {
		t.Fatal("a reader was refused before any recovery")
	}

	r.stop()
	backup.Recover()
	backup.Send(topic, "new-0", "new-1", "new-2")
	r.start()
	if !pollFor(t, reader, "new-2") {
		t.Error("the reader goes on at offset 2 with no error, though it had other events below that")
	}
}

func TestTheGatewayKeepsNoTopicThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	backup := r.backUp()
	w := r.dial("test")
	lanesOf := func(name string) int {
		return len(ask[*kmsg.MetadataResponse](w, &kmsg.MetadataRequest{Version: 9, Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}}).Topics[0].Partitions)
	}
	for name, lanes := range map[string]uint32{"grown": 2, "shrunk": 4, "gone": 1} {
		backup.CreateTopic(name, lanes)
		eventually(t, "the gateway knows "+name, func() bool { return lanesOf(name) == int(lanes) })
	}

	backup.Recover()
	backup.CreateTopic("grown", 4)
	backup.CreateTopic("shrunk", 2)
	backup.CreateTopic("last", 1)
	eventually(t, "the gateway knows the new history", func() bool { return lanesOf("last") == 1 })
	for name, want := range map[string]int{"grown": 4, "shrunk": 2, "gone": 0} {
		if got := lanesOf(name); got != want {
			t.Fatalf("topic %s has %d partitions, want %d", name, got, want)
		}
	}
	ends := ask[*kmsg.ListOffsetsResponse](w, &kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: "shrunk", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: 3, Timestamp: -1}}},
	}})
	wantCode(t, ends.Topics[0].Partitions[0].ErrorCode, kerr.UnknownTopicOrPartition)
}

// The gateway's own reader of the lane has seen the blocks that were given up, though they had nothing for it.
func TestAFetchThatWaitsThroughARecoveryIsNotRefusedATopicThatLostNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, withForbiddenTopic(), quietly)
	r.fill(0, tallylog.Event{})
	w := r.dial("c")
	w.soon(0)
	eventually(t, "the gateway is idle", func() bool { return r.gateway.HasDated(topic) })
	backup := r.backUp()
	w.send(&kmsg.FetchRequest{Version: 12, MaxBytes: 1, MaxWaitMillis: int32(patience.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
		{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 1, PartitionMaxBytes: 1}}},
	}})
	for range 10 {
		backup.Send("theirs", "lost")
	}
	backup.Recover()
	backup.Send(topic, "later")
	answer := &kmsg.FetchResponse{Version: 12}
	w.receive(answer)
	if code := answer.Topics[0].Partitions[0].ErrorCode; !kerr.IsRetriable(kerr.ErrorForCode(code)) {
		wantCode(t, code, nil)
	}
	wantCode(t, w.verdict(1), nil)
}
