package kafka_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/lab/madeup"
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

func TestKeyInAnotherLaneIsRefusedUnlessAllowed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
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
	})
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
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w, request := r.dial("p"), produceRequest(-1, 0, -1, "a")
		request.Acks = 0
		w.greet()
		w.send(request)
		must(0, w.Close())(t)
		eventually(t, "it is stored", func() bool { return len(r.stored()) == 1 })
	})
}

func TestBatchesWithoutAcknowledgementWaitOutAnOutage(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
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
	})
}

func (w *wire) append(request *kmsg.ProduceRequest) kmsg.ProduceResponseTopicPartition {
	return ask[*kmsg.ProduceResponse](w, request).Topics[0].Partitions[0]
}

// duringOutage stops the cluster for as long as f runs.
func (r *rig) duringOutage(f func()) {
	must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(r)
	f()
	r.cluster.StartBroker(2)
	r.cluster.StartBroker(3)
}

// dialWith names the client's library, as most do first.
func (r *rig) dialWith(software, version string) *wire {
	w := r.dial("p")
	ask[*kmsg.ApiVersionsResponse](w, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: version})
	return w
}

// keepBusy has another member append empty events in every block.
func (r *rig) keepBusy() (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	rival := must(r.client.OpenProducer(ctx, ""))(r)
	var sending sync.WaitGroup
	sending.Go(func() {
		for ctx.Err() == nil {
			pending, _ := rival.Send(ctx, nil, tallylog.Event{Topic: topic}) // Wait has the error too
			_, _ = pending.Wait(ctx)
		}
	})
	return func() {
		cancel()
		sending.Wait()
	}
}

func TestLongBatchInABusyLaneGetsTrueOffsets(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	stop := r.keepBusy()
	w, answers := r.dial("p"), map[string]int64{}
	sizes := []int{10_000, 10_000}
	if !testing.Short() { // the race detector makes the longest batch too slow for a busy machine
		sizes = append(sizes, batch.MaxEvents)
	}
	for n, size := range sizes {
		values := make([]string, size)
		for i := range values {
			values[i] = fmt.Sprint(n, "/", i)
		}
		answer := w.produce(int64(n-1), 0, 0, values...)
		wantCode(t, answer.ErrorCode, nil)
		answers[values[0]], answers[values[size-1]] = answer.BaseOffset, answer.BaseOffset+int64(size-1)
	}
	stop()
	stored := r.stored()
	for value, offset := range answers {
		if got := string(stored[offset].Value); got != value {
			t.Errorf("%s was acknowledged at %d, which holds %q", value, offset, got)
		}
	}
}

func TestBatchTooLargeForOneSendIsRefusedWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w, largest := r.dial("p"), strings.Repeat("y", tallylog.MaxEventSize)
	for _, producer := range []int64{-1, 7} {
		for _, values := range [][]string{make([]string, batch.MaxEvents+1), slices.Repeat([]string{largest}, 4)} {
			wantCode(t, w.produce(producer, 0, 0, values...).ErrorCode, kerr.MessageTooLarge)
		}
	}
	wantOffset(t, w.produce(7, 0, 0, "a"), 0)
	r.wantStored("a")

	// With no answer there is no refusal, and no need for offsets side by side.
	request := produceRequest(-1, 0, -1, slices.Repeat([]string{largest}, 5)...)
	request.Acks = 0
	w.send(request)
	wantOffset(t, w.produce(-1, 0, -1, "b"), 6)
}

// A producer that is not idempotent sends again on a new connection whenever it has waited too long.
func TestBatchIsNotSentOnOnceItsClientHasHungUp(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.duringOutage(func() {
			w := r.dial("p")
			w.greet()
			w.send(produceRequest(-1, 0, -1, "pay 10"))
			w.send(produceRequest(-1, 0, -1, "pay 20"))
			must(0, w.Conn.(inMemory).CloseWrite())(t)
			_, _ = w.frame() // a refusal, or the gateway's own hanging up
		})
		wantOffset(t, r.dial("p").produce(-1, 0, -1, "pay 10", "pay 20"), 0)
		r.wantStored("pay 10", "pay 20")
	})
}

// Producers that are not idempotent share a session, which ends when the cluster refuses a batch.
func TestLosingTheRightToOneTopicCostsNoRecordOfAnother(t *testing.T) {
	t.Parallel()
	everyone := []string{"*"}
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: topic, Lanes: 1, Writers: everyone, Readers: everyone}, {Name: "other", Lanes: 1, Writers: everyone, Readers: everyone},
	}}, quietly)
	innocent, other := r.dial("innocent"), r.dial("other")
	innocent.greet()
	other.greet()
	admin := madeup.Dial(t, r.cluster.AdminProfile())
	changed := make(chan error, 1)
	time.AfterFunc(300*time.Millisecond, func() {
		_, err := admin.Admin().Propose(t.Context(), "", tallylog.UpdateTopic("other", func(c *tallylog.TopicConfig) { c.Writers = []string{"bank-1"} }))
		time.Sleep(300 * time.Millisecond)
		changed <- err
	})

	sent := 0
	for ; len(changed) == 0; sent++ {
		permitted, doomed := produceRequest(-1, 0, 0, strconv.Itoa(sent)), produceRequest(-1, 0, 0, "x")
		permitted.Acks, doomed.Acks, doomed.Topics[0].Topic = 0, 0, "other"
		innocent.send(permitted)
		other.send(doomed)
		time.Sleep(2 * time.Millisecond)
	}
	must(0, <-changed)(t)
	wantCode(t, innocent.produce(-1, 0, 0, "last").ErrorCode, nil)
	if stored := len(r.stored()) - 1; stored != sent {
		t.Errorf("%d of %d records for a topic that was always permitted are lost, though the gateway ran throughout", sent-stored, sent)
	}
}

func TestARecordThatEncryptionMakesTooLargeCostsABatchWithoutAcknowledgementNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-0", "bank-1"}}}})
	w, large := r.dial("p"), strings.Repeat("x", tallylog.MaxEventSize-100)
	w.greet()
	for _, values := range [][]string{{"a", large, "b", large}, {large}, {large, "c"}} {
		request := produceRequest(-1, 0, -1, values...)
		request.Acks = 0
		w.send(request)
	}
	wantOffset(t, w.produce(-1, 0, -1, "d"), 3)
	r.wantStored("a", "b", "c", "d")
}

func TestAPrivateTopicLooksLikeAnyOther(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-0", "bank-1"}}}})
	w := r.dial("c")
	wantOffset(t, w.produce(7, 0, 0, "a", "b"), 0)
	r.crash()
	w = r.dial("c")
	wantOffset(t, w.produce(7, 0, 0, "a", "b"), 0)
	records, code := w.fetch(0, 1<<20, patience)
	if wantCode(t, code, nil); len(records) != 2 || string(records[1].Value) != "b" {
		t.Errorf("fetched %v", records)
	}
	wantCode(t, w.produce(-1, 0, 0, strings.Repeat("x", tallylog.MaxEventSize-100)).ErrorCode, kerr.MessageTooLarge)
}

func TestBatchWithManyHeadersIsStoredIfItsBytesFit(t *testing.T) {
	t.Parallel()
	const count = 10_000
	record := kmsg.Record{Headers: slices.Repeat([]kmsg.Header{{Key: "h"}}, 25)}
	record.Length = int32(len(record.AppendTo(nil)) - 1)
	request := edited(produceRequest(7, 0, 0), func(b *kmsg.RecordBatch) {
		b.Records, b.NumRecords = slices.Repeat(record.AppendTo(nil), count), count
		b.Length += int32(len(b.Records))
	})
	wantOffset(t, newRig(t, tallytest.Config{Lanes: 1}).dial("p").append(request), 0)
}

func TestRefusalWithoutAcknowledgementIsCounted(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		w, request := r.dial("p"), produceRequest(-1, 9, -1, "astray")
		request.Acks = 0
		w.send(request)
		if w.greet(); r.metric("errors_total UNKNOWN_TOPIC_OR_PARTITION") != 1 {
			t.Error("no metric shows it")
		}
	})
}

func TestBatchWithoutAcknowledgementIsStoredAfterItsSessionHasIdled(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		for _, value := range []string{"a", "b"} {
			request := produceRequest(-1, 0, -1, value)
			request.Acks = 0
			r.dial("p").send(request)
			if value == "a" {
				time.Sleep(11 * time.Minute)
			}
		}
		time.Sleep(5 * time.Second)
		r.wantStored("a", "b")
	})
}

// The figures are those of docs/kafka.md.
func TestBatchesAreStoredUpToTheManualsLimits(t *testing.T) {
	t.Parallel()
	const most, perRecord, perHeader = 4_190_000, 28, 8
	w := newRig(t, tallytest.Config{Lanes: 1}, quietly).dial("p")
	send := func(id int64, count int, record kmsg.Record) int16 {
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		return w.append(edited(produceRequest(id, 0, 0), func(b *kmsg.RecordBatch) {
			b.Records, b.NumRecords = slices.Repeat(record.AppendTo(nil), count), int32(count)
			b.Length += int32(len(b.Records))
		})).ErrorCode
	}
	wantCode(t, send(7, batch.MaxEvents, kmsg.Record{Value: make([]byte, most/batch.MaxEvents-perRecord)}), nil)
	wantCode(t, send(8, batch.MaxEvents, kmsg.Record{Value: make([]byte, most/batch.MaxEvents-perRecord+1)}), kerr.MessageTooLarge)
	wantCode(t, send(-1, 4, kmsg.Record{Value: make([]byte, most/4-perRecord)}), nil)
	wantCode(t, send(9, 1000, kmsg.Record{Value: []byte("ab"), Headers: make([]kmsg.Header, (most/1000-perRecord-2)/perHeader)}), nil)
}
