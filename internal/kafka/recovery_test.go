package kafka_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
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

// verdict fetches until it gets the event at an offset, or an error that no client retries.
func (w *wire) verdict(offset int64) (code int16) {
	eventually(w, "there is an event or an error", func() bool {
		records, got := w.fetch(offset, 1, fetchWait)
		code = got
		return len(records) > 0 || code != 0 && !kerr.IsRetriable(kerr.ErrorForCode(code))
	})
	return code
}

// insist sends a batch until it gets an answer that no client retries.
func (w *wire) insist(q *kmsg.ProduceRequest) (answer kmsg.ProduceResponseTopicPartition) {
	eventually(w, "there is an answer that no client retries", func() bool {
		answer = ask[*kmsg.ProduceResponse](w, q).Topics[0].Partitions[0]
		return !kerr.IsRetriable(kerr.ErrorForCode(answer.ErrorCode))
	})
	return answer
}

func (w *wire) settle(value string) kmsg.ProduceResponseTopicPartition {
	return w.insist(produceRequest(-1, 0, -1, value))
}

func (r *rig) backUp() *recoverytest.Backup { return recoverytest.BackUp(r.TB, r.cluster) }

// wantAllRefused tries every request that tells of an offset or an event.
func (r *rig) wantAllRefused() {
	r.Helper()
	w := r.dial("c")
	wantCode(r, w.verdict(0), kerr.TopicAuthorizationFailed)
	wantCode(r, w.settle("refused").ErrorCode, kerr.UnknownServerError)
	wantCode(r, w.insist(produceRequest(7, 0, 0, "refused")).ErrorCode, kerr.UnknownServerError)
	ends := ask[*kmsg.ListOffsetsResponse](w, &kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: -1}}},
	}})
	wantCode(r, ends.Topics[0].Partitions[0].ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(r, ask[*kmsg.JoinGroupResponse](w, joinRequest(group, "", topic, nil)).ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(r, ask[*kmsg.OffsetFetchResponse](w, &kmsg.OffsetFetchRequest{Version: 7, Group: group}).ErrorCode, kerr.TopicAuthorizationFailed)
}

// acceptRecovery starts the gateway again, with the value that it tells its operator to give.
func (r *rig) acceptRecovery() {
	const flag = "start the gateway with --after-recovery "
	eventually(r, "the gateway names a recovery", func() bool { return strings.Contains(r.gateway.Problem(), flag) })
	_, r.config.AfterRecovery, _ = strings.Cut(r.gateway.Problem(), flag)
	r.stop()
	r.start()
}

func TestRunningClientsAreRefusedAfterARecoveryUntilTheOperatorAcceptsIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		log := new(logged)
		r := newRig(t, tallytest.Config{Lanes: 1}, log.instead)
		member := func() *kgo.Client {
			return r.franz(kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), kgo.HeartbeatInterval(100*time.Millisecond), kgo.DisableAutoCommit())
		}
		backup, producer := r.backUp(), r.dial("p")
		wantOffset(t, producer.insist(produceRequest(7, 0, 0, "old-0")), 0)
		wantOffset(t, producer.insist(produceRequest(7, 0, 1, "old-1")), 1)
		consumer, reader := member(), r.franz(kgo.ClientID("reader"), kgo.ConsumeTopics(topic))
		if pollFor(t, consumer, "old-1") || pollFor(t, reader, "old-1") {
			t.Fatal("a client was refused before any recovery")
		}

		backup.Recover()
		backup.Send(topic, "new-0", "new-1", "new-2")
		if !pollFor(t, consumer, "new-2") || !pollFor(t, reader, "new-2") {
			t.Error("a client goes on at offsets that it has had, with no error")
		}
		wantCode(t, producer.insist(produceRequest(7, 0, 1, "old-1")).ErrorCode, kerr.UnknownServerError)
		r.wantAllRefused()
		r.wantStored("new-0", "new-1", "new-2")

		consumer.Close()
		reader.Close()
		r.acceptRecovery()
		if !log.has("--after-recovery " + r.config.AfterRecovery) {
			t.Error("the log does not give the value")
		}
		if pollFor(t, member(), "new-0") {
			t.Error("a consumer is still refused")
		}
		wantOffset(t, r.dial("p").insist(produceRequest(8, 0, 0, "new-3")), 3)
	})
}

func TestGatewayServesOnlyAfterTheVeryRecoveryThatItWasGiven(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.config.AfterRecovery = "1" })
		r.wantAllRefused()
		r.config.AfterRecovery = ""
		r.fill(0, tallylog.Event{}, tallylog.Event{})

		// It is down for the first, which loses nothing. No stop lifts the refusal.
		r.stop()
		r.backUp().Recover()
		r.start()
		r.wantAllRefused()
		if problem := r.gateway.Problem(); strings.Contains(problem, tallylog.ErrHistoryLost.Error()) {
			t.Errorf("nothing was lost, and it says: %s", problem)
		}
		r.stop()
		r.start()
		r.wantAllRefused()
		r.acceptRecovery()
		wantCode(t, r.dial("c").verdict(1), nil)

		r.backUp().Recover()
		r.wantAllRefused()
		r.crash()
		r.wantAllRefused()
		r.acceptRecovery()
		wantOffset(t, r.dial("p").settle("new"), 2)
	})
}

func TestIdleGatewayAcknowledgesNoRetryFromAHistoryThatWasGivenUp(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		backup, w := r.backUp(), r.dial("p")
		wantOffset(t, w.insist(produceRequest(7, 0, 0, "lost")), 0)
		backup.Recover()
		wantCode(t, w.insist(produceRequest(7, 0, 0, "lost")).ErrorCode, kerr.UnknownServerError)
	})
}

func TestTheGatewayKeepsNoTopicThatARecoveryGaveUp(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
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
	})
}

func TestNoAnswerThatWaitsThroughARecoveryHasAnEventOrAnOffset(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2}, quietly)
		r.fill(0, tallylog.Event{})
		w := r.dial("c")
		wantCode(t, w.verdict(0), nil)
		backup := r.backUp()
		w.send(&kmsg.FetchRequest{Version: 12, MaxBytes: 1, MaxWaitMillis: int32(patience.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
			{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 1, PartitionMaxBytes: 1}}},
		}})
		w.send(produceRequest(-1, 1, -1, "lost")) // its answer waits behind the fetch's
		eventually(t, "the record is stored", func() bool { return len(r.stored()) == 2 })
		backup.Recover()
		backup.Send(topic, "new-1")
		fetched, produced := &kmsg.FetchResponse{Version: 12}, &kmsg.ProduceResponse{Version: 9}
		w.receive(fetched)
		w.receive(produced)
		if lane := fetched.Topics[0].Partitions[0]; len(lane.RecordBatches) > 0 {
			t.Error("a fetch from before the recovery got an event from after it")
		}
		if lane := produced.Topics[0].Partitions[0]; lane.ErrorCode == 0 {
			t.Errorf("a record that was given up is acknowledged at offset %d", lane.BaseOffset)
		}
	})
}

func TestARecoveryThatLostNothingStopsNoKafkaClient(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.backUp().Recover()
		wantOffset(t, r.dial("p").settle("a"), 0)
	})
}
