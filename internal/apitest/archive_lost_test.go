package apitest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAVoteOfLossThatARecoveryGaveUpHidesNoNewEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := archiveRig{T: t, dir: t.TempDir()}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
		ApplyChanges(t, cluster, archiveFor(0, "bank-0"), briefRetention)
		r.addSteps(cluster.Client(0), 1)
		drain(t, cluster.Client(0), tallytest.Group, 40)
		r.catchUpFor(cluster.Client(0), 15*time.Second)
		backup := recoverytest.BackUp(t, cluster)
		backup.Send(tallytest.Topic, "a doomed event")
		time.Sleep(5 * time.Second)
		recoverytest.Lose(t, cluster, "a doomed event")
		r.catchUp(cluster.Client(0))
		backup.Recover()
		backup.Send(tallytest.Topic, "a new event")

		c := cluster.Client(0)
		for _, where := range []string{"on the brokers", "in the archive"} {
			r.catchUpFor(c, 15*time.Second)
			got, err := Collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, From: map[int]uint64{0: 0}, UntilEnd: true}))
			if err != nil || len(got) != 41 || slices.ContainsFunc(got, func(r tallylog.Record) bool { return r.Err != nil }) {
				t.Fatalf("%s, a read ends with %+v: %v", where, got[max(len(got)-1, 0):], err)
			}
			if where == "on the brokers" {
				drain(t, c, tallytest.Group, 1)
			}
		}
	})
}

func TestAHeadIsMadeAgainThoughALaterVoteOfLossHasFollowedAnArchivedOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		r, sender := newArchiveRig(t, cluster.Client(0)), recoverytest.BackUp(t, cluster)
		ApplyChanges(t, cluster, archiveFor(0, "bank-0"), briefRetention, tallylog.DeleteGroup(tallytest.Group))
		for _, value := range []string{"the first doomed event", "the second doomed event"} {
			sender.Send(tallytest.Topic, value)
			time.Sleep(5 * time.Second)
			recoverytest.Lose(t, cluster, value)
			r.catchUpFor(cluster.Client(0), 10*time.Second)
		}
		r.addSteps(cluster.Client(0), 1)
		must(t, os.Remove(filepath.Join(r.dir, tallytest.Topic, "head")))
		must(t, os.RemoveAll(filepath.Join(r.dir, tallytest.Topic, "head-spare")))
		if r.catchUp(cluster.Client(0)); r.verify().Events != 42 {
			t.Errorf("it has %+v", r.verify())
		}
	})
}

func TestAnArchiveGetsTheLostEventsThatARecoveryBringsBack(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := archiveRig{T: t, dir: t.TempDir()}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
		ApplyChanges(t, cluster, archiveFor(0, "bank-0"), briefRetention)
		recoverytest.BackUp(t, cluster).Send(tallytest.Topic, "a doomed event")
		time.Sleep(5 * time.Second)
		backup := recoverytest.BackUp(t, cluster)
		recoverytest.Lose(t, cluster, "a doomed event")
		r.catchUp(cluster.Client(0))
		backup.Recover()

		c := cluster.Client(0)
		drain(t, c, tallytest.Group, 1)
		r.catchUpFor(c, 15*time.Second)
		r.file = newArchiveRig(t, c).file
		if got := r.wantAsLive(c, 1, tallylog.Span{From: map[int]uint64{0: 0}}); got[0].Err != nil || r.verify().Events != 1 {
			t.Errorf("a read gives %+v", got)
		}
	})
}
