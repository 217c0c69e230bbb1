package kafka_test

// In each of these the gateway gets the same requests as in a case that must be answered otherwise.
// The first two stand for a consumer whose join the gateway has no note of, as when it comes from another
// gateway, and that fetched for all its probation and got no heartbeat through.

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// wantSkippedRecordUncommitted has the client fetch ahead, and its program commit the offset 0 that it had with no epoch.
func wantSkippedRecordUncommitted(r *rig, c *classic) {
	c.one(0)
	if c.commit(1); r.group().Lanes[0].Committed != 0 {
		r.Error("the record is committed, and the program only ever got it with no epoch")
	}
}

func TestRecordThatCameWithNoEpochCannotBeCommittedAtASecondTry(t *testing.T) {
	known.Bug(t)
	r, c := readOnAfterRestart(t)
	c.one(0)
	wantCode(t, c.commit(1), kerr.RebalanceInProgress)
	c.lanes = nil
	c.awaitLanes()
	wantSkippedRecordUncommitted(r, c)
}

func TestRecordThatCameWithNoEpochCannotBeCommittedAfterAnotherRestart(t *testing.T) {
	known.Bug(t)
	r, _ := readOnAfterRestart(t)
	r.crash()
	wantSkippedRecordUncommitted(r, r.join("c", group))
}

func TestProgramWithTheOwnersClientIDThatFetchesFirstGetsNoEpoch(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	r.join("same", group)
	wantEpoch(t, r.dial("same").soon(0))
}
