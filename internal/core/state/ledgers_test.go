package state_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// churner is a member's only worker in a group. It commits nothing, so all that it adds to history is moves.
type churner struct {
	*statetest.Log
	author *identity.Credential
	group  string
	room   uint64 // that the disks report, if not 0
}

func quickHandoff(g *wire.Group) { g.HandoffDeadline = int64(100 * time.Millisecond) }

// quietTopic has 30 events, which are most of its size.
func quietTopic(edits ...func(*wire.Cluster)) *statetest.Log {
	l := newLog(append([]func(*wire.Cluster){retain(24*time.Hour, 2*megabyte, megabyte), func(c *wire.Cluster) {
		c.Topics[0].Lanes = 512
		quickHandoff(c.Groups[0])
	}}, edits...)...)
	appendLarge(l, 30)
	return l
}

func ownChurner(l *statetest.Log, member wire.MemberID) churner {
	l.Execute(nil, l.MakeOwn(member, "g", func(c *wire.OwnGroupChange) { quickHandoff(c.Group) }))
	return workerOfOwn(l, member)
}

func workerOfOwn(l *statetest.Log, member wire.MemberID) churner {
	return churner{l, l.Keys.Credential(member, identity.Worker), fmt.Sprint(l.Keys.Cluster.Member(member).Name, "/g"), 0}
}

// votedChurner has a group that begins after the topic's events, and so holds none.
func votedChurner(l *statetest.Log) churner {
	l.Execute(nil, l.Change(func(c *wire.Cluster) {
		c.Groups[0].Name, c.Groups[0].Start = "late", append([]uint64{30}, make([]uint64, 511)...)
	})...)
	return churner{l, l.Keys.Credential(1, identity.Worker), "late", 0}
}

func (c churner) ask(op *wire.GroupRequest) *wire.Result {
	c.room = cmp.Or(c.room, c.Room)
	defer idleWithRoom(c.Log, c.room, time.Second)
	request := c.Sign(c.author, &wire.Request{Op: &wire.Request_Group{Group: op}})
	return statetest.Result(c.Machine.Execute(decideReporting(c.Log, 5, func(r *wire.Report) { r.BundleBytes = c.room }, nil, request), nil), 0)
}

func (c churner) join() *wire.Result {
	return c.ask(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: c.group}}})
}

func (c churner) joinAndLeave() *wire.Refusal {
	joined := c.join()
	c.ask(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: &wire.Commit{Worker: joined.GetGroup().GetWorker(), Leaving: true}}})
	return joined.Refusal
}

func (c churner) pauseAndResume() *wire.Refusal {
	pause := func(resume bool) *wire.Result {
		return c.ask(&wire.GroupRequest{Op: &wire.GroupRequest_Pause{Pause: wire.Encode(&wire.Pause{Group: c.group, Resume: resume})}})
	}
	defer pause(true)
	return pause(false).Refusal
}

func keptOf(l *statetest.Log, topic wire.TopicID) (start, bytes uint64) {
	info := describeTopic(l, topic).GetTopic()
	return info.Starts[0], info.Retention.KeptBytes
}

func TestMovesOfLanesPushOutNoEventAndAreBounded(t *testing.T) {
	for name, begin := range map[string]func() (churner, func(churner) *wire.Refusal){
		"pauses of an own group": func() (churner, func(churner) *wire.Refusal) {
			c := ownChurner(quietTopic(noGroups), 1)
			c.join()
			return c, churner.pauseAndResume
		},
		"joins of an own group": func() (churner, func(churner) *wire.Refusal) {
			return ownChurner(quietTopic(noGroups), 1), churner.joinAndLeave
		},
		"joins of a voted group": func() (churner, func(churner) *wire.Refusal) { return votedChurner(quietTopic()), churner.joinAndLeave },
	} {
		t.Run(name, func(t *testing.T) {
			c, churn := begin()
			refused := 0
			for range 100 {
				if refusal := churn(c); refusal != nil {
					wantRefusal(t, refusal, wire.Refusal_LIMIT)
					refused++
				}
				restart(t, c.Log)
			}
			if start, bytes := keptOf(c.Log, identitytest.TopicID); start > 0 || bytes < 2*megabyte || bytes > 4*megabyte || refused == 0 {
				t.Errorf("after %d refusals, %d events are gone, and %d bytes are kept", refused, start, bytes)
			}
		})
	}
}

func TestOneTopicsLedgersTakeNothingOfAnothersShare(t *testing.T) {
	l := quietTopic(threeTopics, retain(24*time.Hour, 4*megabyte, megabyte))
	for range 42 {
		l.Append(large(2))
	}
	c := votedChurner(l)
	for range 60 {
		c.joinAndLeave()
	}
	if start, _ := keptOf(l, 2); start > 0 {
		t.Errorf("the other topic lost %d events", start)
	}
}

func TestOneMembersLedgersStopNoOthersAndNewEventsLetItGoOn(t *testing.T) {
	l := quietTopic(noGroups)
	greedy, other := ownChurner(l, 1), ownChurner(l, 2)
	for range 50 {
		greedy.joinAndLeave()
	}
	wantRefusal(t, greedy.joinAndLeave(), wire.Refusal_LIMIT)
	if refusal := other.joinAndLeave(); refusal != nil {
		t.Errorf("the other member is refused: %v", refusal)
	}
	appendLarge(l, 60)
	l.Execute(nil, l.DeleteOwn(1, "g"))
	if refusal := ownChurner(l, 1).joinAndLeave(); refusal != nil {
		t.Errorf("after new events, it is refused: %v", refusal)
	}
	idle(l, time.Minute)
	if _, bytes := keptOf(l, 1); bytes > 5*megabyte/2 {
		t.Errorf("the topic still keeps %d bytes", bytes)
	}
}

func TestAnOwnGroupPushesNoEventOutOfAFullTopicOnShortDisks(t *testing.T) {
	l := quietTopic(noGroups, retain(24*time.Hour, 32*megabyte, megabyte))
	appendLarge(l, 570)
	c := ownChurner(l, 1)
	c.room = megabyte
	for range 150 {
		c.joinAndLeave()
	}
	if start, bytes := keptOf(l, 1); start > 0 || bytes < 26*megabyte {
		t.Errorf("%d events are gone, and %d bytes are kept", start, bytes)
	}
}

func TestATopicKeepsAboutItsSizeThoughItsGroupsLedgersTogetherOutgrowItsEvents(t *testing.T) {
	l := newLog(retain(24*time.Hour, 2*megabyte, megabyte), func(c *wire.Cluster) { c.Topics[0].Lanes = 512 })
	var churners []churner
	l.Execute(nil, l.Change(func(c *wire.Cluster) {
		model := c.Groups[0]
		quickHandoff(model)
		// They end where the events go, and so hold none back.
		model.Bounds, c.Groups = wire.Encode(&wire.GroupBounds{Until: append([]uint64{0}, slices.Repeat([]uint64{1}, 511)...)}), nil
		for member := range wire.MemberID(4) {
			g := proto.CloneOf(model)
			g.Name = fmt.Sprint("g", member)
			c.Groups, churners = append(c.Groups, g), append(churners, churner{l, l.Keys.Credential(member, identity.Worker), g.Name, 0})
		}
	})...)
	for range 40 {
		for _, c := range churners {
			c.joinAndLeave()
		}
		appendLarge(l, 2)
	}
	idle(l, time.Minute)
	if start, bytes := keptOf(l, 1); start == 0 || bytes > 3*megabyte {
		t.Errorf("%d events are gone, and %d bytes are kept", start, bytes)
	}
}

func TestAVotedGroupsJoinsAreNotRefusedWhileTheyAreNothingToTheCluster(t *testing.T) {
	c := votedChurner(quietTopic(retain(24*time.Hour, 8<<30, megabyte), func(c *wire.Cluster) { c.Topics[0].RetentionBytes = 2 * megabyte }))
	for i := range 100 {
		if refusal := c.joinAndLeave(); refusal != nil {
			t.Fatalf("join %d: %v", i, refusal)
		}
	}
	if start, _ := keptOf(c.Log, 1); start > 0 {
		t.Errorf("%d events are gone", start)
	}
}

func TestAJobThatStartsOftenIsNotRefusedWhileDisksHaveRoom(t *testing.T) {
	c := votedChurner(quietTopic(retain(24*time.Hour, 512*megabyte, megabyte), func(c *wire.Cluster) { c.Topics[0].RetentionBytes = 2 * megabyte }))
	for i := range 100 {
		if refusal := c.joinAndLeave(); refusal != nil {
			t.Fatalf("join %d: %v", i, refusal)
		}
	}
}

func churnedOnShortDisks() churner {
	c := votedChurner(quietTopic())
	for range 60 {
		c.joinAndLeave()
	}
	c.room = megabyte
	idleWithRoom(c.Log, c.room, 2*time.Minute)
	return c
}

func TestLedgersGiveWayBeforeTheDisksFill(t *testing.T) {
	known.Bug(t)
	if _, bytes := keptOf(churnedOnShortDisks().Log, 1); bytes > 5*megabyte/2 {
		t.Errorf("the topic keeps %d bytes", bytes)
	}
}

func TestMovesOfLanesPushOutNoEventThoughDisksAreShort(t *testing.T) {
	if start, _ := keptOf(churnedOnShortDisks().Log, 1); start > 0 {
		t.Errorf("%d events are gone", start)
	}
}

func (c churner) wantGrowthToStop(t *testing.T, churn func()) {
	t.Helper()
	var start, before, after uint64
	for range 3 {
		for range 30 {
			churn()
			idleWithRoom(c.Log, c.room, 20*time.Second)
		}
		before = after
		start, after = keptOf(c.Log, 1)
	}
	if start > 0 || after > before || after < 2*megabyte {
		t.Errorf("%d events are gone, and the topic has gone from %d bytes to %d", start, before, after)
	}
}

func TestMovesOfLanesStopBeforeTheDisksFillUnlessEventsWait(t *testing.T) {
	c := votedChurner(quietTopic())
	c.room = megabyte
	c.wantGrowthToStop(t, func() { c.joinAndLeave() })
	wantRefusal(t, c.joinAndLeave(), wire.Refusal_LIMIT)
	c.Send(c.OpenProducer(0, "").Next(event(0, "pay")))
	if refusal := c.joinAndLeave(); refusal != nil {
		t.Errorf("though an event waits, a join gets %v", refusal)
	}
}

// commit sends what a worker may for a range of its lane.
func (c churner) commit(worker uint64, number uint32, from, to uint64, edit func(*wire.Commit)) *wire.Result {
	epoch := c.describe().Lanes[number].Epoch
	commit := &wire.Commit{Worker: worker, Lanes: []*wire.LaneCommit{{Lane: number, Epoch: epoch, Offset: to}}}
	voucher := &wire.Voucher{
		Group: c.group, Worker: worker, WorkerKey: c.author.Peer.Key[:], Topic: uint32(identitytest.TopicID),
		Ranges: []*wire.VouchedRange{{Lane: number, Epoch: epoch, From: from, To: to}},
	}
	for broker := range wire.Seat(3) {
		commit.Vouchers = append(commit.Vouchers, c.Keys.Notary(broker).Sign(identity.DomainVoucher, voucher))
	}
	edit(commit)
	return c.ask(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}})
}

var bulkyCommits = map[string]struct {
	edit   func(*wire.Commit)
	needed bool // by its events
}{
	"padding": {func(c *wire.Commit) { c.Vouchers = append(c.Vouchers, &wire.Signed{Body: make([]byte, 50_000)}) }, false},
	"rejections": {func(c *wire.Commit) {
		for l, i := c.Lanes[0], uint64(100); i > 0; i-- {
			l.Rejections = append(l.Rejections, &wire.Rejection{Offset: l.Offset - i, Reason: strings.Repeat("x", 200)})
		}
	}, true},
}

// keptAfterCommits is keptOf a quiet topic on short disks, once 2,000 more events are committed.
func keptAfterCommits(t *testing.T, l *statetest.Log, edit func(*wire.Commit)) (start, bytes uint64) {
	t.Helper()
	c := votedChurner(l)
	c.room = megabyte
	c.Append(slices.Repeat([]lane.Fields{event(0, "x")}, 2000)...)
	worker := c.join().GetGroup().GetWorker()
	for at := uint64(0); at < 2000; at += 100 {
		if result := c.commit(worker, 0, at, at+100, edit); result.Refusal != nil || result.GetGroup().Lanes[0].To == 0 {
			t.Fatalf("a commit gets %v", result)
		}
		restart(t, l)
	}
	idleWithRoom(l, c.room, 2*time.Minute)
	return keptOf(l, 1)
}

func TestOnShortDisksNoCommitPushesOutAnEvent(t *testing.T) {
	for name, tc := range bulkyCommits {
		if start, bytes := keptAfterCommits(t, quietTopic(), tc.edit); start > 0 || bytes < 5*megabyte/2 {
			t.Errorf("%s: %d events are gone, and %d bytes are kept", name, start, bytes)
		}
	}
}

func TestLanesThatAreLetGoUnaskedStopBeforeTheDisksFill(t *testing.T) {
	c := votedChurner(quietTopic())
	c.room = megabyte
	worker := c.join().GetGroup().GetWorker()
	c.wantGrowthToStop(t, func() {
		c.commit(worker, 0, 30, 30, func(commit *wire.Commit) {
			commit.Lanes = nil
			for number, l := range c.describe().Lanes {
				commit.Lanes = append(commit.Lanes, &wire.LaneCommit{Lane: uint32(number), Epoch: l.Epoch, Offset: l.Committed, Release: true})
			}
		})
	})
}

// inSharedSends gives topic 2 one event in each of some sends that have thousands for topic 1.
func inSharedSends(edits ...func(*wire.Cluster)) *statetest.Log {
	l := newLog(append(edits, noGroups, threeTopics, retain(10*time.Second, 4*megabyte, 100_000), func(c *wire.Cluster) {
		c.Topics[1].RetentionBytes, c.Topics[1].RetentionAge = megabyte, int64(time.Hour)
	})...)
	for range 40 {
		l.Append(append(slices.Repeat([]lane.Fields{event(0, "busy")}, 3000), lane.Fields{Lane: lane.ID{Topic: 2}})...)
		idle(l, time.Second)
	}
	return l
}

func TestAQuietTopicLosesNothingToSharedSendsThoughDisksAreShort(t *testing.T) {
	l := inSharedSends()
	idleWithRoom(l, megabyte/2, 10*time.Second)
	if start, _ := keptOf(l, 2); start > 0 {
		t.Errorf("it lost %d events", start)
	}
}

func TestNeedlesslySmallCommitsPushOutNoEventThoughDisksAreShort(t *testing.T) {
	for _, step := range []uint64{100, 1} {
		c := votedChurner(quietTopic())
		c.room = megabyte
		c.Append(slices.Repeat([]lane.Fields{event(0, "x")}, 1500)...)
		worker := c.join().GetGroup().GetWorker()
		for at := uint64(30); at < 1530; at += step {
			c.commit(worker, 0, at, at+step, func(*wire.Commit) {})
		}
		idleWithRoom(c.Log, c.room, 2*time.Minute)
		if start, _ := keptOf(c.Log, 1); start > 0 {
			t.Errorf("with commits of %d, %d events are gone", step, start)
		}
	}
}

func TestAQuietTopicLosesNothingToSendsThatItSharesWithABusyOne(t *testing.T) {
	l := inSharedSends()
	if start, bytes := keptOf(l, 2); start > 0 || bytes < megabyte {
		t.Errorf("it lost %d events, and keeps %d bytes", start, bytes)
	}
}

// besideABusyTopic gives topic 2 an event in each of its 512 lanes, and then one in each step that topic 1 causes.
func besideABusyTopic() *statetest.Log {
	l := newLog(noGroups, threeTopics, retain(time.Hour, 4*megabyte, 100_000), func(c *wire.Cluster) {
		c.Topics[1].RetentionBytes, c.Topics[1].Lanes = megabyte, 512
	})
	var first []lane.Fields
	for number := range uint32(512) {
		first = append(first, lane.Fields{Lane: lane.ID{Topic: 2, Number: number}})
	}
	l.Append(first...)
	for range 30 {
		l.Append(first[0])
		appendLarge(l, 3)
	}
	return l
}

func TestAWideQuietTopicLosesNothingToABusyOnesCheckpoints(t *testing.T) {
	if start, _ := keptOf(besideABusyTopic(), 2); start > 0 {
		t.Errorf("its first lane lost %d events", start)
	}
}

func TestAQuietTopicLosesNothingToABusyOneThoughDisksAreShort(t *testing.T) {
	l := besideABusyTopic()
	idleWithRoom(l, megabyte/2, 2*time.Minute)
	if start, _ := keptOf(l, 2); start > 0 {
		t.Errorf("its first lane lost %d events", start)
	}
}

// Brokers of two releases execute these rules side by side, so this loss must stay until the vote.
func TestUnderTheSixthRulesShortDisksStillPushOutEventsForCommitsAndSharedSends(t *testing.T) {
	sixth := func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) }
	for name, tc := range bulkyCommits {
		if start, bytes := keptAfterCommits(t, quietTopic(sixth), tc.edit); (start > 0) != tc.needed || tc.needed && bytes > 5*megabyte/2 {
			t.Errorf("%s: %d events are gone, and %d bytes are kept", name, start, bytes)
		}
	}
	l := inSharedSends(sixth)
	idleWithRoom(l, megabyte/2, 10*time.Second)
	if _, bytes := keptOf(l, 2); bytes > 5*megabyte/4 {
		t.Errorf("after shared sends it keeps %d bytes", bytes)
	}
}
