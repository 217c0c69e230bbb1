package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

const megabyte = 1 << 20

// threeTopics adds two that member 3 may not write to.
func threeTopics(c *wire.Cluster) {
	for _, name := range []string{"second", "third"} {
		c.Topics = append(c.Topics, &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: name, Lanes: 1, Writers: []uint32{0}, Readers: []uint32{0}})
	}
}

func large(topic wire.TopicID) lane.Fields {
	return lane.Fields{Lane: lane.ID{Topic: topic}, Value: []byte(strings.Repeat(kilobyte, 50))}
}

func describeTopic(l *statetest.Log, topic wire.TopicID) *wire.Result {
	return l.Do(l.Keys.Credential(0, identity.Reader), &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: uint32(topic)}}})
}

func TestTopicsKeepTheirOwnSizeOrShareTheRestFairly(t *testing.T) {
	for name, c := range map[string]struct {
		own   uint64 // of the third topic
		every [3]int // so many blocks, a topic gets an event
		want  [3]float64
	}{
		"a small topic leaves the rest": {0, [3]int{1, 2, 50}, [3]float64{2.7, 2.7, 0.5}},
		"the large ones get one size":   {0, [3]int{1, 2, 3}, [3]float64{2, 2, 2}},
		"a size of its own is reserved": {4 * megabyte, [3]int{1, 1, 50}, [3]float64{1, 1, 0.5}},
		"and is also its limit":         {megabyte, [3]int{1, 1, 1}, [3]float64{2.5, 2.5, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(noGroups, threeTopics, retain(time.Hour, 6*megabyte, 100_000), func(w *wire.Cluster) { w.Topics[2].RetentionBytes = c.own })
			for block := range 400 {
				for i, every := range c.every {
					if block%every == 0 {
						l.Append(large(wire.TopicID(i + 1)))
					}
				}
			}
			restart(t, l)
			for i, want := range c.want {
				if kept := float64(describeTopic(l, wire.TopicID(i+1)).GetTopic().GetRetention().GetKeptBytes()) / megabyte; kept < want-0.05 || kept > want+0.3 {
					t.Errorf("topic %d keeps %.2f MiB, want about %v", i+1, kept, want)
				}
			}
		})
	}
}

func TestOneBusyTopicIsNeverCopied(t *testing.T) {
	l := newLog(noGroups, threeTopics, retain(time.Hour, 8*megabyte, 1000))
	idle(l, 3*time.Minute)
	var floors *wire.Floors
	for range 1000 {
		if floors = l.Append(large(1)).Floors; floors.All != floors.Chapters || floors.Topics[0] > 0 && floors.Chapters != floors.Topics[0] {
			t.Fatalf("the floors are %v", floors)
		}
	}
	if floors.All == 0 {
		t.Error("nothing went")
	}
}

func TestRefusedBatchesUseUpNoTopicsSizeAndDoNotStay(t *testing.T) {
	l := newLog(noGroups, threeTopics, retain(time.Hour, megabyte, 100_000))
	first := l.Append(large(2))
	l.Append(large(2))
	outsider := l.OpenProducer(3, "")
	for range 100 {
		l.Send(outsider.Next(large(2)))
	}
	o := l.Execute(nil)
	if start := o.Lanes.Start(lane.ID{Topic: 2}); start != 0 || o.Floors.Chapters+10 < o.Height || o.Floor >= first.Height {
		t.Errorf("at height %d the topic starts at %d, and the floors are %v", o.Height, start, o.Floors)
	}
}

func TestADescriptionHasItsOwnTopicsFloor(t *testing.T) {
	l := newLog(threeTopics, retain(time.Hour, megabyte, 100_000))
	l.Append(event(0, "held"))
	for range 60 {
		l.Append(large(2))
	}
	describe := &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: l.Keys.Cluster.Config.Groups[0].Name}}}
	group := l.Do(l.Keys.Credential(0, identity.Reader), &wire.Request{Op: &wire.Request_Group{Group: describe}})
	if quiet, busy := describeTopic(l, 1), describeTopic(l, 2); group.Floor != 0 || quiet.Floor != 0 || busy.Floor == 0 ||
		busy.GetTopic().GetRetention().GetRemovedBy() != wire.RetentionLimit_RETENTION_LIMIT_SIZE {
		t.Errorf("the group's floor is %d, and the topics are %v and %v", group.Floor, quiet, busy)
	}
}

func TestChaptersOfTheFirstRulesStayWhileAnyGroupNeedsThem(t *testing.T) {
	l := newLog(firstRules, threeTopics, retain(time.Hour, megabyte, 100_000))
	l.Append(event(0, "held"), large(2))
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = 2 })...)
	for range 60 {
		l.Append(large(2))
	}
	restart(t, l)
	if o := l.Execute(nil); o.Floors.Chapters != 0 || o.Lanes.Start(lane.ID{Topic: 2}) == 0 || describeTopic(l, 1).GetTopic().GetRetention().HeldLane == nil {
		t.Fatalf("while the group holds its event, the floors are %v", o.Floors)
	}
	l.Execute(nil, l.Change(noGroups)...)
	if o := idle(l, 2*time.Second); o.Floor != o.Floors.Topics[1] || o.Lanes.Start(laneID(0)) != 1 {
		t.Errorf("with the group gone, the floors are %v", o.Floors)
	}
}

// Those chapters have no seals to make extracts by, and all chapters share one floor.
func TestAnEventOfTheFirstRulesHoldsNoLaterChapterOfAnotherTopic(t *testing.T) {
	known.Bug(t)
	l := newLog(firstRules, threeTopics, retain(time.Hour, megabyte, 100_000))
	l.Append(event(0, "held"))
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })...)
	for range 60 {
		l.Append(large(2))
	}
	if o := l.Execute(nil); o.Floors.Chapters == 0 {
		t.Errorf("under version %d of the rules, no chapter has gone, and the floors are %v", o.Cluster.Rules(), o.Floors)
	}
}
