package kafka_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func unnumbered(lane int32, values ...string) *kmsg.ProduceRequest {
	return produceRequest(-1, lane, -1, values...)
}

// splitRig has a gateway that has heard of a split from one lane to two.
func splitRig(t *testing.T) *rig {
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.propose(tallylog.SplitTopic(topic, 2))
	r.dial("tool").listGroups()
	return r
}

func TestAnUnnumberedBatchFromBeforeASplitNeverLandsBehindALaterOne(t *testing.T) {
	for name, other := range map[string]func(*rig, *wire) *wire{
		"on one connection":    func(_ *rig, w *wire) *wire { return w },
		"on two connections":   func(r *rig, _ *wire) *wire { return r.dial("p") },
		"through two gateways": func(r *rig, _ *wire) *wire { return r.beside().dial("p") },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r, stays, moves := splitRig(t), keyIn(0, 2), keyIn(1, 2)
			w := r.dial("p")
			wantCode(t, w.append(unnumbered(0, moves+"first")).ErrorCode, kerr.NotLeaderForPartition)
			wantOffset(t, other(r, w).insist(unnumbered(1, moves+"third")), 0)
			for _, late := range []string{"first", "second"} {
				wantCode(t, w.append(dated(11, unnumbered(0, moves+late))).ErrorCode, kerr.InvalidRecord)
			}
			wantOffset(t, w.append(unnumbered(0, stays+"stays", "no key")), 0)
			r.wantPlaces("0/0 stays", "0/1 no key", "1/0 third")
		})
	}
}

// Its connection has had no refusal yet. It may be the same producer's, or a namesake's that has yet to learn of the split.
func TestAnUnnumberedBatchByTheOldCountIsRefusedOnANewConnectionAndGoesOnByTheNew(t *testing.T) {
	for name, gateway := range map[string]func(*rig) *rig{"at one gateway": func(r *rig) *rig { return r }, "at another": func(r *rig) *rig { return r.beside() }} {
		madeup.Run(t, name, func(t *testing.T) {
			r, moves := splitRig(t), keyIn(1, 2)
			wantOffset(t, r.dial("p").insist(unnumbered(1, moves+"later")), 0)
			w := gateway(r).dial("p")
			wantCode(t, w.insist(unnumbered(0, moves+"earlier")).ErrorCode, kerr.InvalidRecord)
			wantOffset(t, w.append(unnumbered(0, keyIn(0, 2)+"stays")), 0)
			wantOffset(t, w.append(unnumbered(1, moves+"by the new count")), 1)
			r.wantPlaces("0/0 stays", "1/0 later", "1/1 by the new count")
		})
	}
}

func TestAGatewayThatHasNotHeardOfASplitMovesNoUnnumberedRecordAndKeepsTheOthersInOrder(t *testing.T) {
	for name, config := range map[string]tallytest.Config{"in the clear": {Lanes: 1}, "private": writeOnly(1)} {
		madeup.Run(t, name, func(t *testing.T) {
			r, stays, moves := newRig(t, config, quietly), keyIn(0, 4), keyIn(1, 4)
			w := r.dial("p")
			wantOffset(t, w.append(unnumbered(0, moves+"before")), 0)
			r.propose(tallylog.SplitTopic(topic, 2))
			want := []string{"0/0 before"}
			for n := range 4 {
				w.send(unnumbered(0, stays+"beside it", moves+"moved"))
				w.send(unnumbered(0, stays+fmt.Sprint(n)))
				want = append(want, fmt.Sprint("0/", n+1, " ", n))
			}
			for n := range int64(8) {
				response := &kmsg.ProduceResponse{Version: 9}
				if w.receive(response); n%2 == 0 {
					wantCode(t, response.Topics[0].Partitions[0].ErrorCode, kerr.InvalidRecord)
				} else {
					wantOffset(t, response.Topics[0].Partitions[0], 1+n/2)
				}
			}
			eventually(t, "the client is led to ask for metadata", func() bool {
				return w.append(unnumbered(0, moves+"moved")).ErrorCode == kerr.NotLeaderForPartition.Code
			})

			// Nothing is left of this one's batch.
			r.propose(tallylog.SplitTopic(topic, 4))
			wantCode(t, w.append(unnumbered(0, keyIn(2, 4)+"moved")).ErrorCode, kerr.InvalidRecord)
			wantOffset(t, w.append(unnumbered(0, stays+"last")), 5)
			r.wantPlaces(append(want, "0/5 last")...)
		})
	}
}

// sarama does that.
func TestARetryThatIsCutAnewLandsBehindNoLaterRecord(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, stays, moves := splitRig(t), keyIn(0, 2), keyIn(1, 2)
		w := r.dial("p")
		wantCode(t, w.append(unnumbered(0, stays+"first", stays+"first", moves+"moved")).ErrorCode, kerr.NotLeaderForPartition)
		wantOffset(t, w.append(dated(5, unnumbered(0, stays+"first"))), 0) // an equal, later payment
		for range 2 {
			wantCode(t, w.append(unnumbered(0, stays+"first")).ErrorCode, kerr.InvalidRecord)
		}
		wantOffset(t, w.append(unnumbered(0, stays+"first")), 1) // from its program, which has been told
	})
}

func TestKafkaJSThatIsNotIdempotentHasNoPartOfASendStoredAtASplit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2}, quietly)
		r.propose(tallylog.SplitTopic(topic, 4))
		w, a, b, c := r.beside().dial("p"), keyIn(0, 4)+"a", keyIn(1, 4)+"b", keyIn(3, 4)+"c"
		wantCode(t, w.append(likeKafkaJS(together(unnumbered(0, a), unnumbered(1, b, c)))).ErrorCode, kerr.NotLeaderForPartition)
		again := likeKafkaJS(together(unnumbered(3, c), unnumbered(1, b), unnumbered(0, a)))
		wantCode(t, w.append(again).ErrorCode, kerr.InvalidRecord)
		r.wantPlaces()
		wantOffset(t, w.append(again), 0) // from its program, which has been told
		r.wantPlaces("0/0 a", "1/0 b", "3/0 c")
	})
}

// It deals a retry anew, so a moved record would pass in its new partition, behind what its program has sent meanwhile.
func TestKafkaJSThatIsNotIdempotentHasNoMovedRecordsRetryLandBehindALaterSend(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, moves := splitRig(t), keyIn(1, 2)
		w := r.dial("p")
		wantCode(t, w.append(likeKafkaJS(unnumbered(0, moves+"first"))).ErrorCode, kerr.NotLeaderForPartition)
		wantOffset(t, w.append(likeKafkaJS(unnumbered(1, moves+"second"))), 0)
		retry := likeKafkaJS(dated(5, unnumbered(1, moves+"first")))
		wantCode(t, w.append(retry).ErrorCode, kerr.InvalidRecord)
		r.wantPlaces("1/0 second")
		wantOffset(t, w.append(retry), 1) // from its program, which has been told
	})
}

// It fails a whole send with its first error, and a program that is told INVALID_RECORD sends all of it again.
func TestKafkaJSIsNotToldThatASendIsUnstoredIfPartOfItPassedAnUnheardSplit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2}, quietly)
		w, stays, moves := r.dial("p"), keyIn(0, 4), keyIn(3, 4)
		wantOffset(t, w.append(likeKafkaJS(unnumbered(0, stays+"before"))), 0)
		r.propose(tallylog.SplitTopic(topic, 4))
		w.send(likeKafkaJS(together(unnumbered(0, stays+"stays"), unnumbered(1, moves+"moved"))))
		w.send(likeKafkaJS(unnumbered(1, moves+"alone")))
		for _, want := range []*kerr.Error{kerr.UnknownServerError, kerr.InvalidRecord} {
			response := &kmsg.ProduceResponse{Version: 7}
			w.receive(response)
			answers := response.Topics[0].Partitions
			wantCode(t, answers[len(answers)-1].ErrorCode, want)
		}
		r.wantPlaces("0/0 before", "0/1 stays")
	})
}

// An older sarama gives no name, has several requests under way, and dates each retry anew.
func TestAClientThatIsTakenForKafkaJSHasNoRetryLandBehindALaterRecord(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2}, quietly)
		r.propose(tallylog.SplitTopic(topic, 4))
		w, stays := r.beside().dial("p"), keyIn(0, 4)
		wantCode(t, w.append(likeKafkaJS(together(unnumbered(0, stays+"first"), unnumbered(1, keyIn(3, 4)+"moved")))).ErrorCode, kerr.NotLeaderForPartition)
		wantOffset(t, w.append(likeKafkaJS(unnumbered(0, stays+"second"))), 0)
		wantCode(t, w.append(likeKafkaJS(dated(5, unnumbered(0, stays+"first")))).ErrorCode, kerr.InvalidRecord)
		wantOffset(t, w.append(likeKafkaJS(together(unnumbered(0, stays+"beside another refusal"), unnumbered(9, "astray")))), 1)
	})
}

// A refusal would lose it in silence.
func TestARecordWithoutAcknowledgementFollowsItsKeyAtASplit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, request := splitRig(t), unnumbered(0, keyIn(1, 2)+"a")
		w := r.dial("p")
		request.Acks = 0
		w.send(request)
		wantOffset(t, w.append(unnumbered(1, keyIn(1, 2)+"b")), 1)
		r.wantPlaces("1/0 a", "1/1 b")
	})
}

// unnumberedAcrossASplit requires that a client which is not idempotent is told of each record that is not
// stored, that the others are stored once and in their keys' order, and that it soon goes by the new count.
func unnumberedAcrossASplit(t *testing.T, send sender) {
	t.Parallel()
	const accounts = 8
	r := newRig(t, tallytest.Config{Lanes: 2}) // its log shows what a client was told to send again
	var mu sync.Mutex
	var acknowledged []string
	var failures []time.Time
	inNewLanes := 0
	payments, stop := make(chan payment), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		send(r, payments, func(p payment, lane int32, _ int64, err error) {
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, time.Now())
			} else if acknowledged = append(acknowledged, p.Value); lane >= 2 {
				inNewLanes++
			}
		})
	})
	running.Go(func() {
		defer close(payments)
		for n := 0; ; n++ {
			select {
			case payments <- payment{fmt.Sprint("account-", n%accounts), strconv.Itoa(n)}:
				time.Sleep(time.Millisecond)
			case <-stop:
				return
			}
		}
	})
	locked := func(holds func() bool) func() bool {
		return func() bool {
			mu.Lock()
			defer mu.Unlock()
			return holds()
		}
	}
	eventually(t, "some are acknowledged", locked(func() bool { return len(acknowledged) >= 20 }))
	r.propose(tallylog.SplitTopic(topic, 4))
	eventually(t, "it uses the new lanes", locked(func() bool { return inNewLanes >= 20 }))
	close(stop)
	if running.Wait(); len(failures) > 0 {
		t.Logf("%d of %d failed, within %v", len(failures), len(failures)+len(acknowledged), failures[len(failures)-1].Sub(failures[0]))
	}
	r.wantStored(acknowledged...)
	next := map[string]int{}
	for _, e := range r.stored() {
		n := must(strconv.Atoi(string(e.Value)))(t)
		if n < next[string(e.Key)] || e.Pinned {
			t.Errorf("payment %d is at offset %d of lane %d", n, e.Offset, e.Lane)
		}
		next[string(e.Key)] = n + 1
	}
}

func TestFranzThatIsNotIdempotentKeepsEachKeysOrderAcrossASplit(t *testing.T) {
	unnumberedAcrossASplit(t, franzSender(kgo.DisableIdempotentWrite()))
}

func TestSaramaThatIsNotIdempotentKeepsEachKeysOrderAcrossASplit(t *testing.T) {
	config := sarama.NewConfig()
	config.Producer.Partitioner = sarama.NewMurmur2Partitioner
	unnumberedAcrossASplit(t, saramaSender(config))
}

func TestSaramaThatGivesNoNameKeepsEachKeysOrderAcrossASplit(t *testing.T) {
	config := sarama.NewConfig()
	config.Producer.Partitioner, config.Version, config.ApiVersionsRequest = sarama.NewMurmur2Partitioner, sarama.V2_1_0_0, false
	unnumberedAcrossASplit(t, saramaSender(config))
}

func TestKafkaGoKeepsEachKeysOrderAcrossASplit(t *testing.T) {
	unnumberedAcrossASplit(t, func(r *rig, payments <-chan payment, report report) {
		writer := &kafkago.Writer{
			Addr: kafkago.TCP(r.address), Topic: topic, Transport: r.kafkaGoTransport(), Balancer: kafkago.Murmur2Balancer{},
			WriteTimeout: patience, // it is not idempotent, and would send again a batch that a starved machine is slow with
			RequiredAcks: kafkago.RequireAll, Async: true, Completion: func(messages []kafkago.Message, err error) {
				for _, m := range messages {
					report(payment{string(m.Key), string(m.Value)}, int32(m.Partition), m.Offset, err)
				}
			},
		}
		for p := range payments {
			if err := writer.WriteMessages(r.Context(), kafkago.Message{Key: []byte(p.Key), Value: []byte(p.Value)}); err != nil {
				report(p, 0, 0, err)
			}
		}
		_ = writer.Close() // each message has had its report
	})
}
