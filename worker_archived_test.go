package tallylog_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// archivedPayment has one, which has left the brokers.
func archivedPayment(t *testing.T, age time.Duration) *tallytest.Cluster {
	r := archiveRig{T: t, dir: t.TempDir()}
	cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
	c := cluster.Client(0)
	applyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) {
		c.Archives, c.ArchiveAge.Duration, c.RetentionAge.Duration = []string{"bank-0"}, age, 2*time.Second
	}))
	r.keepRunning(c)
	appendPayments(t, c, 1, 0, 1)
	awaitStart(t, c, 1)
	return cluster
}

func TestAnOwnGroupThatBeganInAnArchiveStopsOnceItsEventsExpire(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const name = "bank-0/replay"
		const age, later = time.Hour, 30
		expires, cluster := time.Now().Add(age), archivedPayment(t, age)
		restartAfter := func(outage time.Duration) {
			for member := range 4 {
				must(t, cluster.StopBroker(member))
			}
			time.Sleep(outage)
			for member := range 4 {
				cluster.StartBroker(member)
			}
		}
		restartAfter(age - 2*time.Minute)
		c := cluster.Client(0)
		for i := range later { // so that the cluster forgets the first one's date
			appendPayments(t, c, 1, i, i+1)
			time.Sleep(time.Second)
		}
		awaitStart(t, c, 1+later)
		must(t, c.Admin().ApplyOwn(t.Context(), tallylog.CreateGroup(tallylog.GroupConfig{Name: name, Topic: tallytest.Topic, Members: []string{"bank-0"}}, []uint64{0})))
		wantOvertaken := func(want bool) {
			if info, err := cluster.Client(0).DescribeGroup(t.Context(), name); err != nil || info.Overtaken != want {
				t.Errorf("the group is %+v: %v", info, err)
			}
		}
		wantOvertaken(false)
		time.Sleep(time.Until(expires) + 10*time.Second)
		appendPayments(t, c, 1, 0, 1)
		awaitStart(t, c, 2+later)
		restartAfter(0) // or they would serve what they have read lately

		w, err := c.NewWorker(tallylog.WorkerConfig{Group: name}, func(context.Context, tallylog.Batch) error { return nil })
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if err := w.Run(ctx); !errors.Is(err, tallylog.ErrTrimmed) {
			t.Errorf("its worker ends with %v", err)
		}
		time.Sleep(2 * time.Second)
		wantOvertaken(true)
	})
}

func TestAReplayGoesOnOnceItsArchiveIsListedAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := archivedPayment(t, 0)
		c := cluster.Client(0)
		list := func(archives ...string) {
			applyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives = archives }))
		}
		applyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{0}))
		list()
		runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		time.Sleep(5 * time.Second)
		list("bank-0")
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		must(t, c.AwaitCommitted(ctx, tallytest.Group, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{2}}))
	})
}
