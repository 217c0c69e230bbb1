package report

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
)

// pathOf reports on one second that each of two brokers measured and saved.
func pathOf(t *testing.T, measured func(broker int, s *measure.Set)) Path {
	dir := t.TempDir()
	for broker, name := range []string{"broker-0", "broker-1"} {
		var set measure.Set
		var sampler record.Sampler
		sampler.Watch(set.Snapshot)
		took(&set, measure.Agreement, 1000, time.Hour)
		sampler.Cut(time.Second) // the warm-up
		measured(broker, &set)
		period := sampler.Cut(2 * time.Second)
		delete(period.Busy, record.OwnProcessors) // which are the test's
		delete(period.Busy, record.SharedProcessors)
		if err := (record.Note{Server: name, Period: period}).Append(dir); err != nil {
			t.Fatal(err)
		}
	}
	run, err := record.Gather(dir)
	if err != nil {
		t.Fatal(err)
	}
	return newPath(run.Notes)
}

var epoch = time.Unix(1000, 0)

func took(s *measure.Set, stage measure.Stage, events int, d time.Duration) {
	s.Observe(stage, measure.Cohort{Since: epoch, Events: events}, epoch.Add(d))
}

func busy(s *measure.Set, kind measure.Kind, name string, d time.Duration) {
	s.Usage(kind, name).Mark(epoch, true)
	s.Usage(kind, name).Mark(epoch.Add(d), false)
}

func TestStagesAreMeansOverEventsAndOnlySomeAddUp(t *testing.T) {
	p := pathOf(t, func(broker int, s *measure.Set) {
		took(s, measure.Sync, 1+2*broker, time.Duration(2+4*broker)*ms)
		took(s, measure.Agreement, 4, 10*ms)
		took(s, measure.BundleTrip, 4, 100*ms)
	})
	if len(p.Stages) != 3 || p.Stages[0].Name != "sync" || p.Stages[0].P99 != Millis(8*ms) || p.StageSum.String() != "15.0 ms" {
		t.Errorf("got %+v", p)
	}
}

func TestTheReportNamesWhatWasFull(t *testing.T) {
	for want, c := range map[string]struct{ sync, loop, window time.Duration }{
		"":             {ms, 600 * ms, 100 * ms},
		"disk/bundles": {50 * ms, 600 * ms, 100 * ms},
		"loop/execute": {ms, 900 * ms, 100 * ms},
		"window/w":     {ms, 600 * ms, 600 * ms},
	} {
		p := pathOf(t, func(broker int, s *measure.Set) {
			scale := time.Duration(broker)
			took(s, measure.Agreement, 1, 20*ms)
			took(s, measure.Sync, 1, c.sync*scale)
			busy(s, measure.Disk, "bundles", time.Second)
			busy(s, measure.Loop, "execute", c.loop*scale)
			busy(s, measure.Window, "w", c.window*scale)
		})
		var full string
		for _, r := range p.Resources {
			if r.Full && r.Process == "broker-1" {
				full += r.Name
			} else if r.Full {
				t.Errorf("%v is not full", r)
			}
		}
		if full != want {
			t.Errorf("want %q full, and got %v", want, p.Resources)
		}
	}
}

func TestLateEventsFailTheRunAndAreInfinitelyLateButAreNoViolation(t *testing.T) {
	r := judgedAfter(t, 98, func(l *record.Load) {
		l.History.Tenure(check.Owner{BacklogOf: "g"}).Deliver(time.Minute, []check.Event{{Offset: 98, Content: 98}, {Offset: 99, Content: 99}})
	})
	var text strings.Builder
	if err := r.Print(&text, false); err == nil || r.Violations != 0 || r.P99 != Millis(record.Never) || !strings.Contains(text.String(), "LATE") {
		t.Errorf("%v:\n%s", err, &text)
	}
}

func TestASeizureThatNobodyHeardOfIsALostLane(t *testing.T) {
	r := judgedAfter(t, 100, func(l *record.Load) {
		l.History.Stays[0].Ending = check.Staying
		l.History.Seized(check.Seizure{Group: "g", Epoch: 1})
	})
	if r.Violations != 0 || r.LanesLost != 1 || r.Passed {
		t.Errorf("got %+v", r)
	}
}

func TestAMoveThatOnlyAHealthyMembersPenaltyExplainsFailsTheRun(t *testing.T) {
	r := judgedAfter(t, 100, func(l *record.Load) {
		h := l.History
		h.Stays[0].Ending = check.Staying
		h.Join("b", -time.Minute)
		h.Producer("q").Acknowledged(1, 0, 7)
		h.Tenure(check.Owner{Group: "g", Lane: 1, Epoch: 1, Worker: "a"}).Deliver(0, []check.Event{{Content: 7}})
		h.SeenHeldBack(check.Penalty{Group: "g"})
	})
	if r.Violations != 0 || r.Passed || !strings.Contains(strings.Join(r.Problems, ""), "held back") {
		t.Errorf("got %+v", r)
	}
}
