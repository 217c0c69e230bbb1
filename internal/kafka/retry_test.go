package kafka_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// edited changes the one batch of a request.
func edited(request *kmsg.ProduceRequest, edit func(*kmsg.RecordBatch)) *kmsg.ProduceRequest {
	var b kmsg.RecordBatch
	raw := &request.Topics[0].Partitions[0].Records
	_ = b.ReadFrom(*raw) // produceRequest made it
	edit(&b)
	b.CRC = int32(crc32.Checksum(b.AppendTo(nil)[21:], crc32.MakeTable(crc32.Castagnoli)))
	*raw = b.AppendTo(nil)
	return request
}

// inEpoch is a batch of producer 7.
func inEpoch(epoch int16, lane, sequence int32, values ...string) *kmsg.ProduceRequest {
	return edited(produceRequest(7, lane, sequence, values...), func(b *kmsg.RecordBatch) { b.ProducerEpoch = epoch })
}

// dated gives all the records of a request a timestamp.
func dated(millis int64, request *kmsg.ProduceRequest) *kmsg.ProduceRequest {
	return edited(request, func(b *kmsg.RecordBatch) { b.FirstTimestamp = millis })
}

// hasty has a request time out as soon as the gateway allows.
func hasty(request *kmsg.ProduceRequest) *kmsg.ProduceRequest {
	request.TimeoutMillis = 1
	return request
}

// together joins the batches of several requests in the first.
func together(first *kmsg.ProduceRequest, others ...*kmsg.ProduceRequest) *kmsg.ProduceRequest {
	for _, other := range others {
		first.Topics[0].Partitions = append(first.Topics[0].Partitions, other.Topics[0].Partitions...)
	}
	return first
}

func (r *rig) newProducerID() int64 {
	return ask[*kmsg.InitProducerIDResponse](r.dial("p"), &kmsg.InitProducerIDRequest{Version: 4}).ProducerID
}

func (r *rig) wantLane(want ...string) {
	r.Helper()
	var got []string
	for _, e := range r.stored() {
		got = append(got, string(e.Value))
	}
	if !slices.Equal(got, want) {
		r.Errorf("the lane reads %q, want %q", got, want)
	}
}

func TestRetryIsStoredOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 128})
		w := r.dial("p")
		wantOffset(t, w.produce(7, 0, 0, "a", "b"), 0)
		wantOffset(t, w.produce(7, 0, 2, "c"), 2)
		wantOffset(t, w.produce(7, 127, 0, "d"), 0)
		wantOffset(t, r.dial("p").produce(7, 0, 0, "a", "b"), 0)
		wantOffset(t, w.produce(8, 0, 0, "e"), 3)
		wantCode(t, w.produce(7, 0, 4, "gap").ErrorCode, kerr.OutOfOrderSequenceNumber)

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
	})
}

func TestBatchesOnTheirWayAtACrashAreStoredOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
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
	})
}

func TestRetryDuringAnOutageWaitsForTheFirstTry(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w := r.dial("p")
		wantOffset(t, w.produce(7, 0, 0, "a"), 0)
		must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
		for range 2 {
			wantCode(t, w.append(hasty(produceRequest(7, 0, 1, "b"))).ErrorCode, kerr.RequestTimedOut)
		}
		r.cluster.StartBroker(2)
		r.cluster.StartBroker(3)
		wantOffset(t, w.produce(7, 0, 1, "b"), 1)
		r.wantStored("a", "b")
	})
}

// The gateway may not read, so only the cluster's entries can tell it.
func TestEachOfTheLastFiveBatchesLearnsItsOffsetAmongEqualRecords(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, writeOnly(1), quietly)
		var offsets []int64
		for sequence := range int32(8) {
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
				if answer := w.produce(7, 0, 2*int32(sequence), "same", "same"); sequence < len(offsets)-batch.KeptRuns {
					wantCode(t, answer.ErrorCode, kerr.OutOfOrderSequenceNumber)
				} else {
					wantOffset(t, answer, want)
				}
			}
			r.crash()
		}
		if got := len(r.stored()); got != 8*43 {
			t.Errorf("%d events are stored", got)
		}
	})
}

func TestRetryLearnsItsOffsetAfterAStopInAnOutage(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, writeOnly(1), quietly)
		w := r.dial("p")
		wantOffset(t, w.produce(7, 0, 0, "a"), 0)
		r.duringOutage(func() {
			wantCode(t, w.append(hasty(produceRequest(7, 0, 1, "b"))).ErrorCode, kerr.RequestTimedOut)
			r.stop()
		})
		r.start()
		wantOffset(t, r.dial("p").insist(produceRequest(7, 0, 1, "b")), 1)
		r.wantLane("a", "b")
	})
}

// likeKafkaJS gives a request that client's version.
func likeKafkaJS(request *kmsg.ProduceRequest) *kmsg.ProduceRequest {
	request.Version = 7
	return request
}

// KafkaJS gives a failed send's sequences to the next, which may be next month's equal payment.
func TestEqualRecordsWithOtherTimestampsAreNeitherAcknowledgedNorStored(t *testing.T) {
	for _, version := range []int16{7, 9} {
		madeup.Run(t, fmt.Sprint(version), func(t *testing.T) {
			r, now := newRig(t, tallytest.Config{Lanes: 1}, quietly), time.Now().UnixMilli()
			send := func(millis int64) kmsg.ProduceResponseTopicPartition {
				request := dated(now+millis, inEpoch(0, 0, 0, "rent 900"))
				request.Version = version
				return r.dial("p").append(request)
			}
			wantOffset(t, send(10), 0)
			for _, other := range []int64{11, 10 + 28*24*3600*1000} {
				r.crash()
				wantCode(t, send(other).ErrorCode, kerr.UnknownServerError)
			}
			r.wantLane("rent 900")
		})
	}
}

// The second may as well be a retry, so it can be neither stored nor acknowledged.
func TestPaymentThatEqualsAFailedOneEvenInItsTimestampIsNotLost(t *testing.T) {
	for _, age := range []time.Duration{0, 24 * time.Hour} {
		madeup.Run(t, age.String(), func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			payment := likeKafkaJS(dated(time.Now().Add(-age).UnixMilli(), inEpoch(0, 0, 0, "rent 900")))
			wantOffset(t, r.dial("p").append(payment), 0)
			for range 2 {
				wantCode(t, r.dial("p").append(payment).ErrorCode, kerr.UnknownServerError)
				r.crash()
			}
			r.wantLane("rent 900")
		})
	}
}

func TestRetryOfARecordThatTheGatewayDatesLearnsItsOffset(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		for range 2 {
			wantOffset(t, r.dial("p").append(dated(-1, inEpoch(0, 0, 0, "pay 10"))), 0)
		}
		wantCode(t, r.dial("p").append(dated(-1, inEpoch(1, 0, 0, "pay 10"))).ErrorCode, kerr.UnknownServerError)
	})
}

// librdkafka cuts a new epoch's batches where they ended in some earlier one.
func TestANewEpochsBatchFromInsideAStoredOneIsRefused(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *rig{
		"the gateway reads it back": func(t *testing.T) *rig { return newRig(t, tallytest.Config{Lanes: 1}, quietly) },
		"its member may not read":   func(t *testing.T) *rig { return newRig(t, writeOnly(1), quietly) },
		"it only produces": func(t *testing.T) *rig {
			return newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.roles = identity.Producer })
		},
		"a split moved it": func(t *testing.T) *rig {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.propose(tallylog.SplitTopic(topic, 2))
			return r
		},
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r, key := start(t), keyIn(1, 2)
			id := r.newProducerID()
			send := func(epoch int16, millis int64, values ...string) int16 {
				request := edited(inEpoch(epoch, 0, 0, values...), func(b *kmsg.RecordBatch) { b.ProducerID = id })
				return r.dial("p").append(dated(millis, request)).ErrorCode
			}
			wantCode(t, send(1, 10, key+"2", key+"3", key+"4"), nil)
			wantCode(t, send(2, 10, key+"3"), kerr.UnknownServerError)
			wantCode(t, send(3, 10, key+"4"), kerr.UnknownServerError)
			wantCode(t, send(4, 11, key+"4"), nil)
			r.wantLane("2", "3", "4", "4")
		})
	}
}

func TestGatewayThatMayNotReadRefusesNoNewRecordInANewEpoch(t *testing.T) {
	openEpochWithoutReading(t, func(*rig) {})
}

func openEpochWithoutReading(t *testing.T, between func(*rig)) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, writeOnly(1), quietly)
		id, then := r.newProducerID(), time.UnixMilli(10)
		wantOffset(t, r.dial("p").append(dated(10, produceRequest(id, 0, 0, "a", "b"))), 0)
		between(r)
		wantCode(t, r.sendAs(id, 1, 0, 0, then, "a"), kerr.UnknownServerError)
		wantCode(t, r.sendAs(id, 2, 0, 0, then, "new"), nil)
		r.wantLane("a", "b", "new")
	})
}

func TestANewRecordOpensAnEpochAfterABatchThatASplitMoved(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, key := newRig(t, tallytest.Config{Lanes: 1}), keyIn(1, 2)
		r.propose(tallylog.SplitTopic(topic, 2))
		r.dial("tool").listGroups() // so that the gateway has heard
		wantOffset(t, r.dial("p").append(inEpoch(0, 0, 0, key+"a")), -1)
		wantOffset(t, r.dial("p").append(inEpoch(1, 0, 0, key+"b")), -1)
		r.wantLane("a", "b")
	})
}

// KafkaJS sends those after a failed send that was stored.
func TestOtherRecordsUnderAStoredSequenceAreRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		wantOffset(t, r.dial("p").produce(7, 0, 0, "a", "b"), 0)
		for range 2 {
			for _, other := range [][]string{{"a"}, {"a", "c"}, {"b", "a"}, {"a", "b", "c"}, {"ab", ""}, {"a", ":b"}} {
				wantCode(t, r.dial("p").produce(7, 0, 0, other...).ErrorCode, kerr.OutOfOrderSequenceNumber)
			}
			wantCode(t, r.dial("p").produce(7, 0, 1, "b").ErrorCode, kerr.OutOfOrderSequenceNumber)
			r.crash()
		}
		wantOffset(t, r.dial("p").produce(7, 0, 2, "c"), 2)
		r.wantLane("a", "b", "c")
	})
}

func TestEachBatchOfARequestIsJudgedByItself(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 4}, quietly)
		w := r.dial("p")
		wantOffset(t, w.append(together(inEpoch(0, 0, 0, "a"), inEpoch(0, 1, 0, "b"), inEpoch(0, 2, 0, "c"))), 0)
		request := together(inEpoch(0, 0, 0, "a"), inEpoch(0, 1, 1, "next"), inEpoch(0, 2, 2, "gap"), inEpoch(0, 3, 0, "first"))
		answers := ask[*kmsg.ProduceResponse](w, request).Topics[0].Partitions
		wantOffset(t, answers[0], 0)
		wantOffset(t, answers[1], 1)
		wantCode(t, answers[2].ErrorCode, kerr.OutOfOrderSequenceNumber)
		wantOffset(t, answers[3], 0)
		r.wantStored("a", "b", "c", "next", "first")
	})
}

func TestBatchesThatAreSentToTwoGatewaysAtOnceAreStoredOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		wires, want := []*wire{r.dial("p"), r.beside().dial("p")}, []string{}
		for sequence := int32(0); sequence < 50; sequence += batch.KeptRuns {
			for i := range int32(batch.KeptRuns) {
				want = append(want, fmt.Sprint(sequence+i))
				wires[0].send(produceRequest(7, 0, sequence+i, want[sequence+i]))
				wires[1].send(produceRequest(7, 0, sequence+i, want[sequence+i]))
			}
			for i := range int32(2 * batch.KeptRuns) {
				answer := &kmsg.ProduceResponse{Version: 9}
				wires[i%2].receive(answer)
				wantOffset(t, answer.Topics[0].Partitions[0], int64(sequence+i/2))
			}
		}
		r.wantLane(want...)
	})
}

// That is one which has been idle for a day.
func TestProducerThatTheClusterDoesNotKnowGoesOnFromItsSequence(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w := r.dial("p")
		sequences := []int32{math.MaxInt32 - 2, math.MaxInt32, 1}
		for range 2 {
			for _, sequence := range sequences {
				w.send(produceRequest(7, 0, sequence, fmt.Sprint(sequence), "and"))
			}
			for i := range sequences {
				answer := &kmsg.ProduceResponse{Version: 9}
				w.receive(answer)
				wantOffset(t, answer.Topics[0].Partitions[0], 2*int64(i))
			}
		}
	})
}

func TestShortLivedProducersLeaveNoSessionAndAreRemembered(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const producers, lanes, stride = 240, 512, 57
		r := newRig(t, tallytest.Config{Lanes: lanes})
		run := func(value string) *kmsg.ProduceRequest {
			w := r.dial("p")
			defer func() { _ = w.Close() }()
			id := ask[*kmsg.InitProducerIDResponse](w, &kmsg.InitProducerIDRequest{Version: 4}).ProducerID
			request := produceRequest(id, 0, 0, value)
			for lane := int32(stride); lane < lanes; lane += stride {
				together(request, produceRequest(id, lane, 0, value))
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
		eventually(t, "their sessions are closed", func() bool {
			return !slices.ContainsFunc(must(r.client.Producers(t.Context(), "bank-0"))(t), func(p tallylog.ProducerInfo) bool { return p.Open })
		})
		r.crash()
		wantOffset(t, r.dial("p").append(first), 0)
		if got, want := len(r.stored()), (producers+1)*9; got != want {
			t.Errorf("%d events are stored, want %d", got, want)
		}
	})
}

// A client that is told of a gap numbers its unanswered batches afresh, though some may be stored.
func TestBatchBehindOneThatMustBeRetriedIsRetriedToo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		for producer, first := range []int32{0, 1} { // the cluster knows only the second
			id := int64(producer)
			if first > 0 {
				wantCode(t, r.dial("p").produce(id, 0, 0, "known").ErrorCode, nil)
			}
			r.stop() // so that the next batch must wait for a session
			r.start()
			must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
			w := r.dial("p")
			wantCode(t, w.append(hasty(produceRequest(id, 0, first, "a"))).ErrorCode, kerr.RequestTimedOut)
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
	})
}

// librdkafka counts a batch whose connection broke as stored. If its retry is refused, word of a gap is then fatal.
func TestLibrdkafkaIsToldOfNoGapBehindARefusedBatch(t *testing.T) {
	for software, version := range map[string]string{"librdkafka": "2.0.2", "a binding": "1.7.0-rdkafka-2.0.2", "confluent-kafka-go": "2.3.0"} {
		madeup.Run(t, software, func(t *testing.T) {
			w := newRig(t, tallytest.Config{Lanes: 2}, quietly).dialWith(software, version)
			wantOffset(t, w.append(inEpoch(0, 0, 0, "a")), 0)
			wantCode(t, w.append(inEpoch(0, 0, 1, keyIn(1, 2)+"astray")).ErrorCode, kerr.InvalidRecord)
			wantCode(t, w.append(inEpoch(0, 0, 2, "b")).ErrorCode, kerr.NotEnoughReplicas)
			wantOffset(t, w.append(inEpoch(1, 0, 0, "b")), 1)
		})
	}
}

func TestProducerThatAsksForANewEpochKeepsItsID(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		w := newRig(t, tallytest.Config{}).dial("p")
		first := ask[*kmsg.InitProducerIDResponse](w, &kmsg.InitProducerIDRequest{Version: 4, ProducerID: -1, ProducerEpoch: -1})
		next := ask[*kmsg.InitProducerIDResponse](w, &kmsg.InitProducerIDRequest{Version: 4, ProducerID: first.ProducerID})
		if first.ProducerEpoch != 0 || next.ProducerID != first.ProducerID || next.ProducerEpoch != 1 {
			t.Errorf("it got %+v, and then %+v", first, next)
		}
	})
}

// Java finishes each partition's batches in the epoch that they began in.
func TestNewEpochEndsTheOldOneInItsOwnLaneAlsoAfterARestart(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		wantOffset(t, r.dial("p").append(inEpoch(0, 0, 0, "first")), 0)
		wantOffset(t, r.dial("p").append(inEpoch(1, 0, 0, "third")), 1)
		r.crash()
		w := r.dial("p")
		wantCode(t, w.append(inEpoch(0, 0, 1, "second")).ErrorCode, kerr.InvalidProducerEpoch)
		wantOffset(t, w.append(inEpoch(0, 0, 0, "first")), 0)
		wantOffset(t, w.append(inEpoch(0, 1, 0, "elsewhere")), 0)
		r.wantStored("first", "third", "elsewhere")
	})
}

// At the end of a long outage librdkafka hangs up on its oldest request just as the answers come.
func TestRecordIsStoredOnceIfItsClientHangsUpAsTheAnswerIsWritten(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		w := r.dial("p")
		wantOffset(t, w.append(dated(10, inEpoch(0, 0, 0, "before"))), 0)
		r.answers.muted.Store(true)
		w.send(dated(11, inEpoch(0, 0, 1, "expired")))
		w.send(dated(12, inEpoch(0, 0, 2, "pay 10")))
		eventually(t, "both answers are written", func() bool { return r.answers.lost.Load() == 2 })
		must(0, w.Close())(t)
		r.answers.muted.Store(false)

		w = r.dial("p")
		w.send(dated(12, inEpoch(1, 0, 0, "pay 10")))
		w.send(dated(13, inEpoch(1, 0, 1, "pay 20")))
		must(w.frame())(t)
		must(w.frame())(t)
		r.wantStored("before", "expired", "pay 10")
		wantOffset(t, w.append(dated(13, inEpoch(2, 0, 0, "pay 20"))), 3)
		wantCode(t, w.append(dated(13, inEpoch(2, 0, 1, "pay 20"))).ErrorCode, nil)
		r.wantStored("before", "expired", "pay 10", "pay 20", "pay 20")
	})
}

func TestEqualPaymentsOfOneDateAreNeverRefusedWithinAnEpoch(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		for sequence := range int32(4) {
			if sequence == 2 {
				r.crash()
			}
			wantOffset(t, r.dial("p").append(dated(10, inEpoch(0, 0, sequence, "pay 10"))), int64(sequence))
		}
	})
}

// Once an outage outlasts message.timeout.ms, librdkafka's oldest records expire every second.
// Each time it hangs up, starts a new epoch, and sends all its other records again.
func TestRecordsSentAgainUnderNewEpochsInAnOutageAreStoredOnce(t *testing.T) {
	for name, step := range map[string]int16{"one epoch": 0, "a new epoch each time": 1} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			wantOffset(t, r.dial("p").produce(7, 0, 0, "before"), 0)
			epoch := int16(1)
			r.duringOutage(func() {
				for range 5 {
					w := r.dial("p")
					w.greet()
					w.send(inEpoch(epoch, 0, 0, "pay 10"))
					time.Sleep(200 * time.Millisecond)
					must(0, w.Close())(t)
					epoch += step
				}
			})
			wantOffset(t, r.dial("p").insist(inEpoch(epoch, 0, 0, "pay 10")), 1)
			time.Sleep(5 * time.Second) // for whatever the closed connections still bring
			r.wantLane("before", "pay 10")
		})
	}
}

func TestRecordsWhoseAnswersWereLostAreNotStoredAgainInANewEpoch(t *testing.T) {
	for name, between := range map[string]func(*rig) *rig{
		"the connection is lost":  func(r *rig) *rig { return r },
		"the gateway restarts":    func(r *rig) *rig { r.crash(); return r },
		"another one takes over":  func(r *rig) *rig { return r.beside() },
		"others fill the lane up": func(r *rig) *rig { r.fill(0, make([]tallylog.Event, 3000)...); return r },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			w := r.dial("p")
			w.append(dated(10, inEpoch(0, 0, 0, "expired", "a", "b")))
			w.append(dated(10, inEpoch(0, 0, 3, "c", "d")))
			w = between(r).dial("p")
			wantCode(t, w.append(dated(10, inEpoch(1, 0, 0, "a", "b", "c"))).ErrorCode, kerr.UnknownServerError)
			wantCode(t, w.append(dated(10, inEpoch(1, 0, 3, "d", "e"))).ErrorCode, kerr.OutOfOrderSequenceNumber)
			wantCode(t, w.append(dated(10, inEpoch(2, 0, 0, "d", "e"))).ErrorCode, kerr.UnknownServerError)
			wantCode(t, w.append(dated(10, inEpoch(3, 0, 0, "f"))).ErrorCode, nil)
			var values string
			for _, e := range r.stored() {
				values += string(e.Value)
			}
			if values != "expiredabcdf" {
				t.Errorf("the lane reads %q", values)
			}
		})
	}
}

func TestANewEpochIsRefusedOnlyATwinOfOneOfFiveRecordsToTheMillisecond(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		w := r.dial("p")
		for sequence := range int32(batch.KeptRuns + 1) {
			wantOffset(t, w.append(dated(10, inEpoch(0, 0, sequence, fmt.Sprint("pay ", sequence)))), int64(sequence))
		}
		wantCode(t, w.append(dated(10, inEpoch(1, 0, 0, "pay 1"))).ErrorCode, kerr.UnknownServerError)
		wantOffset(t, w.append(dated(10, inEpoch(2, 0, 0, "pay 0"))), 6)
		wantOffset(t, w.append(dated(11, inEpoch(3, 0, 0, "pay 5"))), 7)
		wantOffset(t, w.append(dated(9, inEpoch(4, 0, 0, "pay 5"))), 8)
		wantOffset(t, w.append(dated(10, inEpoch(4, 0, 1, "pay 5"))), 9)
		wantOffset(t, w.append(dated(10, produceRequest(8, 0, 0, "pay 5"))), 10)
	})
}

// Against a note whose key they could guess, brokers could try guesses at the records.
func TestInAPrivateTopicOnlyAProducerWithARandomIDHasItsRecordsCompared(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, writeOnly(1), quietly)
		w := r.dial("p")
		random, chosen := r.newProducerID(), int64(7)
		for offset, id := range []int64{random, chosen} {
			wantOffset(t, w.produce(id, 0, 0, "a"), int64(offset))
			wantOffset(t, w.produce(id, 0, 0, "a"), int64(offset))
		}
		wantCode(t, w.produce(random, 0, 0, "b").ErrorCode, kerr.OutOfOrderSequenceNumber)
		wantOffset(t, w.produce(chosen, 0, 0, "b"), 1) // as in Kafka
	})
}

func TestOnlyASaramaThatMayBeOlderIsRefusedIdempotence(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		r := newRig(t, tallytest.Config{Lanes: 1}, log.instead)
		send := func(w *wire, version int16, id int64) int16 {
			request := produceRequest(id, 0, 0, fmt.Sprint(id))
			request.Version = version
			return w.append(request).ErrorCode
		}
		// Up to 1.46 it gives its program's version, and 1.45 only a client id.
		for _, w := range []*wire{r.dialWith("sarama", "dev"), r.dialWith("sarama", "v1.62.0"), r.dial("sarama")} {
			wantCode(t, send(w, 7, 1), kerr.UnsupportedVersion)
		}
		wantCode(t, send(r.dial("sarama"), 7, -1), nil)
		wantCode(t, send(r.dialWith("sarama", "dev"), 8, 2), nil)
		wantCode(t, send(r.dialWith("librdkafka", "2.0.2"), 7, 3), nil)
		if r.wantLane("-1", "2", "3"); !log.has("use 1.49 or later") {
			t.Error("the log does not say why")
		}
	})
}

func TestLosingTheRightToOneTopicFailsNoOtherBatchOfItsConnection(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		all := []string{"*"}
		r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{
			{Name: topic, Lanes: 1, Writers: all, Readers: all}, {Name: "other", Lanes: 1, Writers: all, Readers: all},
		}}, quietly)
		w := r.dial("p")
		both := func(sequence int32) []kmsg.ProduceResponseTopic {
			request := produceRequest(7, 0, sequence, "x")
			request.Topics = append(request.Topics, request.Topics[0])
			request.Topics[0].Topic = "other"
			return ask[*kmsg.ProduceResponse](w, request).Topics
		}
		wantOffset(t, both(0)[0].Partitions[0], 0)
		r.propose(tallylog.UpdateTopic("other", func(c *tallylog.TopicConfig) { c.Writers = []string{"bank-1"} }))
		eventually(t, "each has its last answer", func() bool {
			answers := both(1)
			permitted := kerr.ErrorForCode(answers[1].Partitions[0].ErrorCode)
			if permitted != nil && !kerr.IsRetriable(permitted) {
				t.Fatal(permitted)
			}
			return permitted == nil && answers[0].Partitions[0].ErrorCode == kerr.TopicAuthorizationFailed.Code
		})
		r.wantLane("x", "x")
	})
}

// retryOnceDenied stores a batch, has a change shut its gateway out, and requires that its retry is not called unstored.
func retryOnceDenied(t *testing.T, change tallylog.Change) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.member = 1 })
		w, stored := r.dial("p"), produceRequest(7, 0, 0, "paid")
		wantOffset(t, w.insist(stored), 0)
		r.propose(change)
		time.Sleep(time.Minute)
		if answer := w.insist(stored); answer.ErrorCode != 0 || answer.BaseOffset != 0 {
			wantCode(t, answer.ErrorCode, kerr.UnknownServerError)
		}
	})
}

func TestAGatewayThatIsTurnedAwayCallsNoStoredBatchRefused(t *testing.T) {
	retryOnceDenied(t, tallylog.Ban("bank-1", true))
}

func TestAGatewayThatLosesATopicCallsNoStoredBatchRefused(t *testing.T) {
	skipIfShort(t)
	retryOnceDenied(t, tallylog.UpdateTopic(topic, func(c *tallylog.TopicConfig) { c.Writers = []string{"bank-0"} }))
}

func TestOnlyABatchThatIsNotStoredIsDenied(t *testing.T) {
	for name, deny := range map[string]func(*rig){
		"its member": func(r *rig) {
			r.propose(tallylog.UpdateTopic(topic, func(c *tallylog.TopicConfig) { c.Writers = []string{"bank-1"} }))
		},
		"its certificate": func(r *rig) { r.whileDown(func() { r.roles = identity.Reader }) },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 2}, quietly)
			r.dial("p").append(inEpoch(0, 0, 0, "a"))
			r.dial("p").append(inEpoch(0, 0, 1, "b"))
			deny(r)
			w := r.dial("p")
			wantOffset(t, w.insist(inEpoch(0, 0, 1, "b")), 1)
			for _, unstored := range []*kmsg.ProduceRequest{inEpoch(0, 0, 2, "c"), inEpoch(0, 1, 0, "c"), dated(5, inEpoch(1, 0, 0, "c"))} {
				wantCode(t, w.insist(unstored).ErrorCode, kerr.TopicAuthorizationFailed)
			}
			for _, doubtful := range []*kmsg.ProduceRequest{inEpoch(1, 0, 0, "b"), likeKafkaJS(inEpoch(0, 1, 0, keyIn(1, 2)+"b"))} {
				wantCode(t, w.insist(doubtful).ErrorCode, kerr.UnknownServerError)
			}
		})
	}
}

func TestANumberedRecordIsProvedLikeAnyOther(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		wantOffset(t, r.dial("p").append(together(inEpoch(0, 0, 0, "a", "b"), inEpoch(0, 1, 0, "c"))), 0)
		must(r.client.Verify(must(r.client.Prove(t.Context(), topic, 0, 1))(t)))(t)
	})
}
