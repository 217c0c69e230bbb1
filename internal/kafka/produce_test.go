package kafka_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func (r *rig) wantStored(want ...string) {
	r.Helper()
	var got []string
	for _, e := range r.stored() {
		got = append(got, string(e.Value))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		r.Errorf("%d events are stored, want %d: %.80q", len(got), len(want), strings.Join(got, " "))
	}
}

func (r *rig) wantKeysInTheirLanes(lanes int) {
	r.Helper()
	for _, e := range r.stored() {
		if e.Key != nil && e.Lane != tallylog.LaneOfKey(e.Key, lanes) {
			r.Errorf("%s is stored in lane %d", e.Key, e.Lane)
		}
	}
}

func wantOffset(t testing.TB, got kmsg.ProduceResponseTopicPartition, want int64) {
	t.Helper()
	if wantCode(t, got.ErrorCode, nil); got.BaseOffset != want {
		t.Errorf("the offset is %d, want %d", got.BaseOffset, want)
	}
}

func TestRecordsSurviveEveryCompression(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	var want []*kgo.Record
	for _, codec := range []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
		batch := []*kgo.Record{
			{Key: []byte("alice"), Value: bytes.Repeat([]byte("pay "), 50_000), Timestamp: time.UnixMilli(1_700_000_000_123)},
			{Key: []byte{}, Timestamp: time.UnixMilli(5), Headers: []kgo.RecordHeader{{Key: "a", Value: []byte("1")}, {Key: "a"}}},
			{Value: []byte{}, Timestamp: time.UnixMilli(9)},
		}
		must(0, r.franz(kgo.ProducerBatchCompression(codec)).ProduceSync(t.Context(), batch...).FirstErr())(t)
		want = append(want, batch...)
	}
	show := func(r *kgo.Record) string {
		return fmt.Sprintf("%d %#v %#v %v %#v", r.Offset, r.Key, r.Value, r.Timestamp.UnixMilli(), r.Headers)
	}
	reader := r.franz(kgo.ConsumeTopics(topic))
	for _, sent := range want {
		sent.Headers = append(sent.Headers, kgo.RecordHeader{Key: "tallylog-member", Value: []byte("bank-0")})
		if got := reader.PollRecords(t.Context(), 1).Records()[0]; show(got) != show(sent) {
			t.Errorf("got %.200s, want %.200s", show(got), show(sent))
		}
	}
}

func TestRetryIsStoredOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 128})
	w := r.dial("p")
	wantOffset(t, w.produce(7, 0, 0, "a", "b"), 0)
	wantOffset(t, w.produce(7, 0, 2, "c"), 2)
	wantOffset(t, w.produce(7, 127, 0, "d"), 0)
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a", "b"), 0)
	wantOffset(t, w.produce(8, 0, 0, "e"), 3)
	wantCode(t, w.produce(7, 0, 4, "gap").ErrorCode, kerr.OutOfOrderSequenceNumber)
	wantCode(t, w.produce(9, 0, 1, "stranger").ErrorCode, kerr.UnknownProducerID)

	r.crash()
	w = r.dial("p")
	wantOffset(t, w.produce(7, 0, 2, "c"), 2)
	wantOffset(t, w.produce(7, 127, 0, "d"), 0)
	wantOffset(t, w.produce(7, 0, 3, "f"), 4)

	r.stop()
	r.start()
	w = r.dial("p")
	wantOffset(t, w.produce(8, 0, 0, "e"), 3)
	wantCode(t, w.produce(7, 0, 5, "gap").ErrorCode, kerr.OutOfOrderSequenceNumber)
	r.wantStored("a", "b", "c", "d", "e", "f")
}

func TestBatchesOnTheirWayAtACrashAreStoredOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	var want []string
	for producer := range int64(8) {
		var requests []*kmsg.ProduceRequest
		for sequence := range int32(5) {
			want = append(want, fmt.Sprint(producer, "/", sequence))
			requests = append(requests, produceRequest(producer, 0, sequence, want[len(want)-1]))
		}
		w := r.dial("p")
		for _, request := range requests {
			w.send(request)
		}
		time.Sleep(time.Duration(producer*producer) * time.Millisecond) // to strike at different stages
		r.crash()
		w = r.dial("p")
		for i, request := range requests {
			wantOffset(t, ask[*kmsg.ProduceResponse](w, request).Topics[0].Partitions[0], 5*producer+int64(i))
		}
	}
	r.wantStored(want...)
}

func TestRetryDuringAnOutageWaitsForTheFirstTry(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("p")
	wantOffset(t, w.produce(7, 0, 0, "a"), 0)
	must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
	hasty := produceRequest(7, 0, 1, "b")
	hasty.TimeoutMillis = 1
	for range 2 {
		wantCode(t, ask[*kmsg.ProduceResponse](w, hasty).Topics[0].Partitions[0].ErrorCode, kerr.RequestTimedOut)
	}
	r.cluster.StartBroker(2)
	r.cluster.StartBroker(3)
	wantOffset(t, w.produce(7, 0, 1, "b"), 1)
	r.wantStored("a", "b")
}

func TestHalfStoredBatchIsFinishedByItsRetry(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	values := make([]string, 10_000)
	for i := range values {
		values[i] = strconv.Itoa(i)
	}
	wantOffset(t, r.dial("p").produce(7, 0, 0, values[:5000]...), 0)
	r.crash()
	wantOffset(t, r.dial("p").produce(7, 0, 0, values...), 0)
	r.wantStored(values...)
}

func TestKeyInAnotherLaneIsRefusedUnlessAllowed(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	wrong := int32(tallylog.LaneOfKey([]byte("alice"), 8)+1) % 8
	answer := r.dial("p").produce(-1, wrong, -1, "no key", "alice:a")
	if wantCode(t, answer.ErrorCode, kerr.InvalidRecord); !strings.Contains(*answer.ErrorMessage, "partitioner=murmur2_random") {
		t.Errorf("the message is %q", *answer.ErrorMessage)
	}
	r.wantStored()

	r.stop()
	r.config.AnyLane = true
	r.start()
	wantOffset(t, r.dial("p").produce(-1, wrong, -1, "alice:a"), 0)
	r.wantStored("a")
}

func withForbiddenTopic() tallytest.Config {
	all := []string{"*"}
	return tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: topic, Lanes: 1, Writers: all, Readers: all},
		{Name: "theirs", Lanes: 1, Writers: []string{"bank-1"}, Readers: all},
	}}
}

func TestRefusalWithoutAcknowledgementCostsNoOtherRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t, withForbiddenTopic())
	w := r.dial("p")
	for _, name := range []string{"theirs", "none", topic} {
		request := produceRequest(-1, 0, -1, "a", strings.Repeat("x", tallylog.MaxEventSize+1), "b")
		request.Acks, request.Topics[0].Topic = 0, name
		w.send(request)
	}
	wantOffset(t, w.produce(-1, 0, -1, "c"), 2)
	r.wantStored("a", "b", "c")
}

func TestRefusedBatchLeavesTheProducerWorking(t *testing.T) {
	t.Parallel()
	r := newRig(t, withForbiddenTopic())
	w := r.dial("p")
	for name, want := range map[string]error{"theirs": kerr.TopicAuthorizationFailed, "none": kerr.UnknownTopicOrPartition} {
		request := produceRequest(-1, 0, -1, "x")
		request.Topics[0].Topic = name
		wantCode(t, ask[*kmsg.ProduceResponse](w, request).Topics[0].Partitions[0].ErrorCode, want)
	}
	wantCode(t, w.produce(-1, 1, -1, "x").ErrorCode, kerr.UnknownTopicOrPartition)
	wantCode(t, w.produce(-1, 0, -1, "x", strings.Repeat("x", tallylog.MaxEventSize+1)).ErrorCode, kerr.MessageTooLarge)
	largest := strings.Repeat("y", tallylog.MaxEventSize)
	wantOffset(t, w.produce(-1, 0, -1, largest, largest, largest), 0)
	r.wantStored(largest, largest, largest)
}

func TestBatchWithoutAcknowledgementOutlivesItsConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w, request := r.dial("p"), produceRequest(-1, 0, -1, "a")
	request.Acks = 0
	w.greet()
	w.send(request)
	must(0, w.Close())(t)
	eventually(t, "it is stored", func() bool { return len(r.stored()) == 1 })
}

func TestBatchesWithoutAcknowledgementWaitOutAnOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("p")
	w.greet()
	must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
	for _, value := range []string{"a", "b"} {
		request := produceRequest(-1, 0, -1, value)
		request.Acks, request.TimeoutMillis = 0, 1
		w.send(request)
	}
	time.Sleep(1500 * time.Millisecond) // longer than a client that wants an answer would be kept waiting
	r.cluster.StartBroker(2)
	r.cluster.StartBroker(3)
	eventually(t, "both are stored", func() bool { return len(r.stored()) == 2 })
}
