package apitest

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAFoundingGroupsLedgerReachesIntoTheArchive(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, began := archiveRig{T: t, dir: t.TempDir()}, time.Now()
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
		c := cluster.Client(0)
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) {
			c.Archives, c.RetentionAge.Duration = []string{"bank-0"}, 8*time.Second
		}))
		r.keepRunning(c)
		AppendPayments(t, c, 1, 0, 1)
		drain(t, c, tallytest.Group, 1)
		time.Sleep(90 * time.Second)
		for since, want := range map[time.Time]int{{}: 0, began: 1} {
			if ledger, err := Collect(c.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Since: since})); err != nil || len(ledger) != want {
				t.Errorf("since %v, the ledger is %+v: %v", since, ledger, err)
			}
		}
	})
}

func TestMembersThatOnlyWriteATopicCanApproveAReplayOfItsArchive(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, reader := archiveRig{T: t, dir: t.TempDir()}, []string{"bank-0"}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
		c := cluster.Client(0)
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) {
			c.Readers, c.Archives, c.RetentionAge.Duration = reader, reader, 4*time.Second
		}))
		r.keepRunning(c)
		AppendPayments(t, c, 1, 0, 1)
		awaitStart(t, c, 1)
		ApplyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: "replay", Topic: tallytest.Topic, Members: reader}, []uint64{0}))
		drain(t, c, "replay", 1)
	})
}
