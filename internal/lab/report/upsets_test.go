package report

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func seconds(n time.Duration) Millis { return Millis(n * time.Second) }

// upsetsOf reports on a run of 40 s with no acknowledgement from 20 to 25 s, in which events are late until a given second.
func upsetsOf(t *testing.T, lateUntil int, changes ...string) *Report {
	t.Helper()
	s, err := scenario.Parse("test", []byte(`duration = "40s"
		load = {rate = 100, producers = 1}
		groups = [{name = "g", workers = 1, late = "15s"}]`), changes...)
	if err != nil {
		t.Fatal(err)
	}
	b := &builder{scenario: s, Report: &Report{AckP99BySecond: []Millis{0, seconds(2)}}}
	b.sent.AckedByMilli = slices.Repeat([]bool{true}, 40_000)
	clear(b.sent.AckedByMilli[20_000:24_999])
	p99s := slices.Concat(slices.Repeat([]time.Duration{9 * time.Second}, lateUntil), slices.Repeat([]time.Duration{50 * ms}, 40-lateUntil))
	b.RateBySecond = slices.Concat(make([]uint64, 15), []uint64{350}, slices.Repeat([]uint64{200}, 24))
	b.addUpsets(&b.Group, s.Groups[0], p99s)
	return b.Report
}

func TestABacklogThatLastsForMostOfARunIsNotTakenForUsual(t *testing.T) {
	g := upsetsOf(t, 30)
	want := Upset{What: "late start", Ends: seconds(15), Usual: seconds(15), WorstP99: seconds(9), WorstAckP99: seconds(2), DrainRate: 210, PeakRate: 350}
	if g.Upsets[0] != want || g.Usual != Millis(50*ms) {
		t.Errorf("%v, where %v is usual", g.Upsets[0], g.Usual)
	}
	if u := upsetsOf(t, 40).Upsets[0]; u.Usual != Millis(record.Never) || u.DrainRate != 206 {
		t.Errorf("with no end to it: %v", u)
	}
}

func TestEachUpsetIsHeldToTheScenariosGoal(t *testing.T) {
	// The late start ends at 15 s, and the outage at 25 s.
	for _, c := range []struct {
		goal              string
		lateUntil, missed int
	}{{"0s", 40, 0}, {"15s", 30, 0}, {"14s", 30, 1}, {"4s", 30, 2}, {"1h", 40, 2}} {
		if problems := upsetsOf(t, c.lateUntil, "level_within="+c.goal).Problems; len(problems) != c.missed {
			t.Errorf("with a goal of %s, and events late for %d s: %q", c.goal, c.lateUntil, problems)
		}
	}
}

func TestAnOutageIsOneUpsetWhetherOrNotTheTimetableHasIt(t *testing.T) {
	for change, want := range map[string]string{
		`faults=[]`: "unplanned outage",
		`faults=[{at="20s", for="5s", do="freeze", targets=["broker-0", "broker-1", "broker-2"]}]`: "freeze 3 servers",
	} {
		if list := upsetsOf(t, 30, change).Upsets; len(list) != 2 || list[1].What != want || list[1].Usual != seconds(5) {
			t.Errorf("%s: %v", change, list)
		}
	}
}

func TestLostLanesAreListedByTimeAndCause(t *testing.T) {
	r := judgedAfter(t, 100, func(l *record.Load) {
		l.LanesLost, l.Losses = 5, map[record.Loss]uint64{{Second: 7, Cause: "stall"}: 3, {Second: 2, Cause: "silence"}: 2}
		l.History.Stays[0].Ending = check.Staying
		l.History.Seized(check.Seizure{Group: "g", Epoch: 1, At: 600 * ms})
	})
	if want := []Loss{{0, unheard, 1}, {seconds(2), "silence", 2}, {seconds(7), "stall", 3}}; !slices.Equal(r.Losses, want) || r.LanesLost != 6 {
		t.Errorf("%d lanes were lost: %v", r.LanesLost, r.Losses)
	}
}
