package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// rejoinedWithAnAnswer returns a consumer that has joined again after a restart, and still holds offset 0 of epoch 1.
func rejoinedWithAnAnswer(t *testing.T) (*rig, *classic) {
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, make([]tallylog.Event, 2)...)
	c := r.join("c", group)
	wantEpoch(t, c.one(0), "1")
	r.stop()
	r.start()
	c.wire = r.dial("c")
	wantCode(t, c.heartbeat(), kerr.UnknownMemberID)
	return r, r.join("c", group)
}

// kafka-python hands out an answer from before it joined again, and goes on from its end.
func TestConsumerThatGoesOnFromAnAnswerOfAnEarlierEpochIsSentBack(t *testing.T) {
	for name, goOn := range map[string]func(*rig, *classic){
		"it commits": func(_ *rig, c *classic) { wantCode(c, c.commit(1), kerr.RebalanceInProgress) },
		"it fetches": func(r *rig, c *classic) { r.insistUntilEpoch(c, 1, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, c := rejoinedWithAnAnswer(t)
			goOn(r, c)
			r.wantCommitted(0)
			c.lanes = nil
			c.awaitLanes()
			wantEpoch(t, c.one(0), "3")
			wantCode(t, c.commit(1), nil)
		})
	}
}

// It joins again only at its next poll, which may come long after its session has ended.
func TestConsumerThatIsSlowToJoinAgainIsSentBack(t *testing.T) {
	const session = 3 * time.Second
	for name, end := range map[string]func(*rig, *classic){
		"it left by itself": func(_ *rig, c *classic) {
			wantCode(c, ask[*kmsg.LeaveGroupResponse](c.wire, &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id}).ErrorCode, nil)
		},
		"it heard of a restart on another connection": func(r *rig, c *classic) {
			r.stop()
			r.start()
			c.wire = r.dial("c")
			wantCode(c, c.heartbeat(), kerr.UnknownMemberID)
			time.Sleep(session)
			c.wire = r.dial("c")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.fill(0, make([]tallylog.Event, 2)...)
			c := r.join("c", group)
			c.one(0)
			end(r, c)
			request := joinRequest(group, "", topic, nil)
			request.SessionTimeoutMillis, request.RebalanceTimeoutMillis = int32(session.Milliseconds()), 300_000
			c.id, c.lanes = ask[*kmsg.JoinGroupResponse](c.wire, request).MemberID, nil
			c.awaitLanes()
			wantCode(t, c.commit(1), kerr.RebalanceInProgress)
		})
	}
}

// readAhead asks for all of the lane, as a client does before its program has been through a kept answer.
func (c *classic) readAhead(version int16, sessionEpoch int32) (served bool) {
	const limit = 1 << 20
	request := &kmsg.FetchRequest{Version: version, SessionEpoch: sessionEpoch, MaxBytes: limit, MaxWaitMillis: int32(patience.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
		{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{LogStartOffset: -1, PartitionMaxBytes: limit}}},
	}}
	answer := ask[*kmsg.FetchResponse](c.wire, request).Topics[0].Partitions[0]
	wantCode(c, answer.ErrorCode, nil)
	return len(answer.RecordBatches) > 0
}

// Its program's fence refuses the kept answer, and its client drops the second copies. A later commit would pass them.
func TestReadAheadDoesNotHideThatAConsumerGoesOnFromAKeptAnswer(t *testing.T) {
	for name, client := range map[string]struct {
		version int16
		session int32
		kept    int64
	}{
		"any client":                             {12, 0, 2},
		"kafka-python 2.3, with one record":      {10, 0, 1},
		"the same, with no fetch sessions":       {10, -1, 1},
		"an older kafka-python, with one record": {4, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, c := rejoinedWithAnAnswer(t)
			c.readAhead(client.version, client.session)
			r.fill(0, tallylog.Event{})
			r.insistUntilEpoch(c, client.kept, 3)
			wantCode(t, c.commit(client.kept), kerr.RebalanceInProgress)
			c.lanes = nil
			c.awaitLanes()
			c.readAhead(client.version, client.session)
			if !c.readAhead(client.version, client.session) {
				t.Fatal("it is not served when it asks again")
			}
			wantEpoch(t, c.one(0), "3")
			wantCode(t, c.commit(1), nil)
		})
	}
}

func TestConsumerThatInsistsOnSeekingAfterARestartIsRefused(t *testing.T) {
	t.Parallel()
	_, c := rejoinedWithAnAnswer(t)
	eventually(t, "the seek is refused", func() bool {
		c.lanes = nil
		c.awaitLanes()
		_, code := c.fetch(1, 1, fetchWait)
		return code == kerr.TopicAuthorizationFailed.Code
	})
}

// Its client has fetched the record again. A program that has handled that copy sends the same requests.
func TestCommitIsNotCreditedToAnEpochInWhichTheProgramHandledNothing(t *testing.T) {
	known.Bug(t)
	r, c := rejoinedWithAnAnswer(t)
	wantEpoch(t, c.one(0), "2")
	if c.commit(1); r.group().Lanes[0].Committed != 0 {
		t.Error("the ledger credits epoch 2 with a record that the program had only in epoch 1")
	}
}

// joinAnew joins with no member id, as a client does that has forgotten its own.
func (c *classic) joinAnew(pollInterval time.Duration) {
	request := joinRequest(group, "", topic, nil)
	request.RebalanceTimeoutMillis = int32(pollInterval.Milliseconds())
	c.id, c.lanes = ask[*kmsg.JoinGroupResponse](c.wire, request).MemberID, nil
	c.awaitLanes()
}

func (c *classic) quit() {
	wantCode(c, ask[*kmsg.LeaveGroupResponse](c.wire, &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id}).ErrorCode, nil)
}

// restart leaves the client with a new connection.
func (c *classic) restart(r *rig) {
	r.stop()
	r.start()
	c.wire = r.dial("c")
}

func TestConsumerThatHeardItWasNoMemberBeforeARestartIsSentBack(t *testing.T) {
	const pollInterval = time.Second
	for name, forget := range map[string]func(*rig, *classic){
		"it was told": func(r *rig, c *classic) {
			c.restart(r)
			wantCode(c, c.heartbeat(), kerr.UnknownMemberID)
		},
		"its leave did not get through": func(*rig, *classic) {},
		"it left for passing its poll interval": func(_ *rig, c *classic) {
			time.Sleep(pollInterval)
			c.quit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.fill(0, make([]tallylog.Event, 2)...)
			c := &classic{wire: r.dial("c"), group: group}
			c.joinAnew(pollInterval)
			c.one(0)
			forget(r, c)
			c.restart(r)
			c.joinAnew(pollInterval)
			wantCode(t, c.commit(1), kerr.RebalanceInProgress)
		})
	}
}

func TestConsumerIsSentBackAfterARestartThoughAnotherLikeItJoinedFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, make([]tallylog.Event, 2)...)
	c := r.join("c", group)
	c.one(0)
	c.restart(r)
	r.join("c", group).quit()
	c.joinAnew(time.Hour)
	wantCode(t, c.commit(1), kerr.RebalanceInProgress)
}

func TestNewConsumerAfterARestartIsNotTakenForOneThatLeftInGoodOrder(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, make([]tallylog.Event, 2)...)
	c := &classic{wire: r.dial("c"), group: group}
	c.joinAnew(time.Hour)
	c.one(0)
	c.quit()
	c.restart(r)
	c.joinAnew(time.Hour)
	wantCode(t, c.commit(1), kerr.PolicyViolation)
}
