package kafka_test

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAConsumerDoesNotFollowItsGroupsNameToAnotherTopic(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{Value: []byte("payment")})
	c := r.join("a", group)
	c.one(0)

	admin := must(tallylog.Dial(t.Context(), r.cluster.AdminProfile()))(t)
	t.Cleanup(func() { must(0, admin.Close())(t) })
	all := []string{"*"}
	must(admin.Admin().Propose(t.Context(), "", tallylog.DeleteGroup(group),
		tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 1, Readers: all, Writers: all})))(t)
	must(admin.Admin().Propose(t.Context(), "", tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: "other", Members: all}, nil)))(t)

	eventually(t, "the consumer is stopped", func() bool { return errors.Is(kerr.ErrorForCode(c.heartbeat()), kerr.UnknownMemberID) })
	wantCode(t, c.commit(1), kerr.UnknownMemberID)
	if joined := ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, "", topic, nil)); joined.ErrorCode == 0 {
		t.Error("it joined again, though it subscribes to the old topic")
	}
	if info := r.group(); info.Lanes[0].Committed != 0 {
		t.Errorf("the new group is %+v", info)
	}
}

func (c *classic) joinWithItsID() int16 {
	return ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, c.id, topic, nil)).ErrorCode
}

func (r *rig) remakeGroup() {
	admin := must(tallylog.Dial(r.Context(), r.cluster.AdminProfile()))(r)
	must(admin.Admin().Propose(r.Context(), "", tallylog.DeleteGroup(group)))(r)
	must(admin.Admin().Propose(r.Context(), "", tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: topic, Members: []string{"*"}}, nil)))(r)
	must(0, admin.Close())(r)
}

// A client that is told that it is no member joins again with no word to its program.
func TestAConsumerIsNotLedIntoAGroupThatIsMadeAgain(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	c := r.join("a", group)
	r.remakeGroup()
	eventually(t, "its join is refused", func() bool { return c.joinWithItsID() != 0 })
	wantCode(t, c.heartbeat(), kerr.RebalanceInProgress)
	wantCode(t, c.joinWithItsID(), kerr.InvalidGroupID)
	r.join("a", group) // a new one gets in
	wantCode(t, c.joinWithItsID(), kerr.InvalidGroupID)
}

func TestAConsumerIsNotLedIntoAGroupThatWasMadeAgainWhileItsGatewayWasDown(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	c := r.join("a", group)
	r.stop()
	r.remakeGroup()
	r.start()
	c.wire = r.dial("a")
	wantCode(t, c.joinWithItsID(), kerr.InvalidGroupID)
}
