package apitest

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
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
		c := DialAll(t, serveWithClocks(t, ahead))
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
		c := DialAll(t, serveWithClocks(t, ahead))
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

func TestUnderTheFifthRulesStepsGoAtTheirAgeAndNotAtAJumpOfClocks(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const age = time.Minute
		ahead := new(atomic.Int64)
		c := DialAll(t, serveFoundedWithClocks(t, identity.FifthRules, ahead))
		r := newArchiveRig(t, c)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", archiveFor(age, "*"), briefRetention)))
		for _, by := range []time.Duration{-20 * time.Minute, 0} {
			ahead.Store(int64(by))
			time.Sleep(10 * time.Second)
			r.addSteps(c, 1)
		}
		if r.catchUpFor(c, 10*time.Second); r.verify().Events != 80 {
			t.Fatalf("after the jump, it has %+v", r.verify())
		}
		if r.catchUpFor(c, age+10*time.Second); r.verify().Events > 0 {
			t.Errorf("after their age, it has %+v", r.verify())
		}
	})
}

func TestUnderTheFifthRulesNoStepGoesThatAGroupMayReplay(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const age = 10 * time.Second
		c := DialAll(t, serveFoundedWithClocks(t, identity.FifthRules, new(atomic.Int64)))
		r := newArchiveRig(t, c)
		replay := tallylog.CreateGroup(tallylog.GroupConfig{Name: "replay", Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{0, 0})
		must(t, errorOf(c.Admin().Propose(t.Context(), "", archiveFor(age, "*"), briefRetention, replay)))
		r.addSteps(c, 1)
		if r.catchUpFor(c, 3*age); r.verify().Events != 40 {
			t.Errorf("it has %+v", r.verify())
		}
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
			ApplyChanges(t, cluster, archiveFor(age, "bank-0", "bank-1"), brief, tallylog.DeleteGroup(tallytest.Group))
			r.addSteps(c, 2)
			ApplyChanges(t, cluster, archiveFor(age, members...))
			if r.catchUp(c); r.verify().Events != 80 {
				t.Fatalf("before their age, it has %+v", r.verify())
			}
			time.Sleep(2 * age)
			r.catchUp(c) // which has a later checkpoint attested
			r.catchUp(c)
			must(t, os.Remove(filepath.Join(r.dir, tallytest.Topic, "head")))
			r.catchUp(c)
			if recent := (tallylog.Span{Topic: tallytest.Topic, Since: time.Now().Add(-age)}); len(members) > 0 {
				r.wantAsLive(c, 0, recent)
			} else if err := firstError(r.open().Read(t.Context(), r.toHead(recent))); err == nil || !strings.Contains(err.Error(), "reaches only") {
				t.Errorf("a read from after its unlisting gives %v", err)
			}
			if lanes, err := r.open().DescribeTopic(t.Context(), tallytest.Topic); err != nil || lanes[0].Start != 80 || lanes[0].End != 80 {
				t.Errorf("its lanes are %v: %v", lanes, err)
			}
			left, _ := filepath.Glob(r.dir + "/*/steps/*/*")
			_, err := Collect(r.open().Read(t.Context(), r.toHead(tallylog.Span{Topic: tallytest.Topic, From: map[int]uint64{0: 0}})))
			if r.verify().Events > 0 || len(left) > 0 || !errors.Is(err, tallylog.ErrTrimmed) {
				t.Fatalf("it has %v, and a read gives %v", left, err)
			}
			ApplyChanges(t, cluster, archiveFor(age, "*"))
			if r.addSteps(c, 1); r.verify().Events != 40 {
				t.Errorf("with a new step, it has %+v", r.verify())
			}
		})
	}
}

var briefRetention = tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 4 * time.Second })

// catchUpFor runs the archiver again and again.
func (r archiveRig) catchUpFor(c *tallylog.Client, span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(5 * time.Second) {
		r.catchUp(c)
	}
}

func TestAnUnlistedArchiveKeepsWhatAGroupHasYetToReplay(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const age = 40 * time.Second
		dir := t.TempDir()
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: dir})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		r.dir = dir
		ApplyChanges(t, cluster, archiveFor(age, "bank-0"), briefRetention, tallylog.DeleteGroup(tallytest.Group))
		r.addSteps(c, 1)
		r.catchUpFor(c, 15*time.Second)
		ApplyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: "replay", Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{0}))
		ApplyChanges(t, cluster, archiveFor(age, "bank-1"))
		if r.catchUpFor(c, age+10*time.Second); r.verify().Events != 40 {
			t.Fatalf("during the replay, it has %+v", r.verify())
		}
		drain(t, c, "replay", 40)
		if r.catchUpFor(c, 10*time.Second); r.verify().Events > 0 {
			t.Errorf("after the replay, it has %+v", r.verify())
		}
	})
}

func TestAReplayKeepsNoExpiredStepFromBeforeItsStart(t *testing.T) { expireBesideReplay(t, 40) }

// Nothing else has the events that the group has yet to commit.
func TestAStoppedReplayKeepsNoStepPastItsAge(t *testing.T) {
	known.Bug(t)
	expireBesideReplay(t, 0)
}

func expireBesideReplay(t *testing.T, want uint64) {
	madeup.Test(t, func(t *testing.T) {
		const age = 40 * time.Second
		dir := t.TempDir()
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: dir})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		r.dir = dir
		ApplyChanges(t, cluster, archiveFor(age, "bank-0"), briefRetention, tallylog.DeleteGroup(tallytest.Group))
		r.addSteps(c, 2)
		r.catchUpFor(c, 15*time.Second)
		ApplyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: "replay", Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{79}))
		if r.catchUpFor(c, age+10*time.Second); r.verify().Events != want {
			t.Fatalf("it has %+v", r.verify())
		}
	})
}

func TestNoGroupIsMadeAtAStartThatTheArchiveHasJustLetGo(t *testing.T) { approveExpiredStart(t, "*") }

// Only a reader can ask where the archive begins, and execution does not know.
func TestNoGroupIsMadeAtSuchAStartByMembersThatCannotReadItsTopic(t *testing.T) {
	known.Bug(t)
	approveExpiredStart(t, "bank-0")
}

func approveExpiredStart(t *testing.T, reader string) {
	madeup.Test(t, func(t *testing.T) {
		const age = 25 * time.Second
		r := archiveRig{T: t, dir: t.TempDir()}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
		c := cluster.Client(0)
		ApplyChanges(t, cluster, archiveFor(age, "bank-0"), briefRetention, tallylog.DeleteGroup(tallytest.Group))
		r.addSteps(c, 1)
		r.catchUpFor(c, 15*time.Second)
		if reader != "*" {
			ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Readers = []string{reader} }))
		}
		replay := tallylog.CreateGroup(tallylog.GroupConfig{Name: "replay", Topic: tallytest.Topic, Members: []string{reader}}, []uint64{0})
		p, err := c.Admin().Propose(t.Context(), "", replay)
		must(t, err)
		r.addSteps(c, 1)
		r.catchUpFor(c, 20*time.Second)
		if _, err := cluster.Client(1).Admin().Approve(t.Context(), p.ID); !errors.Is(err, tallylog.ErrTrimmed) {
			t.Errorf("an approval gives %v", err)
		}
	})
}

func TestAnExpiredArchiveGetsAHeadAfterARecoveryHasGivenUpItsLastStep(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const age = 15 * time.Second
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		ApplyChanges(t, cluster, archiveFor(age, "bank-0"), briefRetention, tallylog.DeleteGroup(tallytest.Group))
		r.addSteps(c, 1)
		r.catchUpFor(c, 2*age)
		backup := recoverytest.BackUp(t, cluster)
		r.addSteps(c, 1)
		r.catchUpFor(c, 2*age)
		backup.Recover()
		c = cluster.Client(0)
		if r.catchUpFor(c, 10*time.Second); time.Since(r.verify().Through) > age {
			t.Errorf("it has %+v", r.verify())
		}
		if r.addSteps(c, 1); r.verify().Events != 40 {
			t.Errorf("after a new step, it has %+v", r.verify())
		}
	})
}

func TestAnArchiveKeepsALongerAgeThatARecoveryGaveUpUntilTheNextVoteOnIt(t *testing.T) {
	for name, members := range map[string][]string{"listed": {"bank-0"}, "unlisted": {}} {
		madeup.Run(t, name, func(t *testing.T) {
			const age = 20 * time.Second
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
			r := newArchiveRig(t, cluster.Client(0))
			ApplyChanges(t, cluster, archiveFor(age, "bank-0"), briefRetention, tallylog.DeleteGroup(tallytest.Group))
			r.addSteps(cluster.Client(0), 1)
			ApplyChanges(t, cluster, archiveFor(age+2*time.Second, members...))
			older := recoverytest.BackUp(t, cluster)
			ApplyChanges(t, cluster, archiveFor(age+time.Second, members...))
			backup := recoverytest.BackUp(t, cluster)
			ApplyChanges(t, cluster, archiveFor(time.Hour, members...))
			r.catchUpFor(cluster.Client(0), age)
			for i, from := range []*recoverytest.Backup{backup, older} {
				from.Recover()
				if r.catchUpFor(cluster.Client(0), 2*age); r.verify().Events != 40 {
					t.Fatalf("after recovery %d, it has %+v", i, r.verify())
				}
			}
			must(t, os.Remove(filepath.Join(r.dir, tallytest.Topic, "head")))
			if r.catchUpFor(cluster.Client(0), age); r.verify().Events != 40 {
				t.Fatalf("with its head made again, it has %+v", r.verify())
			}
			ApplyChanges(t, cluster, archiveFor(age, members...))
			if r.catchUpFor(cluster.Client(0), age); r.verify().Events > 0 {
				t.Errorf("after another vote, it has %+v", r.verify())
			}
		})
	}
}

// No archiver saw the vote for the longer age, so none could keep to it.
func TestAnArchiveDeletesNothingAfterARecoveryUntilRetentionIsResumed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const age = 20 * time.Second
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		r := newArchiveRig(t, cluster.Client(0))
		ApplyChanges(t, cluster, archiveFor(age, "bank-0"), briefRetention, tallylog.DeleteGroup(tallytest.Group))
		r.addSteps(cluster.Client(0), 1)
		backup := recoverytest.BackUp(t, cluster)
		ApplyChanges(t, cluster, archiveFor(time.Hour, "bank-0"))
		backup.RecoverClosed()
		if r.catchUpFor(cluster.Client(0), 2*age); r.verify().Events != 40 {
			t.Fatalf("after the recovery, it has %+v", r.verify())
		}
		ApplyChanges(t, cluster, tallylog.Reopen())
		if r.catchUpFor(cluster.Client(0), 2*age); r.verify().Events > 0 {
			t.Errorf("with retention resumed, it has %+v", r.verify())
		}
	})
}

func TestACopyOfAnArchiveIsFreshenedAfterClocksWereSetBack(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ahead := new(atomic.Int64)
		c := DialAll(t, serveWithClocks(t, ahead))
		r, mirror := newArchiveRig(t, c), newArchiveRig(t, c)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", listArchives)))
		from, fromErr := bucket.Open(r.dir, bucket.Access{})
		to, toErr := bucket.Open(mirror.dir, bucket.Access{})
		known, err := config.LoadCluster(r.file)
		must(t, errors.Join(fromErr, toErr, err))
		for _, by := range []time.Duration{0, -20 * time.Minute} {
			ahead.Store(int64(by))
			time.Sleep(10 * time.Second)
			r.addSteps(c, 1)
			_, faults := archive.Copy(t.Context(), from, to, known.Chain, nil)
			must(t, errors.Join(faults...))
		}
		if got := mirror.verify(); got.Events != 80 {
			t.Errorf("the copy has %+v", got)
		}
	})
}

func TestAnArchiveThatIsUnlistedJustAfterAJumpOfClocksHasKeptUp(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ahead := new(atomic.Int64)
		c := DialAll(t, serveWithClocks(t, ahead))
		r := newArchiveRig(t, c)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", listArchives)))
		ahead.Store(int64(-20 * time.Minute))
		time.Sleep(10 * time.Second)
		r.addSteps(c, 1)
		ahead.Store(0)
		time.Sleep(10 * time.Second)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", archiveFor(0))))
		time.Sleep(10 * time.Second)
		through := time.Now()
		r.catchUp(c)
		must(t, errorOf(r.open().Verify(t.Context(), through, nil)))
	})
}
