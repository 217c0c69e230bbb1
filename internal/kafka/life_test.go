package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// These show that a worker exists only while a client is behind it, and that a client without one gets none of its group's events.

func TestARefusedConsumerThatKeepsItsPartitionsGetsNothingForAsLongAsItFetches(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		r := patientPair(t, 1, log.instead)
		c := r.joinBoth("c")
		refuse := func() {
			wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("c"), joinRequest(group, c.id, topic, []int32{0})).ErrorCode, kerr.InconsistentGroupProtocol)
		}
		refuse()
		replica := joinRequest(group, "", topic, nil)
		wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("c"), replica).ErrorCode, kerr.InconsistentGroupProtocol)
		r.fill(0, tallylog.Event{})
		for range 3 {
			r.dial("c").wantFetched(topic, 0, 0, 0)
			time.Sleep(30 * time.Second)
		}
		if !log.has("a consumer with its client id was refused") {
			t.Error("the log does not say why")
		}
		r.dial("reader").wantFetched(topic, 0, 0, 1)

		r.crash()
		c.id = ""
		refuse()
		r.dial("c").wantFetched(topic, 0, 0, 0)

		c = r.joinBoth("c")
		c.wantFetched(topic, 0, 0, 1)
		ask[*kmsg.LeaveGroupResponse](c.wire, &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id})
		r.dial("c").wantFetched(topic, 0, 0, 1)
	})
}

func TestARefusedConsumerGetsNoCommittedEventBetweenARestartAndItsNextJoin(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		c := r.join("c", group)
		wantCode(t, ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, c.id, "other", nil)).ErrorCode, kerr.InconsistentGroupProtocol)
		r.fill(0, tallylog.Event{})
		heir := r.join("heir", group)
		heir.one(0)
		wantCode(t, heir.commit(1), nil)
		r.whileDown(func() {})
		r.dial("c").wantFetched(topic, 0, 0, 0)
		r.dial("reader").wantFetched(topic, 0, 0, 1)
	})
}

func TestARefusedKIP848ConsumerGetsNothingUntilItHasLetGo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, tallylog.Event{})
		w, other := r.dial("c"), []string{"other"}
		joined := w.subscribe(group, 0, []string{topic}, nil)
		wantCode(t, w.subscribe(group, joined.MemberEpoch, other, nil).ErrorCode, kerr.InvalidRequest)
		w.wantFetched(topic, 0, 0, 0)
		wantCode(t, w.subscribe(group, 0, other, nil).ErrorCode, kerr.InvalidRequest)
		w.wantFetched(topic, 0, 0, 1)
	})
}

func TestAJoinThatItsClientHasDroppedLeavesNoWorker(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		c := &classic{wire: r.dial("c"), group: group}
		wantCode(t, ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, "", topic, nil)).ErrorCode, nil)
		c.rejoin()
		time.Sleep(time.Second)
		if c.rejoin(); len(c.lanes) != 2 || len(r.group().Workers) != 1 {
			t.Errorf("it has the lanes %v, and the group has %d workers", c.lanes, len(r.group().Workers))
		}
		// A connection may carry several consumers.
		(&classic{wire: c.wire, group: group}).rejoin()
		if len(r.group().Workers) != 2 {
			t.Error("a consumer that has synced was ended by another's join")
		}
	})
}

func TestAStaticMemberMayTakeLongOverItsJoinButEndsSoonAfterItsHeartbeats(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w, request := r.dial("c"), joinRequest(group, "", topic, nil)
		request.InstanceID = new("one")
		joined := ask[*kmsg.JoinGroupResponse](w, request)
		c := &classic{wire: w, group: group, id: joined.MemberID}
		time.Sleep(12 * time.Second) // as a program does that polls seldom
		c.awaitLanes()
		time.Sleep(12 * time.Second)
		for range 4 {
			wantCode(t, c.heartbeat(), nil)
			time.Sleep(4 * time.Second)
		}
		if time.Sleep(6 * time.Second); len(r.group().Workers) > 0 {
			t.Error("its worker is still in the group")
		}
	})
}

func TestAConsumerThatMustJoinAgainIsKeptWaitingByNoFetch(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		c, quiet, request := r.join("c", group), r.dial("c"), fetchRequest(0)
		request.MinBytes, request.MaxWaitMillis = 1, 9000
		quiet.send(request)
		(&classic{wire: r.dial("newcomer"), group: group}).rejoin()
		wantCode(t, c.heartbeat(), kerr.RebalanceInProgress)
		told := time.Now()
		quiet.receive(request.ResponseKind())
		if quiet.fetchOn(request); time.Since(told) > time.Second {
			t.Errorf("the fetch that was waiting and the next took %v", time.Since(told))
		}
		c.lanes = nil
		c.rejoin()
		request.Topics[0].Partitions[0].Partition, told = c.lanes[0], time.Now()
		if ask[*kmsg.FetchResponse](quiet, request); time.Since(told) < 9*time.Second {
			t.Errorf("once it has joined, a quiet lane's fetch waits for only %v", time.Since(told))
		}
	})
}
