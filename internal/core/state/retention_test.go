package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var kilobyte = strings.Repeat("x", 1000)

func retain(age time.Duration, bytes, checkpointBytes uint64) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		c.Settings.RetentionAge, c.Settings.RetentionBytes, c.Settings.CheckpointBytes = int64(age), bytes, checkpointBytes
	}
}

func noGroups(c *wire.Cluster) { c.Groups = nil }

// checkpoints records lane 0's end at each checkpoint.
func checkpoints(l *statetest.Log) map[uint64]uint64 {
	ends := map[uint64]uint64{}
	l.Executed = func(_ *control.Decided, o *state.Outcome) {
		if o.Checkpoint {
			ends[o.Height] = o.Lanes.End(laneID(0))
		}
	}
	return ends
}

func TestCheckpointsFallByBytesAndByTimeWhenQuiet(t *testing.T) {
	l := newLog(retain(24*time.Hour, 1<<30, 10_000))
	ends := checkpoints(l)
	for range 100 {
		l.Append(event(0, kilobyte))
	}
	busy := len(ends)
	idle(l, 3*time.Minute)
	if quiet := len(ends) - busy; busy < 10 || busy > 13 || quiet != 3 {
		t.Errorf("%d checkpoints in 100 kB, and %d in three quiet minutes", busy, quiet)
	}
}

func TestASlowLoadIsCheckpointedAtAQuarterOfTheBytes(t *testing.T) {
	l := newLog(retain(24*time.Hour, 1<<30, 100_000))
	ends := checkpoints(l)
	for _, step := range []struct{ events, want int }{{10, 0}, {15, 1}, {5, 1}} {
		for range step.events {
			l.Append(event(0, kilobyte))
		}
		if idle(l, 3*time.Second); len(ends) != step.want {
			t.Fatalf("%d checkpoints, want %d", len(ends), step.want)
		}
	}
}

func TestHistoryPastTheSizeGoesInSmallStepsWithFewMarks(t *testing.T) {
	first := newLog(noGroups, retain(time.Hour, 1<<30, 1000))
	first.Append(event(0, kilobyte))
	o := first.Append(event(0, kilobyte))
	t.Run("by the disk", func(t *testing.T) { expectSmallSteps(t, o.Seals[0].Disk, func(*wire.Cluster) {}) })
	t.Run("first rules", func(t *testing.T) { expectSmallSteps(t, uint64(len(o.Bundles[0].Bytes)), firstRules) })
}

func firstRules(c *wire.Cluster) { c.Rules = 0 }

// expectSmallSteps is given what one block counts for.
func expectSmallSteps(t *testing.T, size uint64, rules func(*wire.Cluster)) {
	const kept = 500 // blocks, each a checkpoint
	l := newLog(noGroups, rules, retain(time.Hour, kept*size, 1000))
	ends := checkpoints(l)
	for i := range 4 * kept {
		o := l.Append(event(0, kilobyte))
		start, end := o.Lanes.Start(laneID(0)), o.Lanes.End(laneID(0))
		if held := end - start; held < min(end, kept) || held > kept+kept/10 {
			t.Fatalf("after %d blocks, offsets %d to %d are kept", i+1, start, end)
		}
		if start != ends[o.Floor] {
			t.Fatalf("the lane starts at %d, and ended at %d at the floor", start, ends[o.Floor])
		}
	}
	snapshot := new(wire.StateSnapshot)
	if err := wire.Decode(l.Machine.Snapshot().Encode(), snapshot); err != nil || len(snapshot.Retention.Marks) > kept/10 {
		t.Errorf("state has %d marks (%v)", len(snapshot.GetRetention().GetMarks()), err)
	}
}

func TestHistoryGoesOnlyOncePastTheAge(t *testing.T) {
	l := newLog(noGroups, retain(20*time.Second, 1<<30, 1<<20))
	l.Append(event(0, "old"))
	if start := idle(l, 19*time.Second).Lanes.Start(laneID(0)); start != 0 {
		t.Fatal("a young event went")
	}
	l.Append(event(0, "young"))
	restart(t, l)
	if start := idle(l, 11*time.Second).Lanes.Start(laneID(0)); start != 1 {
		t.Errorf("the lane starts at %d", start)
	}
}

func TestFiguresNameAGroupOnlyOnceItHoldsExpiredEvents(t *testing.T) {
	l := newLog(retain(time.Minute, 1<<20, 1000))
	l.Append(event(0, kilobyte))
	after := func(d time.Duration) *state.Figures {
		idle(l, d)
		for {
			if f := idle(l, time.Second).Figures; f != nil {
				return f
			}
		}
	}
	if g := after(10 * time.Second).Groups[0]; g.Holding || g.Lag != 1 || g.Oldest < 9*time.Second || g.Workers != 0 {
		t.Errorf("before the event expires: %+v", g)
	}
	if f := after(time.Minute); !f.Groups[0].Holding || f.Bytes < 1000 {
		t.Errorf("after it has: %+v", f)
	}
}

func TestNothingUncommittedIsRemoved(t *testing.T) {
	l := newLog(retain(4*time.Second, 1000, 1000))
	l.Append(event(0, kilobyte))
	if o := idle(l, time.Minute); o.Lanes.Start(laneID(0)) != 0 || o.Floor >= 3 {
		t.Fatalf("the floor passed the group's offset, to height %d", o.Floor)
	}
	l.Execute(nil, l.Change(noGroups)...)
	if start := idle(l, 2*time.Second).Lanes.Start(laneID(0)); start != 1 {
		t.Errorf("with the group gone, the lane starts at %d", start)
	}
}

func TestAQuietClusterDropsWhatAGroupHeldBackWithinASecond(t *testing.T) {
	l := newLog(retain(24*time.Hour, 3000, 1000))
	for range 10 {
		l.Append(event(0, kilobyte))
	}
	ends := checkpoints(l)
	if idle(l, 5*time.Second); len(ends) > 0 {
		t.Fatalf("%d checkpoints while nothing could go", len(ends))
	}
	l.Execute(nil, l.Change(noGroups)...)
	if start := idle(l, 5*time.Second).Lanes.Start(laneID(0)); start < 6 || len(ends) != 1 {
		t.Errorf("the lane starts at %d after %d checkpoints, want one that keeps about 3 kB", start, len(ends))
	}
}

func TestAStepOfTheClocksRemovesNothing(t *testing.T) {
	l := newLog(noGroups, retain(time.Hour, 1<<30, 1000))
	l.Append(event(0, kilobyte))
	l.Advance(7 * 24 * time.Hour)
	if start := idle(l, 2*time.Minute).Lanes.Start(laneID(0)); start != 0 {
		t.Error("an event went after two minutes")
	}
}

func TestBlocksCauseCheckpointsByTheirOwnBytes(t *testing.T) {
	l := newLog(retain(24*time.Hour, 1<<30, 1<<20))
	var since int
	l.Executed = func(d *control.Decided, o *state.Outcome) {
		if since += len(d.Block.Bytes); o.Checkpoint {
			since = 0
		} else if since >= 1<<20 {
			t.Fatalf("%d bytes of blocks have no checkpoint", since)
		}
	}
	for range 3000 {
		l.Execute(nil)
	}
}

func TestAgesStartAgainWhenTheFirstRulesEnd(t *testing.T) {
	l := newLog(noGroups, retain(time.Minute, 1<<30, 1000), firstRules)
	l.Append(event(0, kilobyte))
	idle(l, 30*time.Second)
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = 2 })...)
	restart(t, l)
	if start := idle(l, 59*time.Second).Lanes.Start(laneID(0)); start != 0 {
		t.Fatal("the event went early")
	}
	if start := idle(l, 20*time.Second).Lanes.Start(laneID(0)); start != 1 {
		t.Error("the event stayed")
	}
}

func TestAGroupMadeOnOldEventsShowsHowLongTheyHaveWaited(t *testing.T) {
	l := newLog(noGroups, retain(24*time.Hour, 1<<30, 1<<20))
	l.Append(event(0, "old"))
	idle(l, 9*time.Minute)
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Groups = identitytest.New(7, 1).Cluster.Config.Groups })...)
	var f *state.Figures
	for f == nil || len(f.Groups) == 0 {
		f = idle(l, time.Second).Figures
	}
	if g := f.Groups[0]; g.Oldest < 8*time.Minute || g.Oldest > 9*time.Minute+10*time.Second || g.Late > 0 {
		t.Errorf("after nine minutes, and with a checkpoint each minute: %+v", g)
	}
}
