package sim

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// smallSpools has disks that are slowed only as much as its load is cut. A late start leaves each store ten times
// its spool's memory. That is 64 KiB for each lane, where a store of the full load has over ten times as much.
func smallSpools() site {
	s := slowReads
	s.slowerDisks, s.spoolBytes, s.lanes, s.checkpointBytes = s.slowerDisks/2, 1<<20, 16, 1<<20
	return s
}

func TestABacklogOfTenTimesTheSpoolsMemoryDrains(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(*server){
		"undisturbed":                 func(*server) {},
		"after every server's death":  (*server).kill,
		"after its files are damaged": func(s *server) { s.Disk.HarmNameless(simhost.Shifted) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := func(l *load, rate int) []figure {
				l.After(lateBy, func() {
					for _, s := range l.servers() {
						upset(s)
					}
				})
				return onlyGroupStartsLate(l, rate)
			}
			overload{script: script, rate: slowReadsRate, site: smallSpools()}.require(t)
		})
	}
}

// Commits are surveyed once a second.
func TestABacklogDrainsThroughTinySpools(t *testing.T) {
	t.Parallel()
	for name, bytes := range map[string]int64{"the sweep is quick enough": 64 << 10, "owners must read for themselves": 8 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := smallSpools()
			s.slowerDisks, s.spoolBytes = 1, bytes
			overload{script: onlyGroupStartsLate, rate: slowReadsRate / 2, site: s}.require(t)
		})
	}
}

// The second group never runs, so nothing leaves the spools, and they are full long before the backlog has gone
// through them. Rogues and a deploy spread the lanes out meanwhile.
func TestABacklogThatIsLargerThanTheSpoolsDrainsThroughADeploy(t *testing.T) {
	t.Parallel()
	script := func(l *load, rate int) []figure {
		const rogues, workers, watched = 2, 10, 20
		g, slowest := l.groups[0], math.Inf(1)
		l.phase(rate, 22*time.Second)
		for range rogues {
			l.addWorker(g, 3, time.Second)
		}
		l.addWorkers(g, workers)
		for second := 0; second < watched && l.behind() > rate/2 && !l.failed(); second++ {
			if replaced := second - 3; replaced >= 0 && replaced < workers {
				leave(g.workers[rogues+replaced], 0)
				l.addWorkers(g, 1)
			}
			slowest = min(slowest, l.phase(rate, time.Second).events/float64(rate))
		}
		return []figure{atLeast("slowest-second/arrivals", slowest, 1), atMost("s-behind", float64(l.behind())/float64(rate), 0.5)}
	}
	s := smallSpools()
	s.spoolBytes, s.lanes = 512<<10, 24
	overload{script: script, rate: slowReadsRate, site: s}.require(t)
}

// Another program takes all the room, and all that the servers free.
func TestSpoolsGiveWayOnFullDisksAndTheirGroupStillGetsEverything(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{0, 2} {
		playScript(t, stores, time.Millisecond, func(r *run) {
			r.plan.spoolBytes, r.plan.late, r.plan.storm = 32<<10, true, time.Hour
			r.build()
			r.late.worker.keepDown(time.Hour)
			if !r.runUntil(10*time.Second, func() bool { return r.late.spooler() != nil }) {
				t.Error("no spool has a file")
			}
			for end := r.Elapsed() + spoolsEmptyIn; r.Elapsed() < end && !r.failed(); r.wait(time.Second / 4) {
				for _, s := range r.servers() {
					free, total, _ := s.Disk.Mount().Space() // a fresh mount cannot fail
					s.Disk.SetCapacity(total - free)
				}
			}
			if s := r.late.spooler(); s != nil {
				t.Errorf("%s keeps a spool on a full disk", s.Address)
			}
			for _, s := range r.servers() {
				s.Disk.SetCapacity(ampleDisk)
			}
			r.plan.storm = r.Elapsed()
			r.settle()
			r.late.settle()
			r.judge()
		})
	}
}

func TestWhileGroupsKeepUpNothingIsSweptOrSpilled(t *testing.T) {
	t.Parallel()
	script := func(l *load, rate int) []figure {
		// The second group never commits unless it runs.
		l.addGroup(secondGroup, 4)
		l.phase(rate, 2*time.Second)
		most := map[string]float64{}
		for range 32 {
			l.phase(rate, time.Second/4)
			for _, s := range l.servers() {
				for _, g := range s.process.Loop.Measures().Snapshot().Gauges {
					most[g.Name] = max(most[g.Name], g.Value)
				}
			}
		}
		var figures []figure
		for _, name := range []string{"spool_swept_bytes_per_second", "spool_disk_bytes"} {
			if value, shown := most[name]; shown {
				figures = append(figures, atMost(name, value, 0))
			} else {
				t.Error("no server shows", name)
			}
		}
		return figures
	}
	s := smallSpools()
	s.workers = 4
	overload{script: script, rate: slowReadsRate / 4, site: s}.require(t)
}
