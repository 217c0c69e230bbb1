package kafka_test

// The first tests stand for a consumer whose join the gateway has no note of, as when it comes from another
// gateway, and that fetched for all its probation and got no heartbeat through.

import (
	"testing"
	"time"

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
	t.Parallel()
	r, c := readOnAfterRestart(t)
	c.one(0)
	wantCode(t, c.commit(1), kerr.RebalanceInProgress)
	c.lanes = nil
	c.awaitLanes()
	wantSkippedRecordUncommitted(r, c)
}

func TestRecordThatCameWithNoEpochCannotBeCommittedAfterAnotherRestart(t *testing.T) {
	t.Parallel()
	r, _ := readOnAfterRestart(t)
	r.crash()
	wantSkippedRecordUncommitted(r, r.join("c", group))
}

// Its fetches may be far behind its heartbeat, so what they get after that is no safer.
func TestLinkIsOnProbationAgainOnceAnUnknownMemberLikeItHasShownItself(t *testing.T) {
	t.Parallel()
	r := halfCommitted(t)
	fetcher := r.dial("stranger")
	wantEpoch(t, fetcher.soon(1))
	wantCode(t, (&classic{wire: r.dial("stranger"), group: group, id: "from before"}).heartbeat(), kerr.UnknownMemberID)
	r.fill(0, tallylog.Event{})
	if records, _ := fetcher.fetch(2, 1, time.Second); len(records) > 0 {
		t.Error("it got another record with no epoch")
	}
}

// Its requests are those of a reader, and then of a new consumer with the same client id.
func TestRecordThatCameWithNoEpochCannotBeCommittedByAConsumerThatForgotItsMemberID(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	wantEpoch(t, r.dial("c").one(0))
	wantSkippedRecordUncommitted(r, r.join("c", group))
}

// Its requests are those of the owner.
func TestProgramWithTheOwnersClientIDThatFetchesFirstGetsNoEpoch(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	r.join("same", group)
	wantEpoch(t, r.dial("same").soon(0))
}
