package kafka_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestCommitNeverPassesWhatWasSentToItsCaller(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 10)...)
		c := r.join("c", group)
		c.one(0)
		c.one(1)
		r.dial("someone else").one(2)
		wantCode(t, c.commit(3), kerr.RebalanceInProgress)
		c.startAgain()
		for _, offset := range []int64{3, 6, 10, 1 << 40, -1} {
			wantCode(t, c.commit(offset), kerr.PolicyViolation)
		}
		r.wantCommitted(0)

		wantCode(t, c.commit(2), nil)
		r.wantCommitted(2)
		outsider := classic{wire: c.wire, group: group}
		wantCode(t, outsider.commit(2), kerr.UnknownMemberID)
	})
}

func TestCommitBelowTheGroupsOffsetIsCountedAndIsRefusedToATool(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		log := new(logged)
		r := newRig(t, tallytest.Config{Lanes: 1}, log.instead)
		r.fill(0, make([]tallylog.Event, 2)...)
		c := r.join("c", group)
		c.one(0)
		c.one(1)
		wantCode(t, c.commit(2), nil)
		c.one(0)
		wantCode(t, c.commit(1), nil)
		if !log.has("moved nothing") {
			t.Error("the log does not say that the commit moved nothing")
		}
		wantCode(t, ask[*kmsg.LeaveGroupResponse](c.wire, &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id}).ErrorCode, nil)

		tool := r.join("tool", group)
		wantCode(t, tool.commit(0), kerr.PolicyViolation)
		wantCode(t, tool.commit(2), nil)
		if r.wantCommitted(2); r.metric("rewinds_total") != 2 || !log.has("never moves back") {
			t.Errorf("%v rewinds were counted, or the refusal was not logged", r.metric("rewinds_total"))
		}
	})
}

func TestCommitFromBeforeALanesGrantIsRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{})
		c := r.join("c", group)
		c.one(0)
		late := *c
		must(r.cluster.TakeLane(t.Context(), group, 0))(t)
		eventually(t, "it is asked to rejoin", func() bool { return c.heartbeat() == kerr.RebalanceInProgress.Code })
		c.lanes = nil
		c.awaitLanes()
		wantCode(t, late.commit(1), kerr.RebalanceInProgress)
		r.wantCommitted(0)
		wantCode(t, c.commit(1), nil) // from an answer that it had kept, and so in an epoch in which it handled nothing
	})
}

// librdkafka would retry STALE_MEMBER_EPOCH for its whole session, and Java's client does not expect REBALANCE_IN_PROGRESS.
func TestKIP848ConsumerIsNotToldToRetryACommitOfALaneThatItHasLost(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{})
		c := newer{&classic{wire: r.dial("c"), group: group, id: "id"}}
		c.await(1)
		c.one(0)
		must(r.cluster.TakeLane(t.Context(), group, 0))(t)
		c.await(0)
		wantCode(t, c.commit(1), kerr.UnknownMemberID)
		wantCode(t, c.beat(), nil)
	})
}

func (w *wire) commitLikeKafkaJS(lane int32) int16 {
	return ask[*kmsg.OffsetCommitResponse](w, &kmsg.OffsetCommitRequest{Version: 5, Group: group, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: lane, Offset: 1}}},
	}}).Topics[0].Partitions[0].ErrorCode
}

// It would otherwise spend 10 s on each lane's, with no heartbeat.
func TestKafkaJSIsToldToRetryOnlyItsFirstRefusedCommit(t *testing.T) {
	skipIfShort(t)
	madeup.Test(t, func(t *testing.T) {
		w := newRig(t, tallytest.Config{Lanes: 2}, quietly).dial("c")
		for range 2 {
			wantCode(t, w.commitLikeKafkaJS(0), kerr.NotCoordinator)
			time.Sleep(9 * time.Second)
			wantCode(t, w.commitLikeKafkaJS(1), kerr.UnknownMemberID)
		}
		time.Sleep(3 * time.Minute)
		wantCode(t, w.commitLikeKafkaJS(0), kerr.UnknownMemberID)
	})
}

func TestReadersWithAConsumersClientIDThatLeaveNoGapAreServedAtOnceAndCostItNothing(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 5)...)
		read := func(offsets ...int64) {
			t.Helper()
			reader := r.dial("same")
			for _, offset := range offsets {
				records, _ := reader.fetch(offset, 1, fetchWait)
				reader.only(offset, records)
			}
		}
		read(0, 1)
		paused := &classic{wire: r.dial("same"), group: group, id: "of an earlier gateway"}
		wantCode(t, paused.heartbeat(), kerr.UnknownMemberID)
		c := r.join("same", group)
		for offset := range int64(4) {
			r.dial("same").none(4)
			read(0, 1, 2, 3, 4)
			c.one(offset)
			wantCode(t, c.commit(offset+1), nil)
			wantCode(t, c.heartbeat(), nil)
		}
		if epoch := r.group().Lanes[0].Epoch; epoch != 1 {
			t.Errorf("the lane is in epoch %d", epoch)
		}
		must(0, c.Close())(t) // without a word, as a static member does
		read(4)
		time.Sleep(10 * time.Second) // until the gateway has ended it
		read(4)
		r.crash()
		read(4)
	})
}

// kafka-go takes an empty answer that comes early for a broken connection, and dials again. It can
// begin below the group's offset, if its program commits a record of the last generation just then.
func TestConsumerThatHasGoneBackIsServedByTheFirstFetchOfANewConnection(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("same", group)
		r.joinBriefly("same")
		c.one(0)
		wantCode(t, c.commit(1), nil)
		w := r.dial("same")
		for _, end := range []int64{-2, -1, -2, -1} {
			w.listOffset(0, end)
		}
		records, _ := w.fetch(0, 1, fetchWait)
		w.only(0, records)
	})
}

func TestFetchesCountThroughAnEagerRebalance(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 3)...)
		c, w := r.join("c", group), r.dial("c")
		w.one(0)
		wantCode(t, ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, c.id, topic, nil)).ErrorCode, nil)
		w.one(1) // as aiokafka does before its SyncGroup
		c.lanes = nil
		c.rejoin()
		w.one(2)
		if wantCode(t, c.commit(3), nil); len(r.rejected()) > 0 {
			t.Errorf("%v are rejected", r.rejected())
		}
	})
}

// kafka-python hands out an answer from before it joined again, and goes on from its end. Any
// client reads on until it hears of a restart.
func TestConsumerThatKeptItsPositionThroughARestartIsSentBack(t *testing.T) {
	for name, skips := range map[string]bool{"by default": false, "where it could skip": true} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			if r.fill(0, make([]tallylog.Event, 3)...); skips {
				r.allowSkips()
			}
			r.join("c", group).one(0)
			r.crash()
			r.dial("c").one(1)
			c := r.join("c", group)
			if records, _ := c.fetch(2, 1, fetchWait); len(records) > 0 != skips {
				t.Errorf("it got %d records", len(records))
			}
			wantCode(t, c.commit(3), kerr.RebalanceInProgress)
			wantCode(t, c.commit(3), kerr.RebalanceInProgress) // it was on its way
			r.wantCommitted(0)
			c.startAgain()
			c.one(0)
			c.one(1)
			c.one(2)
			if wantCode(t, c.commit(3), nil); len(r.rejected()) > 0 {
				t.Errorf("%v are rejected", r.rejected())
			}
		})
	}
}

// skipTo seeks in lane 0 and commits there, and does so again if it is sent back.
func (c *classic) skipTo(offset int64) (code int16) {
	for range 2 {
		_, code = c.fetch(offset, 1, 0)
		wantCode(c, code, nil)
		if code = c.commit(offset); code != kerr.RebalanceInProgress.Code {
			break
		}
		c.startAgain()
	}
	return code
}

func TestSkippingNeedsTheGroupsLeave(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 100)...)
		c := r.join("c", group)
		wantCode(t, c.skipTo(100), kerr.PolicyViolation) // as kcat -G -o end does
		r.wantCommitted(0)

		// If it meant no seek, it would otherwise never commit again.
		time.Sleep(15 * time.Second)
		wantCode(t, c.commit(100), kerr.PolicyViolation)
		c.startAgain()

		r.allowSkips()
		wantCode(t, c.skipTo(101), kerr.PolicyViolation) // the lane has no such end
		wantCode(t, c.skipTo(100), nil)
		r.wantCommitted(100)
	})
}

func TestOneFetchAtTheLanesEndIsASeek(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.allowSkips()
		c := r.join("c", group)
		r.fill(0, tallylog.Event{})
		wantCode(t, c.skipTo(c.listOffset(0, -1).Offset), nil)
	})
}

func TestEventsThatASeekPassesAreListedAsRejected(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.allowSkips()
		r.fill(0, make([]tallylog.Event, 600)...)
		c := r.join("c", group)
		c.one(1)
		wantCode(t, c.commit(2), kerr.RebalanceInProgress)
		c.startAgain()
		wantCode(t, c.commit(2), nil)
		c.one(500) // more than one commit can reject
		c.one(3)
		wantCode(t, c.commit(501), kerr.RebalanceInProgress)
		c.startAgain()
		wantCode(t, c.commit(502), kerr.PolicyViolation)
		wantCode(t, c.commit(501), nil)
		wantCode(t, c.skipTo(600), nil)
		r.wantCommitted(600)

		rejected := r.rejected()
		for offset := range uint64(600) {
			if served := offset == 1 || offset == 3 || offset == 500; served == rejected[offset] {
				t.Errorf("offset %d: served is %v, and so is rejected", offset, served)
			}
		}
	})
}

func TestSeekTooFarToListIsAnError(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.allowSkips()
		r.fill(0, make([]tallylog.Event, 20_000)...)
		c := r.join("c", group)
		wantCode(t, c.skipTo(19_999), kerr.PolicyViolation)
		c.one(0)
		r.wantCommitted(0)
	})
}

// Its worker's streams are all that it can serve from.
func TestGatewayThatMayNotReadServesConsumersAndGivesNoneAFatalError(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.roles = identity.Worker })
		r.fill(0, make([]tallylog.Event, 4)...)
		outdated := func(offset int64) {
			t.Helper()
			if records, code := r.dial("c").fetch(offset, 1, fetchWait); len(records) > 0 || !kerr.IsRetriable(kerr.ErrorForCode(code)) {
				t.Errorf("a fetch from %d got %d records and %v", offset, len(records), kerr.ErrorForCode(code))
			}
		}
		outdated(2)
		c := r.join("c", group)
		c.awaitRecall(r.dial("c")) // it may be the consumer's, with a position that it has kept
		c.startAgain()
		for _, offset := range []int64{0, 1, 2, 3, 0, 1} {
			c.one(offset)
		}
		wantCode(t, c.commit(1), nil)
		c.one(2)
		c.one(1)
		wantCode(t, c.commit(4), nil)
		time.Sleep(15 * time.Second)
		outdated(3) // kafka-go can begin below the group's offset
		c.startAgain()
	})
}

// Some programs commit and give lanes up only between polls. The group has its default stall age of 5 s.
func TestSlowPollCostsALaneAndItsCommitOnlyPastTheStallAge(t *testing.T) {
	for poll, want := range map[time.Duration]struct{ keepsLane, commits bool }{
		4800 * time.Millisecond: {true, true},
		5200 * time.Millisecond: {true, true}, // default commits, a little late
		6200 * time.Millisecond: {false, true},
		9800 * time.Millisecond: {false, false},
		time.Minute:             {false, false},
	} {
		madeup.Run(t, poll.String(), func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			c := r.join("slow", group)
			r.standBy()
			// A lane's first commit may take longer, and a member that has just joined cannot show that the poll is slow.
			r.fill(0, tallylog.Event{})
			c.one(0)
			wantCode(t, c.commit(1), nil)
			time.Sleep(10 * time.Second)
			kept := true
			for offset := int64(1); kept && offset < 6; offset++ {
				r.fill(0, tallylog.Event{})
				c.one(offset)
				time.Sleep(poll)
				if code := c.commit(offset + 1); (code == 0) != want.commits {
					t.Errorf("commit %d got %v", offset+1, kerr.ErrorForCode(code))
				}
				kept = c.heartbeat() == 0
			}
			if want.keepsLane && !kept {
				t.Error("it was asked for the lane")
			}
			eventually(t, "all is committed", func() bool { l := r.group().Lanes[0]; return l.Committed == l.End })
		})
	}
}

// Each of two members' programs polls for up to 500 records, takes 0.2 s for each, and then commits.
func TestConsumersThatPollSlowlyGetThroughABacklog(t *testing.T) {
	skipIfShort(t)
	madeup.Test(t, func(t *testing.T) {
		const backlog = 1500
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, backlog)...)
		var handled atomic.Int64
		var programs sync.WaitGroup
		for _, gateway := range []*rig{r, r.beside(func(r *rig) { r.member = 2 })} {
			programs.Go(func() {
				c := &classic{wire: gateway.dial("slow"), group: group}
				for r.group().Lanes[0].Committed < backlog && handled.Load() < 2*backlog {
					c.lanes = nil
					if c.rejoin(); len(c.lanes) == 0 {
						time.Sleep(time.Second)
						continue
					}
					for offset := int64(r.group().Lanes[0].Committed); offset < backlog && c.heartbeat() == 0; c.commit(offset) {
						records, _ := c.fetch(offset, 1<<20, fetchWait)
						records = records[:min(len(records), 500)]
						time.Sleep(time.Duration(len(records)) * 200 * time.Millisecond)
						handled.Add(int64(len(records)))
						offset += int64(len(records))
					}
				}
			})
		}
		programs.Wait()
		t.Logf("they handled %d records", handled.Load())
		r.wantCommitted(backlog)
	})
}

// standBy has another member's worker wait for lanes.
func (r *rig) standBy() {
	w := must(r.client.NewWorker(tallylog.WorkerConfig{Group: group}, func(context.Context, tallylog.Batch) error { return nil }))(r)
	var running sync.WaitGroup
	running.Go(func() { _ = w.Run(r.Context()) }) // if it fails, it commits nothing
	r.Cleanup(running.Wait)
}

func TestOutageGivesNoOffsetAndAcceptsNoCommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, func(r *rig) { r.config.Timeout = 3 * time.Second })
		r.fill(0, make([]tallylog.Event, 2)...)
		// The short timeout is for the outage, but a slow cluster can pass it before.
		c := &classic{wire: r.dial("c"), group: group}
		eventually(t, "it has joined", func() bool {
			joined := ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, "", topic, nil))
			c.id = joined.MemberID
			return joined.ErrorCode != kerr.CoordinatorLoadInProgress.Code
		})
		c.awaitLanes()
		wantCode(t, c.verdict(0), nil)
		must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
		tool, offsets := r.dial("tool"), &kmsg.OffsetFetchResponse{Version: 7}
		tool.send(&kmsg.OffsetFetchRequest{Version: 7, Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{0}}}})
		wantCode(t, c.commit(1), kerr.CoordinatorLoadInProgress)
		tool.receive(offsets)
		wantCode(t, offsets.ErrorCode, kerr.CoordinatorLoadInProgress)
		wantCode(t, offsets.Topics[0].Partitions[0].ErrorCode, kerr.CoordinatorLoadInProgress)
		if records, _ := c.fetch(1, 1, 50*time.Millisecond); len(records) > 0 {
			t.Error("an event was served without a lease")
		}
	})
}

// With a block for each, a consumer with many lanes would stall them however fast it was.
func TestLanesOfOneCommitDoNotWaitForEachOther(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 16
		r := newRig(t, tallytest.Config{Lanes: lanes})
		for lane := range lanes {
			r.fill(lane, tallylog.Event{})
		}
		c := r.join("c", group)
		eventually(t, "it has every lane", func() bool {
			c.rejoin()
			return len(c.lanes) == lanes
		})
		commit := kmsg.OffsetCommitRequestTopic{Topic: topic}
		for lane := range int32(lanes) {
			fetch := &kmsg.FetchRequest{Version: 12, MaxBytes: 1, MaxWaitMillis: int32(fetchWait.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
				{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: lane, PartitionMaxBytes: 1}}},
			}}
			eventually(t, "it is served", func() bool {
				return len(ask[*kmsg.FetchResponse](c.wire, fetch).Topics[0].Partitions[0].RecordBatches) > 0
			})
			commit.Partitions = append(commit.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: lane, Offset: 1})
		}
		ask[*kmsg.OffsetCommitResponse](c.wire, &kmsg.OffsetCommitRequest{Version: 9, Group: group, MemberID: c.id, Generation: c.generation, Topics: []kmsg.OffsetCommitRequestTopic{commit}})
		commits, blocks := 0, map[uint64]bool{}
		for entry, err := range r.cluster.Client(0).Ledger(t.Context(), tallylog.HistoryFilter{Group: group}) {
			blocks[must(entry, err)(t).Height] = true
			commits++
		}
		if commits != lanes || len(blocks) == lanes {
			t.Errorf("the commit of %d lanes has %d entries in the ledger, in %d blocks", lanes, commits, len(blocks))
		}
	})
}

// The gateway's member became a reader after the first event was sent.
func TestAConsumerIsNotLedPastAnEventThatOthersCanOpen(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{
			Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}}},
			Groups: []tallylog.GroupConfig{{Name: group, Topic: topic, Members: []string{"bank-1"}}},
		})
		r.fill(0, tallylog.Event{Value: []byte("for bank-1")})
		both := []string{"bank-0", "bank-1"}
		r.propose(
			tallylog.UpdateTopic(topic, func(c *tallylog.TopicConfig) { c.Readers = both }),
			tallylog.UpdateGroup(group, func(c *tallylog.GroupConfig) { c.Members = both }))
		r.fill(0, tallylog.Event{Value: []byte("for both")})
		r.crash()

		c := r.join("c", group)
		if records, code := c.fetch(0, 1<<20, patience); len(records) > 0 || !kerr.IsRetriable(kerr.ErrorForCode(code)) {
			t.Fatalf("the fetch gave %v, %v", records, kerr.ErrorForCode(code))
		}
		wantCode(t, c.commit(1), kerr.RebalanceInProgress)
		c.startAgain()
		wantCode(t, c.commit(1), kerr.PolicyViolation)
		r.wantCommitted(0)
		if got := r.dial("outsider").one(0); got.Value != nil || len(header(got, "tallylog-error")) != 1 {
			t.Errorf("a reader outside the group got %+v", got)
		}
		if got := r.dial("outsider").one(1); string(got.Value) != "for both" {
			t.Errorf("a later offset gave %q", got.Value)
		}
	})
}
