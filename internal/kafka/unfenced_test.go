package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// readOnAfterRestart returns a consumer that got offset 0 with no epoch before it heard of a restart, and has joined again.
func readOnAfterRestart(t *testing.T) (*rig, *classic) {
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	wantEpoch(t, r.dial("c").one(0))
	wantCode(t, (&classic{wire: r.dial("c"), group: group, id: "from before"}).heartbeat(), kerr.UnknownMemberID)
	return r, r.join("c", group)
}

func TestCommitThatMayBeOfARecordWithNoEpochCostsOneEpochAndWaitsForALaterRecord(t *testing.T) {
	t.Parallel()
	r, c := readOnAfterRestart(t)
	wantEpoch(t, c.one(0), "1")
	wantCode(t, c.commit(1), kerr.RebalanceInProgress)
	r.wantCommitted(0)
	c.lanes = nil
	c.awaitLanes()
	wantEpoch(t, c.one(0), "2")
	wantCode(t, c.commit(1), kerr.PolicyViolation)
	wantEpoch(t, c.one(1), "2")
	wantCode(t, c.commit(2), nil)
}

func TestAnotherClientIDCanCommitARecordThatOneHadWithNoEpoch(t *testing.T) {
	t.Parallel()
	r, c := readOnAfterRestart(t)
	ask[*kmsg.LeaveGroupResponse](c.wire, &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id})
	other := r.join("other", group)
	other.one(0)
	wantCode(t, other.commit(1), nil)
}

// It was on the gateway's list during the reading, so that was another program's.
func TestConsumerThatExpiredAfterAReaderLikeItLosesOnlyOneCommit(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	wantEpoch(t, r.dial("c").one(0))
	old := r.joinBriefly("c")
	eventually(t, "it has expired", func() bool { return r.metric("consumers") == 0 })
	c := r.join("c", group)
	wantCode(t, old.heartbeat(), kerr.UnknownMemberID)
	c.one(0)
	wantCode(t, c.commit(1), kerr.RebalanceInProgress)
	c.lanes = nil
	c.awaitLanes()
	c.one(0)
	wantCode(t, c.commit(1), nil)
}

func TestCommitBeyondWhatWasReadAgainWithTheEpochIsAccepted(t *testing.T) {
	t.Parallel()
	_, c := readOnAfterRestart(t)
	wantEpoch(t, c.one(0), "1")
	wantEpoch(t, c.one(1), "1")
	wantCode(t, c.commit(2), nil)
}

func TestReadersWithTheOwnersClientIDCostItNoCommit(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	wantEpoch(t, r.dial("same").one(0))
	c := r.join("same", group)
	wantEpoch(t, c.one(0), "1")
	wantCode(t, c.commit(1), nil)
	wantEpoch(t, c.one(1), "1")
	wantEpoch(t, r.dial("same").second(1, c))
	wantCode(t, c.commit(2), nil)
}

func TestCommitAfterALostAnswerCannotPassItsRecordWithNoEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	c := r.join("c", group)
	c.one(0) // this answer never reaches the client
	lost := c.wire
	c.wire = r.dial("c")
	wantEpoch(t, c.second(0, &classic{wire: lost, group: group, id: c.id})) // a heartbeat was still on its way
	wantCode(t, c.heartbeat(), nil)
	must(0, lost.Close())(t)
	wantEpoch(t, c.soon(1), "1")
	wantCode(t, c.commit(2), kerr.RebalanceInProgress)
	r.wantCommitted(0)
	c.lanes = nil
	c.awaitLanes()
	wantSkippedRecordUncommitted(r, c)
}
