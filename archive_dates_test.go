package tallylog_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func archiveFor(age time.Duration, members ...string) tallylog.Change {
	return tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives, c.ArchiveAge.Duration = members, age })
}

// addSteps gives each forty events.
func (r archiveRig) addSteps(c *tallylog.Client, count int) {
	for range count {
		sendTransfers(r.T, c, 1)
		r.catchUp(c)
	}
}

func TestAnArchiveFindsATimeAsBrokersDoAfterClocksWereSetBack(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ahead := new(atomic.Int64)
		c := dialAll(t, serveWithClocks(t, ahead))
		r := newArchiveRig(t, c)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", listArchives)))
		r.addSteps(c, 1)
		since := time.Now()
		for _, by := range []time.Duration{0, -20 * time.Minute, -20 * time.Minute, 0} {
			ahead.Store(int64(by))
			time.Sleep(10 * time.Second)
			r.addSteps(c, 1)
		}
		r.wantAsLive(c, 160, tallylog.Span{Since: since})
	})
}

// The brokers' clocks jump to where the archiver's is, which looks just as if all of them had become fast together.
func TestAJumpOfAllClocksExpiresNothingFromAnArchive(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ahead := new(atomic.Int64)
		c := dialAll(t, serveWithClocks(t, ahead))
		r := newArchiveRig(t, c)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", archiveFor(10*time.Minute, "*"))))
		for _, by := range []time.Duration{-20 * time.Minute, 0} {
			ahead.Store(int64(by))
			time.Sleep(10 * time.Second)
			r.addSteps(c, 2)
		}
		r.wantAsLive(c, 160, tallylog.Span{})
	})
}

func TestAnIdleOrUnlistedTopicsLastStepsGoAtTheirAge(t *testing.T) {
	for name, members := range map[string][]string{"idle": {"bank-0"}, "unlisted": {}} {
		madeup.Run(t, name, func(t *testing.T) {
			const age = 30 * time.Second
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
			c := cluster.Client(0)
			r := newArchiveRig(t, c)
			brief := tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 20 * time.Second })
			applyChanges(t, cluster, archiveFor(age, "bank-0", "bank-1"), brief, tallylog.DeleteGroup(tallytest.Group))
			r.addSteps(c, 2)
			applyChanges(t, cluster, archiveFor(age, members...))
			if r.catchUp(c); r.verify().Events != 80 {
				t.Fatalf("before their age, it has %+v", r.verify())
			}
			time.Sleep(2 * age)
			r.catchUp(c) // which has a later checkpoint attested
			r.catchUp(c)
			must(t, os.Remove(filepath.Join(r.dir, tallytest.Topic, "head")))
			r.catchUp(c)
			r.wantAsLive(c, 0, tallylog.Span{Since: time.Now().Add(-age)})
			if lanes, err := r.open().DescribeTopic(t.Context(), tallytest.Topic); err != nil || lanes[0].Start != 80 || lanes[0].End != 80 {
				t.Errorf("its lanes are %v: %v", lanes, err)
			}
			left, _ := filepath.Glob(r.dir + "/*/steps/*/*")
			_, err := collect(r.open().Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, From: map[int]uint64{0: 0}}))
			if r.verify().Events > 0 || len(left) > 0 || !errors.Is(err, tallylog.ErrTrimmed) {
				t.Fatalf("it has %v, and a read gives %v", left, err)
			}
			applyChanges(t, cluster, archiveFor(age, "*"))
			if r.addSteps(c, 1); r.verify().Events != 40 {
				t.Errorf("with a new step, it has %+v", r.verify())
			}
		})
	}
}
