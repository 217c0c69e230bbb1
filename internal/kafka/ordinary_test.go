package kafka_test

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// These are programs that leave most settings as they are.

// spread appends events to all lanes evenly.
func (r *rig) spread(lanes, each, size int) {
	p := must(r.client.OpenProducer(r.Context(), ""))(r)
	for i := range lanes * each {
		must(p.Send(r.Context(), nil, tallylog.Event{Topic: topic, Lane: new(i % lanes), Value: make([]byte, size)}))(r)
	}
	must(0, p.Close(r.Context()))(r)
}

// fetchRequest asks for lanes from 0 on, each from its offset.
func fetchRequest(offsets ...int64) *kmsg.FetchRequest {
	q := &kmsg.FetchRequest{Version: 12, SessionEpoch: -1, MaxBytes: 50 << 20, MaxWaitMillis: 500, Topics: []kmsg.FetchRequestTopic{{Topic: topic}}}
	for lane, offset := range offsets {
		q.Topics[0].Partitions = append(q.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{Partition: int32(lane), FetchOffset: offset, PartitionMaxBytes: 1 << 20})
	}
	return q
}

// fetchOn returns the lane of each record in an answer, and moves the request's offsets past them.
func (w *wire) fetchOn(q *kmsg.FetchRequest) (lanes []int32) {
	for _, a := range ask[*kmsg.FetchResponse](w, q).Topics[0].Partitions {
		wantCode(w, a.ErrorCode, nil)
		at := &q.Topics[0].Partitions[a.Partition].FetchOffset
		fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: *at}, &a, kgo.DefaultDecompressor(), nil)
		*at, lanes = *at+int64(len(fetched.Records)), append(lanes, slices.Repeat([]int32{a.Partition}, len(fetched.Records))...)
	}
	return lanes
}

// Like Java's, each heeds a rebalance and commits only between polls.
func TestSlowListenersThatComeOneByOneRepeatNothing(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes, each = 6, 500
		r := newRig(t, tallytest.Config{Lanes: lanes}, quietly)
		r.spread(lanes, each, 10)
		var calls atomic.Int64
		var programs sync.WaitGroup
		for i := range 3 {
			client := r.franz(kgo.ClientID(fmt.Sprint("listener-", i)), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll())
			programs.Go(func() {
				for t.Context().Err() == nil {
					records := client.PollRecords(t.Context(), 500).Records()
					time.Sleep(time.Duration(len(records)) * 30 * time.Millisecond)
					calls.Add(int64(len(records)))
					_ = client.CommitRecords(t.Context(), records...) // a failure shows as repeats
					client.AllowRebalance()
				}
			})
			t.Cleanup(programs.Wait)
			time.Sleep(time.Second)
		}
		eventually(t, "all is committed", func() bool {
			time.Sleep(time.Second)
			return !slices.ContainsFunc(r.group().Lanes, func(l tallylog.GroupLane) bool { return l.Committed < each })
		})
		if calls.Load() != lanes*each {
			t.Errorf("%d calls handled %d records", calls.Load(), lanes*each)
		}
	})
}

func TestAQuickConsumerSoonGetsLargeAnswers(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const events = 50_000
		r := newRig(t, tallytest.Config{Lanes: 1}, func(r *rig) { r.distance = 50 * time.Millisecond })
		r.spread(1, events, 0)
		c, q, answers := r.join("quick", group), fetchRequest(0), 0
		for at := &q.Topics[0].Partitions[0].FetchOffset; *at < events; answers++ {
			c.fetchOn(q)
			wantCode(t, c.commit(*at), nil)
		}
		if answers > 50 {
			t.Errorf("it took %d answers", answers)
		}
	})
}

func TestCommitsThatAreSentTogetherShareTheirBlocks(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const events, trip = 500, 50 * time.Millisecond
		r := newRig(t, tallytest.Config{Lanes: 1}, func(r *rig) { r.distance = trip })
		r.spread(1, events, 0)
		c, q := r.join("async", group), fetchRequest(0)
		for q.Topics[0].Partitions[0].FetchOffset < events {
			c.fetchOn(q)
		}
		began := time.Now()
		var sending sync.WaitGroup
		defer sending.Wait()
		sending.Go(func() {
			for offset := range int64(events) {
				c.send(c.commitRequest(offset + 1))
			}
			c.send(&kmsg.OffsetFetchRequest{Version: 5, Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{0}}}})
		})
		for range events {
			answer := &kmsg.OffsetCommitResponse{Version: 9}
			c.receive(answer)
			wantCode(t, answer.Topics[0].Partitions[0].ErrorCode, nil)
		}
		after := &kmsg.OffsetFetchResponse{Version: 5}
		if c.receive(after); after.Topics[0].Partitions[0].Offset != events || time.Since(began) > 20*trip {
			t.Errorf("after %v the offset is %d", time.Since(began), after.Topics[0].Partitions[0].Offset)
		}
		r.wantCommitted(events)
	})
}

func TestLibrdkafkaIsGivenAHeartbeatIntervalThatOutlastsACommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		request := &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: group, MemberID: "m", SubscribedTopicNames: []string{topic}}
		answer := ask[*kmsg.ConsumerGroupHeartbeatResponse](newRig(t, tallytest.Config{Lanes: 1}).dialWith("librdkafka", "2.14.0"), request)
		if wantCode(t, answer.ErrorCode, nil); answer.HeartbeatIntervalMillis < 1000 {
			t.Errorf("it is %d ms", answer.HeartbeatIntervalMillis)
		}
	})
}

// librdkafka fetches a whole backlog ahead, and works through it in the order that it came.
func TestEveryLaneOfABacklogGetsItsTurn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes, each = 64, 100
		r := newRig(t, tallytest.Config{Lanes: lanes})
		r.spread(lanes, each, 100)
		c, q := r.join("c", group), fetchRequest(make([]int64, lanes)...)
		for len(c.lanes) < lanes {
			c.rejoin()
		}
		var order []int32
		for time.Sleep(time.Second); len(order) < lanes*each; time.Sleep(10 * time.Millisecond) {
			order = append(order, c.fetchOn(q)...)
		}
		for part := range slices.Chunk(order, len(order)/4) {
			if served := len(slices.Compact(slices.Sorted(slices.Values(part)))); served < lanes {
				t.Errorf("a quarter of the records are of only %d lanes", served)
			}
		}
	})
}

// It measures the whole process, so no other test may run beside it.
func TestSlowConsumersShareOneBoundOnMemory(t *testing.T) {
	skipIfShort(t)
	for _, size := range []int{10 << 10, 900 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			const consumers, lanes, backlog = 48, 32, 32 << 20
			config := tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}}}}
			for i := range consumers {
				config.Groups = append(config.Groups, tallylog.GroupConfig{Name: fmt.Sprint("g", i), Topic: topic, Members: []string{"*"}})
			}
			r := newRig(t, config, quietly)
			r.spread(lanes, backlog/lanes/size, size)
			before := liveMiB()
			for _, g := range config.Groups {
				c, q := r.join(g.Name, g.Name), fetchRequest(make([]int64, lanes)...)
				eventually(t, "it gets a record", func() bool { return len(c.fetchOn(q)) > 0 })
			}
			time.Sleep(time.Second)
			liveMiB() // which leaves pooled buffers to the next collection
			if held := liveMiB() - before; held > 900 {
				t.Errorf("they hold %d MiB", held)
			} else {
				t.Logf("they hold %d MiB", held)
			}
		})
	}
}

func TestAStaticMemberFencesItsFrozenTwin(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		join := func(clientID, instance string) *classic {
			w, request := r.dial(clientID), joinRequest(group, "", topic, nil)
			request.InstanceID = &instance
			joined := ask[*kmsg.JoinGroupResponse](w, request)
			wantCode(t, joined.ErrorCode, nil)
			return &classic{wire: w, group: group, id: joined.MemberID, generation: joined.Generation}
		}
		frozen := join("old", "pod-1")
		frozen.awaitLanes()
		began := time.Now()
		twin := join("new", "pod-1")
		if twin.awaitLanes(); time.Since(began) > time.Second {
			t.Errorf("the lane took %v to move", time.Since(began))
		}
		wantCode(t, frozen.heartbeat(), kerr.FencedInstanceID)
		wantCode(t, frozen.commit(0), kerr.FencedInstanceID)
		wantCode(t, ask[*kmsg.JoinGroupResponse](frozen.wire, joinRequest(group, frozen.id, topic, nil)).ErrorCode, kerr.FencedInstanceID)
		join("other", "pod-2")
		wantCode(t, twin.commit(0), nil)
	})
}

func TestAFetchWaitsForItsLeastBytesButNotBesideABacklog(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w, q := r.dial("reader"), fetchRequest(0)
		q.MaxWaitMillis = 2000
		timed := func(least int32) (records int, took time.Duration) {
			q.MinBytes = least
			began := time.Now()
			return len(w.fetchOn(q)), time.Since(began)
		}
		r.spread(1, 5, 100)
		if records, took := timed(1000); records != 5 || took < 2*time.Second {
			t.Errorf("with too few bytes, %d records came after %v", records, took)
		}
		r.spread(1, 10, 100)
		if records, took := timed(1000); records != 10 || took > time.Second {
			t.Errorf("with enough, %d records came after %v", records, took)
		}
		r.spread(1, 8000, 1000)
		if records, took := timed(4 << 20); records == 0 || took > time.Second {
			t.Errorf("beside a backlog, %d records came after %v", records, took)
		}
	})
}

func TestAFetchSessionTellsOnlyOfLanesWithNews(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 4})
		w, first := r.dial("reader"), fetchRequest(0, 0, 0, 0)
		first.SessionEpoch = 0
		opened := ask[*kmsg.FetchResponse](w, first)
		if opened.SessionID == 0 || len(opened.Topics[0].Partitions) != 4 {
			t.Fatalf("the first answer is %+v", opened)
		}
		next := &kmsg.FetchRequest{Version: 12, SessionID: opened.SessionID, MaxBytes: 1 << 20, MaxWaitMillis: 500}
		wantNews := func(want ...int32) {
			t.Helper()
			next.SessionEpoch++
			answer := ask[*kmsg.FetchResponse](w, next)
			var lanes []int32
			for _, one := range answer.Topics {
				for _, p := range one.Partitions {
					lanes = append(lanes, p.Partition)
				}
			}
			if wantCode(t, answer.ErrorCode, nil); !slices.Equal(lanes, want) {
				t.Errorf("answer %d has lanes %v, want %v", next.SessionEpoch, lanes, want)
			}
		}
		wantNews()
		r.fill(2, tallylog.Event{})
		wantNews(2)
		wantNews(2) // since it has not moved on
		next.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{Topic: topic, Partitions: []int32{2}}}
		wantNews()
		wantCode(t, ask[*kmsg.FetchResponse](w, next).ErrorCode, kerr.InvalidFetchSessionEpoch)
		wantCode(t, ask[*kmsg.FetchResponse](r.dial("reader"), next).ErrorCode, kerr.FetchSessionIDNotFound)
	})
}

func TestANumberedBatchIsStoredThoughItsClientHangsUpFirst(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.distance = 300 * time.Millisecond })
		w := r.dialWith("librdkafka", "2.0.2")
		id := ask[*kmsg.InitProducerIDResponse](w, &kmsg.InitProducerIDRequest{Version: 1}).ProducerID
		w.send(produceRequest(id, 0, 0, "a"))
		time.Sleep(10 * time.Millisecond)
		must(0, w.Close())(t)
		time.Sleep(10 * time.Second)
		if stored := len(r.stored()); stored != 1 {
			t.Fatalf("%d records are stored", stored)
		}
		wantOffset(t, r.dialWith("librdkafka", "2.0.2").produce(id, 0, 0, "a"), 0)
	})
}

func TestAConsumerThatAwaitsEachLanesCommitKeepsUpWithManyLanes(t *testing.T) {
	commitLaneByLane(t, 64)
}

func TestAConsumerThatAwaitsEachLanesCommitGetsRoundAWideTopicInTheStallAge(t *testing.T) {
	known.Bug(t)
	commitLaneByLane(t, 512)
}

// commitLaneByLane works as KafkaJS does, on 512 records a second. A commit takes about 40 ms.
func commitLaneByLane(t *testing.T, lanes int) {
	madeup.Test(t, func(t *testing.T) {
		const seconds = 10
		each := 512 / lanes
		r := newRig(t, tallytest.Config{Lanes: lanes}, func(r *rig) { r.distance = 20 * time.Millisecond })
		c, fetcher, request := r.join("c", group), r.dial("c"), fetchRequest(make([]int64, lanes)...)
		var feeding sync.WaitGroup
		defer feeding.Wait()
		feeding.Go(func() {
			for range seconds {
				r.spread(lanes, each, 0)
				time.Sleep(time.Second)
			}
		})
		began, handled, longest := time.Now(), 0, time.Duration(0)
		for handled < lanes*seconds*each && time.Since(began) < 2*seconds*time.Second {
			got, came := fetcher.fetchOn(request), time.Now()
			handled += len(got)
			for _, lane := range slices.Compact(got) {
				commit := c.commitRequest(request.Topics[0].Partitions[lane].FetchOffset)
				commit.Topics[0].Partitions[0].Partition = lane
				wantCode(t, ask[*kmsg.OffsetCommitResponse](c.wire, commit).Topics[0].Partitions[0].ErrorCode, nil)
			}
			longest = max(longest, time.Since(came))
		}
		if late := time.Since(began) - seconds*time.Second; late > 5*time.Second || longest > 2*time.Second {
			t.Errorf("it was done %v after the last record, and one answer took it %v", late, longest)
		}
	})
}

func TestAConsumerThatWaitsForManyBytesGetsItsFewRecordsInTimeToKeepItsLane(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		c, request := r.join("c", group), fetchRequest(0)
		request.MinBytes, request.MaxWaitMillis = 10_000, 10_000
		r.fill(0, tallylog.Event{})
		began := time.Now()
		if got := c.fetchOn(request); len(got) != 1 || time.Since(began) > time.Second {
			t.Errorf("it got %d records after %v", len(got), time.Since(began))
		}
	})
}

// poller polls 32 lanes as Java does, with one answer fetched ahead, and commits after each poll.
type poller struct {
	poll, lane, record time.Duration
	topics, events     int
	within, longest    time.Duration // all its polls, and one of them if that is not the stall age
	singles            int           // polls of one record, before the backlog
	hangs              []int         // the polls that take 6 s, whatever their size
}

func TestAProgramWhoseLanesTakeNearlyTheStallAgeGetsLargeAnswers(t *testing.T) {
	poller{lane: 140 * time.Millisecond, events: 40, within: 90 * time.Second}.drain(t)
}

func TestAnswersFitWhatAProgramSpendsOnEachPollLaneAndRecord(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]poller{
		"a poll takes just under a turn":  {poll: 950 * ms, events: 100, within: 25 * time.Second},
		"a poll takes just over a turn":   {poll: 1020 * ms, events: 100, within: 30 * time.Second},
		"a poll takes four turns":         {poll: 4000 * ms, events: 20, within: 70 * time.Second},
		"the first polls have one record": {poll: 3000 * ms, singles: 3, events: 10, within: 50 * time.Second},
		"each lane has a cost":            {lane: 50 * ms, events: 100, within: 25 * time.Second},
		"each lane has a high cost":       {lane: 100 * ms, events: 40, within: 50 * time.Second},
		"most topics are quiet":           {poll: 300 * ms, topics: 3, events: 100, within: 10 * time.Second},
		"each record has a cost":          {record: 30 * ms, events: 20, within: 21 * time.Second},
		"a poll takes nearly all five":    {poll: 4600 * ms, events: 40, within: 50 * time.Second},
		"it naps for two stall ages":      {poll: 10 * time.Second, events: 40, within: 70 * time.Second, longest: 11 * time.Second},
		"its database hangs for a while":  {record: 30 * ms, hangs: []int{8, 9, 10, 11}, events: 60, within: 90 * time.Second, longest: 6 * time.Second},
		"each record has a high cost":     {record: 140 * ms, events: 20, within: 95 * time.Second},
		"both have":                       {poll: 2000 * ms, record: 10 * ms, events: 40, within: 60 * time.Second},
	} {
		t.Run(name, c.drain)
	}
}

func (c poller) drain(t *testing.T) {
	const lanes = 32
	madeup.Test(t, func(t *testing.T) {
		topics := []string{topic, "b", "c", "d"}[:1+c.topics]
		r := newRig(t, groupOver(lanes, topics...))
		if c.singles == 0 {
			r.spread(lanes, c.events, 0)
		}
		member, join := &classic{wire: r.dial("c"), group: group}, joinRequest(group, "", topic, nil)
		join.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{Topics: topics}).AppendTo(nil)
		joined := ask[*kmsg.JoinGroupResponse](member.wire, join)
		member.id, member.generation = joined.MemberID, joined.Generation
		ask[*kmsg.SyncGroupResponse](member.wire, &kmsg.SyncGroupRequest{Group: group, MemberID: member.id, Generation: member.generation})

		fetcher, request, commit := r.dial("c"), fetchRequest(make([]int64, lanes)...), member.commitRequest(0)
		offsets := make([]kmsg.OffsetCommitRequestTopicPartition, lanes)
		commit.Topics[0].Partitions = offsets
		for lane := range offsets {
			offsets[lane].Partition = int32(lane)
		}
		for single := range c.singles {
			r.fill(0, tallylog.Event{})
			offsets[0].Offset += int64(len(fetcher.fetchOn(request)))
			time.Sleep(c.poll)
			wantCode(t, ask[*kmsg.OffsetCommitResponse](member.wire, commit).Topics[0].Partitions[0].ErrorCode, nil)
			if single == c.singles-1 {
				r.spread(lanes, c.events, 0)
			}
		}
		began, handled, sizes := time.Now(), 0, []int{}
		for ahead := fetcher.fetchOn(request); handled < lanes*c.events; {
			polled := ahead
			ahead, handled, sizes = fetcher.fetchOn(request), handled+len(polled), append(sizes, len(polled))
			for _, lane := range polled {
				offsets[lane].Offset++
			}
			takes := c.poll + c.record*time.Duration(len(polled)) + c.lane*time.Duration(len(slices.Compact(polled)))
			if slices.Contains(c.hangs, len(sizes)) {
				time.Sleep(6*time.Second - takes)
			}
			if time.Sleep(takes); takes >= cmp.Or(c.longest, 5*time.Second) || time.Since(began) > c.within {
				t.Fatalf("after %v, the polls have had %v records, and the last took %v", time.Since(began), sizes, takes)
			}
			wantCode(t, ask[*kmsg.OffsetCommitResponse](member.wire, commit).Topics[0].Partitions[0].ErrorCode, nil)
		}
	})
}
