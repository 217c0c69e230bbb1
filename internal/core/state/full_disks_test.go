package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// idleWithFull is idle, while so many of the seven brokers report that their disks are full.
func idleWithFull(l *statetest.Log, full int, d time.Duration) *state.Outcome {
	return idleReporting(l, full, d, func(r *wire.Report) { r.Room = wire.Room_ROOM_RESERVE })
}

func idleWithRoom(l *statetest.Log, room uint64, d time.Duration) {
	idleReporting(l, 5, d, func(r *wire.Report) { r.BundleBytes = room })
}

func idleReporting(l *statetest.Log, brokers int, d time.Duration, edit func(*wire.Report), requests ...*identity.Request) (last *state.Outcome) {
	for range d / time.Second {
		l.Advance(time.Second)
		last = l.Machine.Execute(decideReporting(l, brokers, edit, nil, requests...), nil)
	}
	return last
}

func decideReporting(l *statetest.Log, brokers int, edit func(*wire.Report), held []batch.Ref, requests ...*identity.Request) *control.Block {
	reports := l.Reports(held...)
	for broker, r := range reports[:brokers] {
		body := proto.CloneOf(r.Body)
		edit(body)
		reports[broker] = control.SignReport(l.Keys.Cluster, l.Keys.Notary(wire.Seat(broker)), body)
	}
	return l.State.Apply(l.Block(reports, requests...)).Block
}

// That is the third rules' way, and later ones keep the whole size. Two liars and one honest disk that another program has filled are enough to say so.
func TestFullDisksCutATopicBelowItsSizeOnlyIfItTakesFarMore(t *testing.T) {
	for name, c := range map[string]struct {
		events, full int // of 50 kB, in one block
		edit         func(*wire.Cluster)
		wantKept     bool
	}{
		"far past the size":          {60, 3, noGroups, false},
		"on the word of two":         {60, 2, noGroups, true},
		"uncommitted":                {60, 3, func(*wire.Cluster) {}, true},
		"within what disks are for":  {44, 3, noGroups, true},
		"a topic too small to count": {1, 3, func(c *wire.Cluster) { c.Groups, c.Topics[0].RetentionBytes = nil, 16<<10 }, true},
	} {
		for _, rules := range []identity.Rules{identity.ThirdRules, identity.NewestRules} {
			l := newLog(threeTopics, retain(time.Hour, 2*megabyte, 10_000), c.edit, func(c *wire.Cluster) { c.Rules = uint32(rules) })
			l.Append(slices.Repeat([]lane.Fields{large(1)}, c.events)...)
			var want uint64
			switch {
			case rules == identity.ThirdRules && !c.wantKept:
				want = uint64(c.events)
			case rules > identity.ThirdRules && len(l.Keys.Cluster.Config.Groups) == 0:
				want = uint64(max(c.events-42, 0)) // 42 make up the size
			}
			if start := idleWithFull(l, c.full, 2*time.Minute).Lanes.Start(laneID(0)); start != want {
				t.Errorf("%s, rules %d: the lane starts at %d, want %d", name, rules, start, want)
			}
		}
	}
}

func TestFullDisksCutNoTopicBelowItsSize(t *testing.T) {
	l := newLog(threeTopics, retain(time.Hour, 2*megabyte, 10_000), noGroups)
	l.Append(slices.Repeat([]lane.Fields{large(1)}, 60)...)
	if start := idleWithFull(l, 3, 2*time.Minute).Lanes.Start(laneID(0)); start > 20 {
		t.Errorf("the size has room for 40 of the 60 events, and the lane starts at %d", start)
	}
}

// Each topic keeps a step beyond its size, and checkpoint_bytes for each would be more than the disks have to spare.
func TestTopicsThatAreBusyInTurnTogetherStayWithinAQuarterMoreThanTheSize(t *testing.T) {
	const topics, size = 12, 24 * megabyte
	l := newLog(retain(time.Hour, size, size/8), noGroups, func(c *wire.Cluster) {
		for id := uint32(2); id <= topics; id++ {
			c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: fmt.Sprint("topic-", id), Lanes: 1, Writers: []uint32{0}, Readers: []uint32{0}})
		}
		for _, topic := range c.Topics {
			topic.RetentionBytes = size / topics
		}
	})
	var kept uint64
	for topic := wire.TopicID(1); topic <= topics; topic++ {
		for range 15 {
			l.Append(slices.Repeat([]lane.Fields{large(topic)}, 6)...)
		}
		idle(l, time.Minute)
		kept += describeTopic(l, topic).GetTopic().GetRetention().GetKeptBytes()
	}
	if kept < size || kept > size+size/4+2*size/8 {
		t.Errorf("the topics keep %d bytes, with a size of %d", kept, size)
	}
}

func TestATopicKeepsItsSizeWhenWhatAGroupHeldGivesTheRoomBack(t *testing.T) {
	for rules, want := range map[identity.Rules]uint64{identity.ThirdRules: 8, identity.NewestRules: 10} {
		l := newLog(retain(time.Hour, 100_000, 100_000), func(c *wire.Cluster) { c.Rules = uint32(rules) })
		for range 3 {
			l.Append(large(1), large(1), large(1), large(1))
		}
		l.Execute(nil, l.Change(noGroups)...)
		idleWithFull(l, 3, time.Second)
		if start := idle(l, time.Minute).Lanes.Start(laneID(0)); start != want {
			t.Errorf("under rules %d the lane starts at %d of 12, want %d", rules, start, want)
		}
	}
}

// Without its oldest event the topic would be below its size, and with it, it is far past that.
func TestFullDisksCutNoTopicOfLargeEventsBelowItsSize(t *testing.T) {
	l := newLog(threeTopics, retain(time.Hour, 2*megabyte, 10_000), noGroups)
	event := lane.Fields{Lane: lane.ID{Topic: 1}, Value: make([]byte, 900_000)}
	l.Append(event, event, event)
	if start := idleWithFull(l, 3, 2*time.Minute).Lanes.Start(laneID(0)); start != 0 {
		t.Errorf("the size needs all 3 events, and the lane starts at %d", start)
	}
}

// Two of the three that say so may be liars. The other four disks then have room, and the group could free the fifth.
func TestOneFullDiskBesideLiarsStopsNoGroup(t *testing.T) {
	known.Bug(t)
	for _, full := range []int{2, 3} {
		l := newLog()
		gone := func(r *wire.Report) { r.Room, r.BundleBytes = wire.Room_ROOM_RESERVE, 1 }
		outcome := idleReporting(l, full, time.Second, gone, join(l, l.Keys.Credential(4, identity.Worker)))
		if refusal := statetest.Result(outcome, 0).GetRefusal(); refusal != nil {
			t.Errorf("%d brokers say that their reserve is gone, and a join gets %v", full, refusal)
		}
	}
}
