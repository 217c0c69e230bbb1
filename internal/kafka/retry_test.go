package kafka_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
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

func TestRetryThatCannotBeComparedIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, writeOnly(1))
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a", "b"), 0)
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a", "b"), 0)
	r.crash()
	w := r.dial("p")
	for range 2 {
		wantCode(t, w.produce(7, 0, 0, "a", "b").ErrorCode, kerr.UnknownServerError)
	}
	wantCode(t, w.produce(7, 0, 0, "other", "records").ErrorCode, kerr.OutOfOrderSequenceNumber)
	wantOffset(t, w.produce(7, 0, 2, "c"), 2)
	r.crash()
	w = r.dial("p")
	wantCode(t, w.produce(7, 0, 2, "c", "d").ErrorCode, kerr.UnknownServerError)
	r.wantStored("a", "b", "c")
	wantOffset(t, w.produce(7, 0, 3, "d"), 3)
}

func TestRetryThatGrewPastOtherEventsSucceedsWithNoOffsets(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	r.fill(0, tallylog.Event{Value: []byte("between")})
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a", "b"), -2)
	r.crash()
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a", "b"), -2)
	r.wantStored("a", "between", "b")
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

// A client that is told of a gap numbers its unanswered batches afresh, though some may be stored.
func TestBatchBehindOneThatMustBeRetriedIsRetriedToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	for producer, first := range []int32{0, 1} { // the gateway knows only the second
		id := int64(producer)
		if first > 0 {
			wantCode(t, r.dial("p").produce(id, 0, 0, "known").ErrorCode, nil)
		}
		r.stop() // so that the next batch must wait for a session
		r.start()
		must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
		w, hasty := r.dial("p"), produceRequest(id, 0, first, "a")
		hasty.TimeoutMillis = 1
		wantCode(t, ask[*kmsg.ProduceResponse](w, hasty).Topics[0].Partitions[0].ErrorCode, kerr.RequestTimedOut)
		r.cluster.StartBroker(2)
		r.cluster.StartBroker(3)

		wantCode(t, w.produce(id, 0, first+1, "b").ErrorCode, kerr.NotEnoughReplicas)
		wantCode(t, w.produce(id, 0, first, "a").ErrorCode, nil)
		wantCode(t, w.produce(id, 0, first+2, "c").ErrorCode, kerr.NotEnoughReplicas)
		wantCode(t, w.produce(id, 0, first+1, "b").ErrorCode, nil)
		wantCode(t, w.produce(id, 0, first+2, "c").ErrorCode, nil)
		wantCode(t, w.produce(id, 0, first+4, "gap").ErrorCode, kerr.OutOfOrderSequenceNumber)
	}
	r.wantStored("a", "b", "c", "known", "a", "b", "c")
}
