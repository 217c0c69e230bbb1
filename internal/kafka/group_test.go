package kafka_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// classic is a cooperative consumer that does only what a test says.
type classic struct {
	*wire
	group, id string
	lanes     []int32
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
	synced := ask[*kmsg.SyncGroupResponse](c.wire, &kmsg.SyncGroupRequest{Version: 3, Group: c.group, MemberID: joined.MemberID})
	var assignment kmsg.ConsumerMemberAssignment
	must(0, assignment.ReadFrom(synced.MemberAssignment))(c)
	c.id, c.lanes = joined.MemberID, nil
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
	return &classic{wire: w, group: group, id: joined.MemberID}
}

func (c *classic) awaitLanes() {
	eventually(c, "it has a lane", func() bool {
		c.rejoin()
		return len(c.lanes) > 0
	})
}

func (c *classic) heartbeat() int16 {
	return ask[*kmsg.HeartbeatResponse](c.wire, &kmsg.HeartbeatRequest{Version: 3, Group: c.group, MemberID: c.id}).ErrorCode
}

func (c *classic) commit(offset int64) int16 {
	request := &kmsg.OffsetCommitRequest{Version: 9, Group: c.group, MemberID: c.id, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}},
	}}
	return ask[*kmsg.OffsetCommitResponse](c.wire, request).Topics[0].Partitions[0].ErrorCode
}

// one fetches a single event of lane 0.
func (w *wire) one(offset int64) *kgo.Record {
	w.Helper()
	records, code := w.fetch(offset, 1, patience)
	wantCode(w, code, nil)
	return w.only(offset, records)
}

func (w *wire) only(offset int64, records []*kgo.Record) *kgo.Record {
	if w.Helper(); len(records) != 1 || records[0].Offset != offset {
		w.Fatalf("asked for the event at %d, and got %v", offset, records)
	}
	return records[0]
}

// second is one for a connection on probation, whose first fetch must get nothing however long it waits.
// Consumers with its client id then send the heartbeats that it also waits for. Time in which the
// gateway stood still does not count, and only a new fetch ends a probation, so it may need several.
func (w *wire) second(offset int64, alike ...*classic) *kgo.Record {
	w.Helper()
	records, code := w.fetch(offset, 1, 7*time.Second)
	if wantCode(w, code, nil); len(records) > 0 {
		w.Fatal("it was served during its probation")
	}
	eventually(w, "its probation ends", func() bool {
		for _, c := range alike {
			wantCode(w, c.heartbeat(), nil)
		}
		records, code = w.fetch(offset, 1, fetchWait)
		wantCode(w, code, nil)
		return len(records) > 0
	})
	return w.only(offset, records)
}

// insistUntilEpoch asks for an offset that must not be served, until that has cost the lane its epoch. The
// gateway does not look at a fetch while it has no lease, so a single one may change nothing.
func (r *rig) insistUntilEpoch(c *classic, offset int64, epoch uint64) {
	r.Helper()
	eventually(r, "the lane has a new epoch", func() bool {
		if records, code := c.fetch(offset, 1, 100*time.Millisecond); len(records) > 0 || code != 0 {
			r.Fatalf("it went on at offset %d, with %d records and the error %d", offset, len(records), code)
		}
		return r.group().Lanes[0].Epoch == epoch
	})
}

func wantEpoch(t testing.TB, r *kgo.Record, want ...string) {
	if t.Helper(); !slices.Equal(header(r, epochHeader), want) {
		t.Errorf("offset %d has epoch %q, want %q", r.Offset, header(r, epochHeader), want)
	}
}

func (r *rig) wantCommitted(want uint64) {
	if r.Helper(); r.group().Lanes[0].Committed != want {
		r.Errorf("%d is committed, want %d", r.group().Lanes[0].Committed, want)
	}
}

func TestCommitNeverPassesWhatWasServed(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 10)...)
	c := r.join("c", group)
	wantCode(t, c.commit(1), kerr.PolicyViolation)
	wantEpoch(t, c.one(0), "1")
	wantEpoch(t, c.one(1), "1")

	wantEpoch(t, r.dial("someone else").second(2))
	for _, offset := range []int64{3, 6, 10, 1 << 40, -1} {
		wantCode(t, c.commit(offset), kerr.PolicyViolation)
	}
	r.wantCommitted(0)

	wantCode(t, c.commit(2), nil)
	r.wantCommitted(2)
	wantEpoch(t, c.one(0), "1")
	wantCode(t, c.commit(1), nil)
	r.wantCommitted(2)
	outsider := classic{wire: c.wire, group: group}
	wantCode(t, outsider.commit(2), kerr.UnknownMemberID)
}

func TestProducerCannotForgeTheGatewaysHeaders(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{Headers: []tallylog.Header{{Name: epochHeader, Value: []byte("99")}, {Name: "tallylog-member", Value: []byte("bank-3")}}})
	got := r.join("c", group).one(0)
	if wantEpoch(t, got, "1"); !slices.Equal(header(got, "tallylog-member"), []string{"bank-1"}) {
		t.Errorf("the headers are %q", got.Headers)
	}
}

func TestLostLaneServesNothingUntilTheConsumerLetsGo(t *testing.T) {
	t.Parallel()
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
	wantEpoch(t, c.one(0), fmt.Sprint(r.group().Lanes[0].Epoch))
	r.wantCommitted(0)
}

func TestLaneMovesOnlyOnceItsOwnerHasLetGo(t *testing.T) {
	t.Parallel()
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
}

func TestTwoGroupsMayShareAClientID(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1, Groups: []tallylog.GroupConfig{{Name: "audit", Topic: topic, Members: []string{"*"}}}})
	const events = 40
	r.fill(0, slices.Repeat([]tallylog.Event{{Value: make([]byte, 100<<10)}}, events)...)
	for _, c := range []*classic{r.join("same", "audit"), r.join("same", group)} {
		for offset := range int64(events) {
			if got := header(c.one(offset), "tallylog-epoch."+c.group); len(got) != 1 {
				t.Fatalf("%s got offset %d with epoch %q", c.group, offset, got)
			}
		}
		r.wantCommitted(0)
		wantCode(t, c.commit(events), nil)
	}
	r.wantCommitted(events)
}

func TestJoinThatCannotWorkIsRefused(t *testing.T) {
	t.Parallel()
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
}

func TestLookingForAnUnknownGroupGetsTheReason(t *testing.T) {
	t.Parallel()
	w := newRig(t, tallytest.Config{}).dial("c")
	answer := ask[*kmsg.FindCoordinatorResponse](w, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "none"})
	if wantCode(t, answer.ErrorCode, kerr.InvalidGroupID); !strings.Contains(*answer.ErrorMessage, "tallylog group create") {
		t.Errorf("the message is %q", *answer.ErrorMessage)
	}
}

func TestKIP848ConsumerThatCommitsALostLaneIsToldThatItIsStale(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	c := &classic{wire: r.dial("c"), group: group, id: "id"}
	beat := &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: group, MemberID: c.id, SubscribedTopicNames: []string{topic}}
	told := func(lanes int) func() bool {
		return func() bool {
			answer := ask[*kmsg.ConsumerGroupHeartbeatResponse](c.wire, beat)
			beat.MemberEpoch = answer.MemberEpoch
			return answer.Assignment != nil && len(answer.Assignment.Topics) == lanes
		}
	}
	eventually(t, "it has the lane", told(1))
	c.one(0)
	must(r.cluster.TakeLane(t.Context(), group, 0))(t)
	eventually(t, "it has lost the lane", told(0))
	wantCode(t, c.commit(1), kerr.StaleMemberEpoch)
}

func TestSilentConsumerIsExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	frozen := r.joinBriefly("frozen")
	r.join("next", group)
	wantCode(t, frozen.heartbeat(), kerr.UnknownMemberID)
	wantCode(t, frozen.commit(0), kerr.UnknownMemberID)
}

func TestOutageGivesNoOffsetAndAcceptsNoCommit(t *testing.T) {
	t.Parallel()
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
}

func TestStoppedGatewayHandsItsLanesOver(t *testing.T) {
	t.Parallel()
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
}
