package apitest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestLanesPauseOnlyForEnoughMembersOrAVoteAndCostNoOwnerBlame(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		all := []string{"*"}
		cluster := madeup.Cluster(t, tallytest.Config{
			Topics: []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 2, Writers: all, Readers: all}},
			Groups: []tallylog.GroupConfig{{
				Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"bank-0", "bank-1", "bank-2"}, StallAge: tallylog.Duration{Duration: time.Second},
			}},
		})
		ctx, counts := t.Context(), newKeyCounts(t, "the group")
		RunWorker(t, cluster.Client(0), tallylog.WorkerConfig{}, counts.handle)
		RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, counts.handle)
		stop := sendCounts(t, cluster.Client(3))
		describe := func() *tallylog.GroupInfo {
			time.Sleep(600 * time.Millisecond)
			info, err := cluster.Client(3).DescribeGroup(ctx, tallytest.Group)
			if err != nil || len(info.Penalties) > 0 {
				t.Fatal(info, err)
			}
			return info
		}
		wantPaused := func(err error, want ...int) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
			before := describe()
			for i, l := range describe().Lanes {
				if paused := slices.Contains(want, i); l.Paused != paused || (l.Owner == 0) != paused || (l.Committed == before.Lanes[i].Committed) != paused {
					t.Fatalf("with lanes %v paused, one went from %+v to %+v", want, before.Lanes[i], l)
				}
			}
		}
		if err := cluster.Client(3).Pause(ctx, tallytest.Group); !errors.Is(err, tallylog.ErrDenied) {
			t.Errorf("an outsider got %v", err)
		}
		if err := cluster.Client(0).Pause(ctx, tallytest.Group, 2); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("a lane too many got %v", err)
		}
		wantPaused(errors.Join(cluster.Client(0).Pause(ctx, tallytest.Group), cluster.Client(0).Pause(ctx, tallytest.Group)))
		wantPaused(cluster.Client(2).Pause(ctx, tallytest.Group, 1), 1)
		ApplyChanges(t, cluster, tallylog.PauseGroup(tallytest.Group, 0))
		ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 4))
		wantPaused(nil, 0, 1, 2, 3)
		ApplyChanges(t, cluster, tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.Members = g.Members[:2] }))
		wantPaused(nil, 0, 2)
		ApplyChanges(t, cluster, tallylog.ResumeGroup(tallytest.Group, 0))
		wantPaused(nil)
		ApplyChanges(t, cluster, tallylog.PauseGroup(tallytest.Group, 2))
		wantPaused(nil, 2)
		ApplyChanges(t, cluster, tallylog.ResumeGroup(tallytest.Group))
		wantPaused(cluster.Client(1).Pause(ctx, tallytest.Group), 0, 1, 2, 3)
		wantPaused(cluster.Client(0).Resume(ctx, tallytest.Group))
		counts.await(countedKeys, stop())
	})
}

func TestAGroupsOnlyMemberPausesItAlone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		ApplyChanges(t, cluster, tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.Members = g.Members[:1] }))
		if err := cluster.Client(0).Pause(t.Context(), tallytest.Group); err != nil {
			t.Fatal(err)
		}
		if info, err := cluster.Client(0).DescribeGroup(t.Context(), tallytest.Group); err != nil || !info.Lanes[0].Paused {
			t.Error(info, err)
		}
	})
}

func TestToResumeALaneUndoesItsPauseThoughItWasSplitMeanwhile(t *testing.T) {
	for _, vote := range []bool{false, true} {
		madeup.Run(t, fmt.Sprint("vote ", vote), func(t *testing.T) {
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 3})
			c, ctx := cluster.Client(0), t.Context()
			ApplyChanges(t, cluster, tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.Members = g.Members[:1] }))
			pause := func(lane int) { must(t, c.Pause(ctx, tallytest.Group, lane)) }
			resume := func(lane int) { must(t, c.Resume(ctx, tallytest.Group, lane)) }
			if vote {
				pause = func(lane int) { ApplyChanges(t, cluster, tallylog.PauseGroup(tallytest.Group, lane)) }
				resume = func(lane int) { ApplyChanges(t, cluster, tallylog.ResumeGroup(tallytest.Group, lane)) }
			}
			wantPaused := func(want ...int) {
				t.Helper()
				info, err := c.DescribeGroup(ctx, tallytest.Group)
				must(t, err)
				for i, l := range info.Lanes {
					if l.Paused != slices.Contains(want, i) {
						t.Fatalf("lanes %v should be paused, and that lane %d is, is %v", want, i, l.Paused)
					}
				}
			}
			pause(0)
			pause(1)
			ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 6))
			ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 12))
			wantPaused(0, 1, 3, 4, 6, 7, 9, 10)
			resume(0)
			wantPaused(1, 4, 7, 10)
			pause(7)
			resume(1)
			wantPaused(7)
			pause(0)
			pause(3)
			resume(0)
			wantPaused(3, 7)
		})
	}
}
