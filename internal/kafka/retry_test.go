package kafka_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestRetryLearnsItsOffsetAmongEqualRecords(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	var offsets []int64
	for sequence := range int32(8) { // more than the gateway remembers, under three sessions
		if sequence%3 == 2 {
			r.crash()
		}
		offsets = append(offsets, r.dial("p").produce(7, 0, 2*sequence, "same", "same").BaseOffset)
		wantCode(t, r.dial("q").produce(8, 0, sequence, "same").ErrorCode, nil)
		r.fill(0, make([]tallylog.Event, 40)...)
	}
	for range 2 {
		w := r.dial("p")
		for sequence, want := range offsets {
			wantOffset(t, w.produce(7, 0, 2*int32(sequence), "same", "same"), want)
		}
		r.crash()
	}
}

func TestOtherRecordsUnderAStoredSequenceAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	for range 2 {
		wantCode(t, r.dial("p").produce(7, 0, 0, "b").ErrorCode, kerr.OutOfOrderSequenceNumber)
		wantCode(t, r.dial("p").produce(7, 0, 0, "b", "c").ErrorCode, kerr.OutOfOrderSequenceNumber)
		r.crash()
	}
	r.wantStored("a")
}

func TestRetryWhoseOffsetCannotBeReadIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}}}})
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	r.crash()
	w := r.dial("p")
	wantCode(t, w.produce(7, 0, 0, "a").ErrorCode, kerr.UnknownServerError)
	// Some clients now give the sequence to their next batch. This makes them start afresh.
	wantCode(t, w.produce(7, 0, 0, "b").ErrorCode, kerr.OutOfOrderSequenceNumber)
	wantOffset(t, w.produce(7, 0, 1, "c"), 1)
	r.wantStored("a", "c")
}

func TestBatchWithOtherEventsBetweenItsPartsGetsNoOffset(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	r.fill(0, tallylog.Event{Value: []byte("between")})
	wantCode(t, r.dial("p").produce(7, 0, 0, "a", "b").ErrorCode, kerr.UnknownServerError)
	r.crash()
	wantCode(t, r.dial("p").produce(7, 0, 0, "a", "b").ErrorCode, kerr.UnknownServerError)
	r.wantStored("a", "between", "b")
}

func TestLongBatchInABusyLaneGetsTrueOffsetsOrNone(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	ctx, stop := context.WithCancel(t.Context())
	rival := must(r.client.OpenProducer(ctx, ""))(t)
	var sending sync.WaitGroup
	sending.Go(func() {
		for ctx.Err() == nil {
			pending, _ := rival.Send(ctx, nil, tallylog.Event{Topic: topic}) // Wait has the error too
			_, _ = pending.Wait(ctx)
		}
	})
	w, answers := r.dial("p"), map[string]int64{}
	for batch := range 4 {
		values := make([]string, 10_000)
		for i := range values {
			values[i] = fmt.Sprint(batch, "/", i)
		}
		if answer := w.produce(-1, 0, -1, values...); answer.ErrorCode != kerr.UnknownServerError.Code {
			answers[values[len(values)-1]] = answer.BaseOffset + int64(len(values)-1)
		}
	}
	stop()
	sending.Wait()
	stored := r.stored()
	for value, offset := range answers {
		if got := string(stored[offset].Value); got != value {
			t.Errorf("%s was acknowledged at %d, which holds %q", value, offset, got)
		}
	}
	t.Logf("%d of 4 batches were stored side by side", len(answers))
}

func TestRetryIsStoredOnceThroughAGatewayOfAnotherName(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	r.config.Name = "moved"
	r.crash()
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	wantOffset(t, r.dial("p").produce(7, 0, 1, "b"), 1)
	r.wantStored("a", "b")
}

func TestShortLivedProducersOutnumberTheNames(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const producers, lanes, stride = 240, 512, 57 // each takes nine of the 2,048 names
	r := newRig(t, tallytest.Config{Lanes: lanes})
	run := func(value string) *kmsg.ProduceRequest {
		w := r.dial("p")
		defer func() { _ = w.Close() }()
		id := ask[*kmsg.InitProducerIDResponse](w, &kmsg.InitProducerIDRequest{Version: 4}).ProducerID
		request := produceRequest(id, 0, 0, value)
		for parts, lane := &request.Topics[0].Partitions, int32(stride); lane < lanes; lane += stride {
			*parts = append(*parts, kmsg.ProduceRequestTopicPartition{Partition: lane, Records: (*parts)[0].Records})
		}
		for _, answer := range ask[*kmsg.ProduceResponse](w, request).Topics[0].Partitions {
			if answer.ErrorCode != 0 {
				t.Errorf("producer %s: %s", value, *answer.ErrorMessage)
			}
		}
		return request
	}
	first := run("first")
	var running sync.WaitGroup
	for i := range 40 {
		running.Go(func() {
			for n := i; n < producers; n += 40 {
				run(strconv.Itoa(n))
			}
		})
	}
	running.Wait()
	wantOffset(t, ask[*kmsg.ProduceResponse](r.dial("p"), first).Topics[0].Partitions[0], 0)
	r.crash()
	run("last")
	if got, want := len(r.stored()), (producers+2)*9; got != want {
		t.Errorf("%d events are stored, want %d", got, want)
	}
}
