package apitest

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func describeGroup(t *testing.T, c *tallylog.Client, name string) *tallylog.GroupInfo {
	t.Helper()
	info, err := c.DescribeGroup(t.Context(), name)
	must(t, err)
	return info
}

func TestAGroupThatHasReachedItsEndIsFinishedAndHasNoAge(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "before", "after")
		c, day := cluster.Client(3), tallylog.GroupConfig{Name: "day", Topic: tallytest.Topic, Members: []string{"*"}}
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = time.Minute }))
		time.Sleep(10 * time.Second) // for a checkpoint, by which a new group dates its backlog
		ApplyChanges(t, cluster, tallylog.CreateGroupUntil(day, nil, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{1}}))
		if info := describeGroup(t, c, "day"); info.State() != tallylog.GroupUnattended || info.Lanes[0].Lag == 0 {
			t.Errorf("at first it is %s: %+v", info.State(), info)
		}
		drain(t, c, "day", 1)
		time.Sleep(2 * time.Second)
		if info := describeGroup(t, c, "day"); info.State() != tallylog.GroupFinished || info.Lanes[0].Lag != 0 || info.Lanes[0].Late(time.Second) {
			t.Errorf("at its end it is %s: %+v", info.State(), info)
		}

		ApplyChanges(t, cluster, tallylog.DeleteGroup("day"))
		ApplyChanges(t, cluster, tallylog.CreateGroup(day, []uint64{2}))
		if info := describeGroup(t, c, "day"); info.State() != tallylog.GroupActive {
			t.Errorf("made again with no end, it is %s: %+v", info.State(), info)
		}
	})
}

func TestALaneSaysWhetherAVotePausedIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		for member := range 2 {
			must(t, cluster.Client(member).Pause(t.Context(), tallytest.Group))
		}
		ApplyChanges(t, cluster, tallylog.PauseGroup(tallytest.Group, 1))
		if info := describeGroup(t, cluster.Client(3), tallytest.Group); info.State() != tallylog.GroupPaused || info.Lanes[0].PausedByVote || !info.Lanes[1].PausedByVote {
			t.Errorf("it is %s: %+v", info.State(), info)
		}
	})
}
