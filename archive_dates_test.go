package tallylog_test

import (
	"errors"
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
			const age = 150 * time.Second
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
			c := cluster.Client(0)
			r := newArchiveRig(t, c)
			applyChanges(t, cluster, archiveFor(age, "bank-0", "bank-1"))
			r.addSteps(c, 2)
			applyChanges(t, cluster, archiveFor(age, members...))
			if r.catchUp(c); r.verify().Events != 80 {
				t.Fatalf("before their age, it has %+v", r.verify())
			}
			time.Sleep(age)
			r.catchUp(c)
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

func TestAnIdleClustersArchiveReachesThePresentUntilAnEventComes(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		applyChanges(t, cluster, listArchives)
		r.addSteps(c, 1)
		r.keepRunning(c)
		time.Sleep(3 * time.Minute)
		must(t, errorOf(r.open().Verify(t.Context(), time.Now().Add(-time.Minute), nil)))
		sendTransfers(t, c, 2)
		for sent := time.Now().Add(time.Second); time.Since(sent) < 2*time.Minute; time.Sleep(5 * time.Second) {
			if topics, err := r.open().Verify(t.Context(), sent, nil); err == nil && topics[0].Events != 80 {
				t.Fatalf("it passes with %+v", topics)
			}
		}
	})
}
