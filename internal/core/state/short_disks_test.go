package state_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

const ample = 1 << 40

// sends reports whether a batch is appended. One that waits keeps its sequence, and a question must foretell which it will be.
func sends(t *testing.T, l *statetest.Log, p *statetest.Producer, events ...lane.Fields) bool {
	t.Helper()
	restart(t, l)
	renewal := &wire.RenewProducer{Session: uint64(p.Session)}
	for _, e := range events {
		renewal.AwaitedTopics = append(renewal.AwaitedTopics, wire.PackIDs(uint64(e.Lane.Topic))...)
	}
	outcome := l.Execute(nil, l.Sign(p.Credential, &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: renewal}}))
	foretold := statetest.Result(outcome, 0).Refusal
	result := results(t, l.Send(p.Next(events...)))[0]
	if result.Refusal.GetCode() != foretold.GetCode() {
		t.Fatalf("a question got %v, and the batch %v", foretold, result)
	}
	if result.Status == wire.BatchResult_APPENDED {
		return true
	}
	wantRefusal(t, result.Refusal, wire.Refusal_LIMIT)
	p.Sequence--
	return false
}

func retentionOf(l *statetest.Log, topic wire.TopicID) *wire.TopicRetention {
	return describeTopic(l, topic).GetTopic().GetRetention()
}

func wantAllKept(t *testing.T, l *statetest.Log, topic wire.TopicID) {
	t.Helper()
	if starts := describeTopic(l, topic).GetTopic().Starts; slices.Max(starts) > 0 {
		t.Errorf("a lane of topic %d lost %d events", topic, slices.Max(starts))
	}
}

func shareSecondTopic(l *statetest.Log) {
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Topics[1].Writers = []uint32{0, 1} })...)
}

var quiet = lane.Fields{Lane: lane.ID{Topic: 2}}

// Each of its sends gets a step to itself, and so a list of all lanes.
func TestOnShortDisksListsOfLanesStopTheWriterThatAddsThemUntilThereIsRoom(t *testing.T) {
	l := besideABusyTopic()
	shareSecondTopic(l)
	eager, other, busy := l.OpenProducer(0, ""), l.OpenProducer(1, ""), l.OpenProducer(0, "")
	l.Room = megabyte / 2
	before, taken := retentionOf(l, 2).BesideBytes, 0
	for range 20 {
		if sends(t, l, eager, quiet) {
			taken++
		}
		if !sends(t, l, busy, large(1), large(1), large(1)) {
			t.Fatal("the busy topic waits")
		}
	}
	if r := retentionOf(l, 2); taken == 0 || taken > 5 || r.BesideBytes > before+megabyte/4 || !slices.Equal(r.HeldWriters, []uint32{0}) {
		t.Errorf("%d sends were taken, and from %d bytes beside its size the topic has come to %v", taken, before, r)
	}
	if held := idle(l, time.Second).Figures.Held; len(held) != 1 || held[0].Topic != 2 || held[0].All || !slices.Equal(held[0].Writers, []uint32{0}) {
		t.Errorf("status is told of %v", held)
	}
	if !sends(t, l, other, quiet) {
		t.Error("another member's send waits")
	}
	if l.Room = ample; !sends(t, l, eager, quiet) || idle(l, time.Second).Figures.Held != nil {
		t.Error("the disks have room, and the send still waits, or is said to")
	}
	wantAllKept(t, l, 2)
}

func TestAWriterThatWaitsForItsListsGoesOnOnceTheyExpire(t *testing.T) {
	l := besideABusyTopic()
	p := l.OpenProducer(0, "")
	l.Room = megabyte / 2
	for sent := 0; sends(t, l, p, quiet); sent++ {
		if appendLarge(l, 3); sent > 5 {
			t.Fatal("no send waits")
		}
	}
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Topics[1].RetentionAge = int64(time.Minute) })...)
	if idle(l, 2*time.Minute); !sends(t, l, p, quiet) {
		t.Errorf("it still waits: %v", retentionOf(l, 2))
	}
}

func TestOnShortDisksSharedSendsStopOnlyTheirOwnWriter(t *testing.T) {
	l := inSharedSends()
	shareSecondTopic(l)
	hostile, honest := l.OpenProducer(0, ""), l.OpenProducer(1, "")
	shared := append(slices.Repeat([]lane.Fields{event(0, "busy")}, 3000), quiet)
	l.Room = megabyte / 2
	idle(l, 20*time.Second)
	before := retentionOf(l, 2).BesideBytes
	for i := range 20 {
		if sends(t, l, hostile, shared...); !sends(t, l, honest, quiet) {
			t.Fatalf("send %d of another member waits", i)
		}
		idle(l, time.Second)
	}
	idle(l, 20*time.Second)
	if after := retentionOf(l, 2).BesideBytes; before < megabyte || after > before+megabyte/4 {
		t.Errorf("the topic has gone from %d bytes beside its size to %d", before, after)
	}
	wantAllKept(t, l, 2)
}

// commitSingly has a worker commit a lane's events one by one, and returns where it was refused.
func (c churner) commitSingly(t *testing.T, worker uint64, number uint32, from, to uint64) uint64 {
	t.Helper()
	for ; from < to; from++ {
		result := c.commit(worker, number, from, from+1, func(commit *wire.Commit) {
			commit.Lanes[0].Rejections = []*wire.Rejection{{Offset: from, Reason: strings.Repeat("x", 200)}}
		})
		if result.Refusal != nil {
			wantRefusal(t, result.Refusal, wire.Refusal_LIMIT)
			break
		}
		if verdict := result.GetGroup().Lanes[0]; verdict.To != from+1 {
			t.Fatalf("commit %d gets %v", from, verdict)
		}
	}
	return from
}

// wasteful has 1,500 tiny events in each of two lanes, and a worker of member 1.
func wasteful() (churner, uint64) {
	l := newLog(retain(24*time.Hour, 4*megabyte, megabyte), func(c *wire.Cluster) {
		c.Topics[0].Lanes = 2
		c.Groups[0].StallAge, c.Groups[0].SessionTimeout = int64(time.Hour), int64(time.Minute)
		quickHandoff(c.Groups[0])
	})
	l.Append(slices.Repeat([]lane.Fields{event(0, "x"), event(1, "x")}, 1500)...)
	l.Room = megabyte / 4
	c := churner{l, l.Keys.Credential(1, identity.Worker), l.Keys.Cluster.Config.Groups[0].Name, 0}
	return c, c.join().GetGroup().GetWorker()
}

func (c churner) laneOf(worker uint64) uint32 {
	return uint32(slices.IndexFunc(c.describe().Lanes, func(l *wire.GroupLaneInfo) bool { return l.Owner == worker }))
}

func TestOnShortDisksAWorkersNeedlesslySmallCommitsStopOnlyItself(t *testing.T) {
	hostile, worker := wasteful()
	honest := churner{hostile.Log, hostile.Keys.Credential(2, identity.Worker), hostile.group, 0}
	other := honest.join().GetGroup().GetWorker()
	idle(hostile.Log, 3*time.Second)
	number, p := hostile.laneOf(worker), hostile.OpenProducer(0, "")
	stopped := hostile.commitSingly(t, worker, number, 0, 1500)
	if r := retentionOf(hostile.Log, 1); stopped == 1500 || r.BesideBytes > megabyte*5/8 {
		t.Errorf("after %d commits the topic has %v", stopped, r)
	}
	if !sends(t, hostile.Log, p, event(0, "pay")) {
		t.Error("appends wait")
	}
	if at := honest.commitSingly(t, other, 1-number, 0, 10); at != 10 {
		t.Errorf("another member's commit %d is refused", at)
	}
	if result := hostile.commit(worker, number, stopped, 1400, func(*wire.Commit) {}); result.Refusal != nil {
		t.Errorf("a commit of many events gets %v", result.Refusal)
	}
	if hostile.Room = ample; hostile.commitSingly(t, worker, number, 1400, 1410) != 1410 {
		t.Error("the disks have room, and small commits are still refused")
	}
	wantAllKept(t, hostile.Log, 1)
}

func TestOnShortDisksAppendsWaitWhileEveryWorkersCommitsOutgrowTheirEvents(t *testing.T) {
	c, worker := wasteful()
	p := c.OpenProducer(0, "")
	if at := c.commitSingly(t, worker, 0, 0, 400); at != 400 {
		t.Fatalf("commit %d of the only worker is refused", at)
	}
	if sends(t, c.Log, p, event(0, "pay")) || retentionOf(c.Log, 1).Hold != wire.Hold_HOLD_COMMITS {
		t.Errorf("the topic has %v", retentionOf(c.Log, 1))
	}
	if c.Room = ample; !sends(t, c.Log, p, event(0, "pay")) {
		t.Error("the disks have room, and appends still wait")
	}
	c.Room = megabyte / 4
	c.commitSingly(t, worker, 0, 400, 600)
	if (churner{c.Log, c.Keys.Credential(2, identity.Worker), c.group, 0}).join(); !sends(t, c.Log, p, event(0, "pay")) {
		t.Error("another member has joined, and appends still wait")
	}
	wantAllKept(t, c.Log, 1)
}

func TestTheOnlyTopicIsHeldBackJustBeforeItsStoppedGroupFillsTheDisks(t *testing.T) {
	l := newLog(retain(time.Hour, 4*megabyte, megabyte))
	appendLarge(l, 600)
	p := l.OpenProducer(0, "")
	for _, step := range []struct {
		room uint64
		want bool
	}{{ample, true}, {20 * megabyte, true}, {10 * megabyte, true}, {7 * megabyte, false}, {10 * megabyte, false}, {20 * megabyte, true}, {megabyte, false}} {
		if l.Room = step.room; sends(t, l, p, large(1)) != step.want || (retentionOf(l, 1).Hold == wire.Hold_HOLD_NONE) != step.want {
			t.Fatalf("with room for %d bytes, the topic has %v", step.room, retentionOf(l, 1))
		}
	}
	if l.Execute(nil, l.Change(noGroups)...); !sends(t, l, p, large(1)) {
		t.Error("no group needs anything, and appends still wait")
	}
}

func TestATopicStaysHeldBackWhileItsGroupDrainsAndRoomComesBackAtOnce(t *testing.T) {
	l := newLog(retain(4*time.Minute, 1<<30, megabyte))
	appendLarge(l, 600)
	idle(l, 6*time.Minute)
	l.Room = megabyte
	c, p := churner{l, l.Keys.Credential(1, identity.Worker), l.Keys.Cluster.Config.Groups[0].Name, 0}, l.OpenProducer(0, "")
	worker := c.join().GetGroup().GetWorker()
	for at := uint64(0); at < 300; at += 100 {
		before := retentionOf(l, 1).KeptBytes
		if c.commit(worker, 0, at, at+100, func(*wire.Commit) {}); sends(t, l, p, large(1)) {
			t.Fatalf("an append is taken with %d of 600 expired events committed", at+100)
		}
		if idle(l, time.Second); retentionOf(l, 1).KeptBytes > before-3*megabyte {
			t.Fatalf("a second after a commit of 5 MB, the topic has gone from %d bytes to %v", before, retentionOf(l, 1))
		}
	}
}

func TestABusyTopicsCheckpointsKeepNoQuietOnesWriterWaiting(t *testing.T) {
	known.Bug(t)
	l := besideABusyTopic()
	p := l.OpenProducer(0, "")
	l.Room = megabyte / 2
	for sent := range 10 {
		if appendLarge(l, 3); !sends(t, l, p, quiet) {
			t.Fatalf("send %d waits", sent)
		}
	}
}
