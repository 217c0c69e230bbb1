package kafka_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// keyIn returns the start of a record whose key has a lane among so many.
func keyIn(lane, lanes int) string {
	for n := 0; ; n++ {
		if key := strconv.Itoa(n); tallylog.LaneOfKey([]byte(key), lanes) == lane {
			return key + ":"
		}
	}
}

func (r *rig) wantPlaces(want ...string) {
	r.Helper()
	var got []string
	for _, e := range r.stored() {
		got = append(got, fmt.Sprintf("%d/%d %s", e.Lane, e.Offset, e.Value))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		r.Errorf("the topic has %q, want %q", got, want)
	}
}

func TestABatchForAnEarlierCountIsPlacedAgainAndStoredOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		w, stays, moves := r.dial("p"), keyIn(0, 8), keyIn(6, 8)
		wantOffset(t, w.produce(7, 0, 0, moves+"a"), 0)
		r.propose(tallylog.SplitTopic(topic, 4))
		r.propose(tallylog.SplitTopic(topic, 8))
		for _, w := range []*wire{w, r.beside().dial("p")} {
			wantOffset(t, w.produce(7, 0, 0, moves+"a"), 0)
			wantOffset(t, w.produce(7, 0, 1, stays+"b", moves+"c", "d"), -3) // clients count up from it
			wantOffset(t, w.produce(7, 0, 4, stays+"e"), 3)
			wantCode(t, w.produce(7, 1, 0, moves+"by another rule").ErrorCode, kerr.InvalidRecord)
		}

		// The client learns of the first split, and has an older batch left.
		ask[*kmsg.MetadataResponse](w, &kmsg.MetadataRequest{Version: 4})
		wantOffset(t, w.produce(7, 0, 5, moves+"f"), -1)
		wantCode(t, w.produce(7, 6, 0, moves+"too soon").ErrorCode, kerr.NotEnoughReplicas)
		wantOffset(t, w.produce(7, 2, 0, moves+"g"), -1)
		wantOffset(t, w.produce(7, 0, 5, moves+"f"), -1)
		wantCode(t, w.produce(7, 0, 6, stays+"beside it", moves+"overtaken").ErrorCode, kerr.InvalidRecord)
		wantOffset(t, w.produce(7, 0, 6, stays+"h"), 4)
		time.Sleep(time.Second)
		wantOffset(t, w.produce(7, 6, 0, moves+"i"), 3)
		r.wantPlaces("0/0 a", "0/1 b", "0/2 d", "0/3 e", "0/4 h", "6/0 c", "6/1 f", "6/2 g", "6/3 i")
	})
}

func TestANewPartitionWaitsForTheClientsBacklogInTheOld(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		r.propose(tallylog.SplitTopic(topic, 4))
		w, next := r.dial("p"), map[int32]int32{}
		send := func(partition int32, lane, records int, want error) {
			t.Helper()
			wantCode(t, w.produce(7, partition, next[partition], slices.Repeat([]string{keyIn(lane, 4)}, records)...).ErrorCode, want)
			if want == nil {
				next[partition] += int32(records)
			}
		}
		send(0, 0, 1, nil)
		send(0, 2, 200, nil)
		for range 3 {
			send(1, 3, 200, nil)
			time.Sleep(5 * time.Second)
			send(2, 2, 1, kerr.NotEnoughReplicas)
		}
		send(0, 2, 200, nil)
		send(0, 0, 200, nil) // so the client now goes by the new count there
		send(2, 2, 1, nil)
		send(3, 3, 1, kerr.NotEnoughReplicas)
		send(3, 3, 1, nil) // it had nothing else to send
	})
}

func TestANewPartitionWaitsForAClientOfASlowClusterToComeBackToTheOld(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2}, quietly, func(r *rig) { r.distance = 300 * time.Millisecond })
		r.propose(tallylog.SplitTopic(topic, 4))
		w, key := r.dial("p"), keyIn(2, 4)
		wantOffset(t, w.produce(7, 0, 0, keyIn(0, 4)+"a"), 0)
		wantOffset(t, w.produce(7, 0, 1, key+"b"), -1)
		wantCode(t, w.produce(7, 2, 0, key+"d").ErrorCode, kerr.NotEnoughReplicas)
		wantOffset(t, w.produce(7, 0, 2, key+"c"), -1)
		wantOffset(t, w.insist(produceRequest(7, 2, 0, key+"d")), 2)
	})
}

func TestAGatewayThatHidesASplitTakesNoReaders(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2}, func(r *rig) { r.config.Partitions = map[string]int{topic: 2} })
		r.propose(tallylog.SplitTopic(topic, 4))
		w := r.dial("p")
		if shown := ask[*kmsg.MetadataResponse](w, &kmsg.MetadataRequest{Version: 4}).Topics[0].Partitions; len(shown) != 2 {
			t.Errorf("clients are shown %d partitions", len(shown))
		}
		wantOffset(t, w.produce(7, 1, 0, keyIn(3, 4)+"a"), -1)
		wantCode(t, w.insist(produceRequest(-1, 1, -1, keyIn(3, 4)+"b")).ErrorCode, kerr.InvalidRecord)
		r.wantPlaces("3/0 a")
		_, code := w.fetch(0, 1<<20, 0)
		wantCode(t, code, kerr.TopicAuthorizationFailed)
		wantCode(t, ask[*kmsg.JoinGroupResponse](w, joinRequest(group, "", topic, nil)).ErrorCode, kerr.TopicAuthorizationFailed)
	})
}

func TestFranzClientsKeepEachKeysOrderAcrossASplit(t *testing.T) {
	const keys, rounds = 16, 150
	for name, protocol := range map[string]kgo.Opt{"classic": kgo.Balancers(kgo.CooperativeStickyBalancer()), "KIP-848": kgo.ServerSideBalancer()} {
		t.Run(name, func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				r := newRig(t, tallytest.Config{Lanes: 2})
				var mu sync.Mutex
				next, handled := map[string]int{}, 0
				polling, stop := context.WithCancel(t.Context())
				var consumers sync.WaitGroup
				defer consumers.Wait()
				defer stop()
				for n := range 2 {
					consumer := r.franz(protocol, kgo.ClientID(strconv.Itoa(n)), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), kgo.AutoCommitMarks(),
						kgo.HeartbeatInterval(200*time.Millisecond), kgo.AutoCommitInterval(200*time.Millisecond), kgo.FetchMaxWait(200*time.Millisecond))
					consumers.Go(func() {
						for polling.Err() == nil {
							consumer.PollFetches(polling).EachRecord(func(e *kgo.Record) {
								mu.Lock()
								defer mu.Unlock()
								if round, _ := strconv.Atoi(string(e.Value)); round > next[string(e.Key)] { // a handoff may repeat some
									t.Errorf("key %s has round %d before round %d", e.Key, round, next[string(e.Key)])
								} else if round == next[string(e.Key)] {
									next[string(e.Key)], handled = round+1, handled+1
								}
								consumer.MarkCommitRecords(e)
							})
						}
					})
				}
				producer := r.franz(kgo.MetadataMaxAge(2 * time.Second))
				for round := range rounds {
					for key := range keys {
						producer.Produce(t.Context(), kgo.KeyStringRecord(strconv.Itoa(key), strconv.Itoa(round)), func(_ *kgo.Record, err error) {
							if err != nil {
								t.Error(err)
							}
						})
					}
					if time.Sleep(20 * time.Millisecond); round == rounds/3 {
						r.propose(tallylog.SplitTopic(topic, 6))
					}
				}
				must(0, producer.Flush(t.Context()))(t)
				eventually(t, "all records are handled", func() bool {
					mu.Lock()
					defer mu.Unlock()
					return handled == keys*rounds
				})
				if stored := r.stored(); len(stored) != keys*rounds || slices.ContainsFunc(stored, func(e tallylog.Record) bool { return e.Pinned }) {
					t.Errorf("%d records of %d are stored, or some in the wrong lane", len(stored), keys*rounds)
				}
			})
		})
	}
}

func TestMetadataInAnOutageNeverGivesTheCountFromBeforeASplit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2}, quietly, func(r *rig) { r.config.Timeout = 20 * time.Second })
		w, request := r.dial("c"), &kmsg.MetadataRequest{Version: 4, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topic)}}}
		ask[*kmsg.MetadataResponse](w, request)
		r.propose(tallylog.SplitTopic(topic, 4))
		r.duringOutage(func() {
			w.send(request)
			if _, err := w.frame(); err == nil {
				t.Error("it was answered in the outage")
			}
			w = r.dial("c")
			w.send(request)
			time.Sleep(3 * time.Second)
		})
		answer := &kmsg.MetadataResponse{Version: 4}
		if w.receive(answer); len(answer.Topics[0].Partitions) != 4 {
			t.Errorf("the answer is %+v", answer.Topics[0])
		}
	})
}

func TestARetryThatIsDealtAmongNewPartitionsIsNotStoredAgain(t *testing.T) {
	for name, splitFirst := range map[string]bool{"the first try was moved": true, "the split came between them": false} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 2}, quietly, func(r *rig) { r.roles = identity.Producer })
			a, b, c := keyIn(0, 6)+"a", keyIn(2, 6)+"b", keyIn(4, 6)+"c"
			if splitFirst {
				r.propose(tallylog.SplitTopic(topic, 6))
			}
			wantCode(t, r.dial("p").append(likeKafkaJS(inEpoch(0, 0, 0, c, a, b))).ErrorCode, nil)
			if !splitFirst {
				r.propose(tallylog.SplitTopic(topic, 6))
			}
			w := r.beside().dial("p")
			for sequence := range int32(3) { // its program's other sends may come first
				retry := together(dated(5, inEpoch(0, 2, sequence, b)), inEpoch(0, 0, 0, a), inEpoch(0, 4, sequence, c))
				wantCode(t, w.append(likeKafkaJS(retry)).ErrorCode, kerr.UnknownServerError)
				other := together(inEpoch(0, 2, sequence, b+"'"), inEpoch(0, 4, sequence, c+"'"))
				wantCode(t, w.insist(likeKafkaJS(other)).ErrorCode, nil)
			}
			r.wantStored("a", "b", "c", "b'", "b'", "b'", "c'", "c'", "c'")
		})
	}
}

func TestAFirstTryThatLandsJustBeforeItsRetryInANewPartitionIsStoredOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.propose(tallylog.SplitTopic(topic, 2))
		slow, quick, want := r.dial("p"), r.beside(func(r *rig) { r.distance = 20 * time.Millisecond }).dial("p"), []string{}
		for id := range int64(30) {
			want = append(want, fmt.Sprint(id))
			quick.send(likeKafkaJS(produceRequest(id, 1, 0, keyIn(1, 2)+want[id])))
			time.Sleep(time.Duration(id) * 4 * time.Millisecond) // to strike at different stages
			slow.append(likeKafkaJS(produceRequest(id, 0, 0, keyIn(1, 2)+want[id])))
			must(quick.frame())(t)
		}
		r.wantStored(want...)
	})
}

func TestAnOvertakenBatchThatMayRepeatAStoredOneIsNotCalledUnstored(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.propose(tallylog.SplitTopic(topic, 2))
		w, key := r.dial("p"), keyIn(1, 2)
		wantOffset(t, w.append(inEpoch(0, 0, 0, key+"a")), -1)
		wantOffset(t, w.insist(inEpoch(0, 1, 0, key+"b")), 1)
		wantCode(t, w.append(inEpoch(1, 0, 0, key+"a")).ErrorCode, kerr.UnknownServerError)
		wantCode(t, w.append(dated(5, inEpoch(2, 0, 0, key+"c"))).ErrorCode, kerr.InvalidRecord)
	})
}

func TestAnEqualSendAfterASplitIsStoredIfItsSequenceShowsThatItIsNew(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u, stays, moves := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated), keyIn(0, 2)+"fee", keyIn(1, 2)+"fee"
		wantOffset(t, r.dial("p").append(u.request(0, 0, stays, moves)), 0)
		r.propose(tallylog.SplitTopic(topic, 2))
		w := r.beside().dial("p")
		for sequence := range int32(3) {
			wantOffset(t, w.append(together(u.request(1, sequence, moves), u.request(0, 2+sequence, stays))), int64(sequence))
		}
		r.wantStored(slices.Repeat([]string{"fee"}, 8)...)
	})
}
