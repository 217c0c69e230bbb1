package kafka_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// classic is a cooperative consumer that does only what a test says.
type classic struct {
	*wire
	group, id  string
	generation int32
	lanes      []int32
}

func joinRequest(group, id, topic string, owned []int32) *kmsg.JoinGroupRequest {
	subscription := kmsg.ConsumerMemberMetadata{
		Version: 1, Topics: []string{topic}, OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: topic, Partitions: owned}},
	}
	return &kmsg.JoinGroupRequest{
		Version: 5, Group: group, MemberID: id, SessionTimeoutMillis: 300_000, ProtocolType: "consumer",
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "cooperative-sticky", Metadata: subscription.AppendTo(nil)}},
	}
}

// rejoin reports the lanes of the last assignment as owned, and takes the next.
func (c *classic) rejoin() {
	joined := ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(c.group, c.id, topic, c.lanes))
	wantCode(c, joined.ErrorCode, nil)
	synced := ask[*kmsg.SyncGroupResponse](c.wire, &kmsg.SyncGroupRequest{Version: 3, Group: c.group, MemberID: joined.MemberID, Generation: joined.Generation})
	var assignment kmsg.ConsumerMemberAssignment
	must(0, assignment.ReadFrom(synced.MemberAssignment))(c)
	c.id, c.generation, c.lanes = joined.MemberID, joined.Generation, nil
	for _, t := range assignment.Topics {
		c.lanes = t.Partitions
	}
}

func (r *rig) join(clientID, group string) *classic {
	c := &classic{wire: r.dial(clientID), group: group}
	c.awaitLanes()
	return c
}

// joinBriefly returns a consumer that expires in a second.
func (r *rig) joinBriefly(clientID string) *classic {
	w, request := r.dial(clientID), joinRequest(group, "", topic, nil)
	request.SessionTimeoutMillis = 1000
	joined := ask[*kmsg.JoinGroupResponse](w, request)
	wantCode(r, joined.ErrorCode, nil)
	return &classic{wire: w, group: group, id: joined.MemberID, generation: joined.Generation}
}

func (c *classic) awaitLanes() {
	eventually(c, "it has a lane", func() bool {
		c.rejoin()
		return len(c.lanes) > 0
	})
}

func (c *classic) heartbeat() int16 {
	return ask[*kmsg.HeartbeatResponse](c.wire, &kmsg.HeartbeatRequest{Version: 3, Group: c.group, MemberID: c.id, Generation: c.generation}).ErrorCode
}

func (c *classic) commitRequest(offset int64) *kmsg.OffsetCommitRequest {
	return &kmsg.OffsetCommitRequest{Version: 9, Group: c.group, MemberID: c.id, Generation: c.generation, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}},
	}}
}

func (c *classic) commit(offset int64) int16 {
	return ask[*kmsg.OffsetCommitResponse](c.wire, c.commitRequest(offset)).Topics[0].Partitions[0].ErrorCode
}

func (r *rig) wantCommitted(want uint64) {
	if r.Helper(); r.group().Lanes[0].Committed != want {
		r.Errorf("%d is committed, want %d", r.group().Lanes[0].Committed, want)
	}
}

// startAgain lets go of its lanes when it is asked to, and checks that it goes without them for an assignment.
func (c *classic) startAgain() {
	c.Helper()
	wantCode(c, c.heartbeat(), kerr.RebalanceInProgress)
	c.lanes = nil
	if c.rejoin(); len(c.lanes) > 0 {
		c.Fatal("it kept the lane, and so its position")
	}
	c.awaitLanes()
}

// newer is a consumer under KIP-848.
type newer struct{ *classic }

// beat reports the lanes of the last assignment as owned, and takes the next.
func (c newer) beat() int16 {
	request := &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: c.group, MemberID: c.id, MemberEpoch: c.generation, SubscribedTopicNames: []string{topic}}
	answer := ask[*kmsg.ConsumerGroupHeartbeatResponse](c.wire, request)
	if answer.ErrorCode == 0 {
		c.generation = answer.MemberEpoch
	}
	if answer.Assignment != nil {
		c.lanes = nil
		for _, t := range answer.Assignment.Topics {
			c.lanes = t.Partitions
		}
	}
	return answer.ErrorCode
}

func (c newer) await(lanes int) {
	eventually(c, fmt.Sprint("it has ", lanes, " lanes"), func() bool { return c.beat() == 0 && len(c.lanes) == lanes })
}

func (r *rig) allowSkips() {
	r.propose(tallylog.UpdateGroup(group, func(g *tallylog.GroupConfig) { g.AllowSkips = true }))
	r.dial("tool").listGroups() // so that the gateway has heard
}

func (w *wire) listGroups() int16 {
	return ask[*kmsg.ListGroupsResponse](w, &kmsg.ListGroupsRequest{Version: 3}).ErrorCode
}

func (r *rig) rejected() map[uint64]bool {
	rejected := map[uint64]bool{}
	for e, err := range r.client.Rejected(r.Context(), tallylog.HistoryFilter{Group: group}) {
		rejected[must(e, err)(r).Offset] = true
	}
	return rejected
}

func TestLaneMovesOnlyOnceItsOwnerHasLetGo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 2, Readers: []string{"*"}}}, Groups: []tallylog.GroupConfig{
			{Name: group, Topic: topic, Members: []string{"*"}, HandoffDeadline: tallylog.Duration{Duration: time.Hour}},
		}})
		old := r.join("old", group)
		wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("new"), joinRequest(group, "", topic, nil)).ErrorCode, nil)
		eventually(t, "it is asked to rejoin", func() bool { return old.heartbeat() == kerr.RebalanceInProgress.Code })
		old.rejoin()
		if lanes := r.group().Lanes; len(old.lanes) != 1 || lanes[0].Owner != lanes[1].Owner {
			t.Fatalf("it was told %v, and the lanes are %+v", old.lanes, lanes)
		}
		old.rejoin()
		eventually(t, "the lane moves", func() bool { return r.group().Lanes[1-old.lanes[0]].Epoch == 2 })
		wantCode(t, old.heartbeat(), nil)
		if kept := r.group().Lanes[old.lanes[0]]; kept.Epoch != 1 {
			t.Errorf("the other lane is %+v", kept)
		}
	})
}

func TestJoinThatCannotWorkIsRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Groups: []tallylog.GroupConfig{{Name: "theirs", Topic: topic, Members: []string{"bank-1"}}}})
		for request, want := range map[*kmsg.JoinGroupRequest]error{
			joinRequest("none", "", topic, nil):     kerr.InvalidGroupID,
			joinRequest("theirs", "", topic, nil):   kerr.GroupAuthorizationFailed,
			joinRequest(group, "", "other", nil):    kerr.InconsistentGroupProtocol,
			joinRequest(group, "gone", topic, nil):  kerr.UnknownMemberID,
			{Group: group, SessionTimeoutMillis: 1}: kerr.InvalidSessionTimeout,
		} {
			wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("c"), request).ErrorCode, want)
		}
		if workers := r.group().Workers; len(workers) > 0 {
			t.Errorf("the group has %v", workers)
		}
	})
}

func TestLookingForAnUnknownGroupGetsTheReason(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		w := newRig(t, tallytest.Config{}).dial("c")
		answer := ask[*kmsg.FindCoordinatorResponse](w, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "none"})
		if wantCode(t, answer.ErrorCode, kerr.InvalidGroupID); !strings.Contains(*answer.ErrorMessage, "tallylog group create") {
			t.Errorf("the message is %q", *answer.ErrorMessage)
		}
	})
}

func TestSilentConsumerIsExpired(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		frozen := r.joinBriefly("frozen")
		r.join("next", group)
		wantCode(t, frozen.heartbeat(), kerr.UnknownMemberID)
		wantCode(t, frozen.commit(0), kerr.UnknownMemberID)
	})
}

func TestStoppedGatewayHandsItsLanesOver(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.join("c", group)
		r.stop()
		var last tallylog.LaneMove
		for move, err := range r.client.Moves(t.Context(), tallylog.HistoryFilter{Group: group}) {
			last = must(move, err)(t)
		}
		if last.Cause != tallylog.CauseLeave {
			t.Errorf("the last move is %+v", last)
		}
	})
}

func TestGroupThatMayBeNewIsNotCalledUnknownInAnOutage(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{}, quietly, func(r *rig) { r.config.Timeout = 3 * time.Second })
		w := r.dial("c")
		eventually(t, "the gateway knows the topics", func() bool {
			return ask[*kmsg.ListGroupsResponse](w, &kmsg.ListGroupsRequest{Version: 3}).ErrorCode == 0
		})
		r.duringOutage(func() {
			wantCode(t, ask[*kmsg.JoinGroupResponse](w, joinRequest("new", "", topic, nil)).ErrorCode, kerr.CoordinatorLoadInProgress)
		})
	})
}

// sarama's heartbeats wait for the connection behind its questions, one for each new lane's start and end.
func TestConsumerThatAsksAboutItsNewLanesDoesNotExpire(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		const timeout = 4 * time.Second
		w, request := r.dial("c"), joinRequest(group, "", topic, nil)
		request.SessionTimeoutMillis = int32(timeout.Milliseconds())
		generation := w.joinForALane(request)
		for began := time.Now(); time.Since(began) < timeout+time.Second; time.Sleep(50 * time.Millisecond) {
			ask[*kmsg.ListOffsetsResponse](w, &kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{
				{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: -2}}},
			}})
		}
		wantCode(t, ask[*kmsg.HeartbeatResponse](w, &kmsg.HeartbeatRequest{Version: 3, Group: group, MemberID: request.MemberID, Generation: generation}).ErrorCode, nil)
	})
}

// joinForALane leaves the member's id in the request.
func (w *wire) joinForALane(request *kmsg.JoinGroupRequest) (generation int32) {
	eventually(w, "it has a lane", func() bool {
		joined := ask[*kmsg.JoinGroupResponse](w, request)
		request.MemberID, generation = joined.MemberID, joined.Generation
		synced := ask[*kmsg.SyncGroupResponse](w, &kmsg.SyncGroupRequest{Version: 3, Group: group, MemberID: request.MemberID, Generation: generation})
		var assignment kmsg.ConsumerMemberAssignment
		return assignment.ReadFrom(synced.MemberAssignment) == nil && len(assignment.Topics) > 0
	})
	return generation
}

func TestAConsumerDoesNotFollowItsGroupsNameToAnotherTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{Value: []byte("payment")})
		c := r.join("a", group)
		c.one(0)

		all := []string{"*"}
		r.propose(tallylog.DeleteGroup(group),
			tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 1, Readers: all, Writers: all}))
		r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: "other", Members: all}, nil))

		eventually(t, "the consumer is stopped", func() bool { return errors.Is(kerr.ErrorForCode(c.heartbeat()), kerr.UnknownMemberID) })
		wantCode(t, c.commit(1), kerr.UnknownMemberID)
		if joined := ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, "", topic, nil)); joined.ErrorCode == 0 {
			t.Error("it joined again, though it subscribes to the old topic")
		}
		if info := r.group(); info.Lanes[0].Committed != 0 {
			t.Errorf("the new group is %+v", info)
		}
	})
}

func TestLaneThatAConsumerStallsGoesToAnotherMemberFromItsCommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		all, second := []string{"*"}, tallylog.Duration{Duration: time.Second}
		r := newRig(t, tallytest.Config{
			Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}},
			Groups: []tallylog.GroupConfig{{Name: group, Topic: topic, Members: all, StallAge: second, HandoffDeadline: second}},
		}, quietly)
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("c", group)
		c.one(0)
		wantCode(t, c.commit(1), nil)
		c.one(1)

		first := make(chan uint64, 1)
		w := must(r.client.NewWorker(tallylog.WorkerConfig{Group: group}, func(_ context.Context, b tallylog.Batch) error {
			select {
			case first <- b.Events[0].Offset:
			default:
			}
			return nil
		}))(t)
		var running sync.WaitGroup
		running.Go(func() { _ = w.Run(t.Context()) }) // if it fails, it gets no event
		t.Cleanup(running.Wait)

		eventually(t, "it is asked for the lane", func() bool { return c.heartbeat() == kerr.RebalanceInProgress.Code })
		eventually(t, "the other member has it", func() bool { return len(first) > 0 })
		if offset := <-first; offset != 1 {
			t.Errorf("the next owner began at offset %d", offset)
		}
		wantCode(t, c.commit(2), kerr.RebalanceInProgress)
	})
}

func TestLostLaneServesNothingUntilTheConsumerLetsGo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("c", group)
		c.one(0)
		must(r.cluster.TakeLane(t.Context(), group, 0))(t)
		eventually(t, "it is asked to rejoin", func() bool { return c.heartbeat() == kerr.RebalanceInProgress.Code })
		if records, code := c.fetch(1, 1<<20, 100*time.Millisecond); len(records) > 0 || code != 0 {
			t.Errorf("got %d events and error %d from a lost lane", len(records), code)
		}
		wantCode(t, c.commit(1), kerr.RebalanceInProgress)
		if c.rejoin(); len(c.lanes) > 0 {
			t.Fatal("it kept the lane, and so its position, into a new epoch")
		}
		c.awaitLanes()
		c.one(0)
		r.wantCommitted(0)
	})
}

func TestKilledConsumersLanesMoveAfterOneMissedHeartbeat(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		killed := r.join("same", group)
		must(0, killed.Close())(t)
		began := time.Now()
		if r.join("same", group); time.Since(began) > 10*time.Second {
			t.Errorf("the lane moved after %v", time.Since(began))
		}
	})
}

func TestConsumerThatNeverJoinsAgainIsExpired(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		stuck := r.joinBriefly("stuck")
		eventually(t, "its heartbeats no longer keep it", func() bool { return stuck.heartbeat() == kerr.UnknownMemberID.Code })
	})
}

// Its fetches would count for no consumer, so it could never commit.
func TestMemberIDIsUnknownFromAnotherCaller(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		c := r.join("c", group)
		c.wire = r.dial("other")
		wantCode(t, c.heartbeat(), kerr.UnknownMemberID)
		wantCode(t, c.commit(0), kerr.UnknownMemberID)
	})
}

// librdkafka hangs up on a heartbeat that takes longer than their interval, which would end its join.
func TestKIP848ConsumerIsAnsweredWhileItsJoinGoesOn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1, Groups: []tallylog.GroupConfig{{Name: "theirs", Topic: topic, Members: []string{"bank-1"}}}}, quietly)
		c := newer{&classic{wire: r.dial("c"), group: group, id: "m"}}
		wantCode(t, c.listGroups(), nil)
		r.duringOutage(func() {
			for range 3 {
				began := time.Now()
				if wantCode(t, c.beat(), nil); time.Since(began) > 50*time.Millisecond {
					t.Errorf("a heartbeat took %v", time.Since(began))
				}
			}
		})
		eventually(t, "it joins without asking again", func() bool { return r.group().Lanes[0].Epoch > 0 })
		c.await(1)

		for name, want := range map[string]error{"none": kerr.InvalidGroupID, "theirs": kerr.GroupAuthorizationFailed} {
			var code int16
			c.group, c.generation = name, 0
			eventually(t, "it is refused", func() bool { code = c.beat(); return code != 0 })
			wantCode(t, code, want)
		}
	})
}

func TestAConsumerWorksInItsMembersOwnGroupUntilRetentionOvertakesIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const own = "bank-0/fraud"
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 2)...)
		if err := r.cluster.Client(0).Admin().ApplyOwn(t.Context(), tallylog.CreateGroup(tallylog.GroupConfig{Name: own, Topic: topic}, nil)); err != nil {
			t.Fatal(err)
		}
		c := r.join("a", own)
		c.one(0)
		wantCode(t, c.commit(1), nil)

		r.propose(tallylog.DeleteGroup(group), tallylog.UpdateTopic(topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = time.Second }))
		eventually(t, "the consumer is stopped", func() bool { return errors.Is(kerr.ErrorForCode(c.heartbeat()), kerr.UnknownMemberID) })
		wantCode(t, ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(own, "", topic, nil)).ErrorCode, kerr.TopicAuthorizationFailed)
	})
}

// Each of eight lanes gets ten records a second, and one of the two consumers can handle only 25.
func TestASlowConsumerShedsLanesToAQuickOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 8})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		for name, takes := range map[string]time.Duration{"slow": 40 * time.Millisecond, "quick": 0} {
			client := r.franz(kgo.ClientID(name), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), kgo.ServerSideBalancer(), kgo.AutoCommitInterval(time.Second))
			running.Go(func() {
				for ctx.Err() == nil {
					time.Sleep(takes * time.Duration(client.PollRecords(ctx, 5).NumRecords()))
				}
			})
		}
		producer := r.franz(kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))
		for range 120 {
			for range 8 {
				producer.Produce(ctx, &kgo.Record{Topic: topic}, nil)
			}
			time.Sleep(100 * time.Millisecond)
		}
		info, held := r.group(), map[string]int{}
		for _, w := range info.Workers {
			held[w.Name] = quorum.Count(info.Lanes, func(l tallylog.GroupLane) bool { return l.Owner == w.ID })
		}
		if held["slow"] == 0 || held["quick"] < 6 {
			t.Errorf("the consumers have %v lanes", held)
		}
	})
}
