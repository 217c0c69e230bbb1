package apitest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// archivePayment appends one, and waits until it has left the brokers.
func (r archiveRig) archivePayment(c *tallylog.Client, offset int) {
	AppendPayments(r.T, c, 1, offset, offset+1)
	awaitStart(r.T, c, uint64(offset+1))
}

var keepBriefly = tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 2 * time.Second })

// The cluster remembers the dates of the last few minutes' events, but not from before the sixth rules.
func TestAnOwnGroupThatBeganInAnArchiveStopsOnceItsEventsExpire(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const name, age = "bank-0/replay", 90 * time.Second
		r := archiveRig{T: t, dir: t.TempDir()}
		c := DialAll(t, runWithArchive(t, identity.FifthRules, r.dir))
		must(t, errorOf(c.Admin().Propose(t.Context(), "", tallylog.DeleteGroup(tallytest.Group), keepBriefly, archiveFor(0, "bank-0"))))
		r.keepRunning(c)
		r.archivePayment(c, 0)
		time.Sleep(age)
		r.archivePayment(c, 1)
		Upgrade(t, c)
		must(t, c.Admin().ApplyOwn(t.Context(), tallylog.CreateGroup(tallylog.GroupConfig{Name: name, Topic: tallytest.Topic, Members: []string{"bank-0"}}, []uint64{0, 0})))
		wantOvertaken := func(want bool) {
			if info, err := c.DescribeGroup(t.Context(), name); err != nil || info.Overtaken != want {
				t.Errorf("the group is %+v: %v", info, err)
			}
		}
		wantOvertaken(false)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", archiveFor(age, "bank-0"))))
		r.archivePayment(c, 2)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", archiveFor(age+time.Second, "bank-0")))) // so that brokers read the head anew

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
		r := archiveRig{T: t, dir: t.TempDir()}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
		c := cluster.Client(0)
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), keepBriefly, archiveFor(0, "bank-0"))
		r.keepRunning(c)
		r.archivePayment(c, 0)
		list := func(archives ...string) {
			ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives = archives }))
		}
		ApplyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{0}))
		list()
		RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		time.Sleep(5 * time.Second)
		list("bank-0")
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		must(t, c.AwaitCommitted(ctx, tallytest.Group, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{1}}))
	})
}
