package report

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const ms = time.Millisecond

// judged reports on 100 events of one lane, due 10 ms apart. Its first worker is
// killed at 500 ms, and the second takes over at 800 ms and gets those below end.
func judged(t *testing.T, end uint64, changes ...string) *Report {
	t.Helper()
	return judgedAfter(t, end, func(*record.Load) {}, changes...)
}

// judgedAfter lets edit change the record first.
func judgedAfter(t *testing.T, end uint64, edit func(*record.Load), changes ...string) *Report {
	t.Helper()
	s, err := scenario.Parse("test", []byte(`duration = "1s"
		warm_up = "0s"
		load = {rate = 100, producers = 1}
		groups = [{name = "g", workers = 2}]`), changes...)
	if err != nil {
		t.Fatal(err)
	}
	h, latency := check.New(16), record.Histogram{}
	killed := h.Join("a", -time.Second)
	killed.To, killed.Ending = 500*ms, check.Killed
	producer := h.Producer("p")
	tenures := []*check.Tenure{h.Tenure(check.Owner{Group: "g", Epoch: 1, Worker: "a"}), h.Tenure(check.Owner{Group: "g", Epoch: 2, Worker: "b"})}
	for i := range uint64(100) {
		due := time.Duration(i) * 10 * ms
		producer.Acknowledged(0, i, check.Content(i))
		arrival := due + 5*ms
		if i >= 50 {
			arrival = max(arrival, 800*ms)
		}
		if i < end {
			tenures[i/50].Deliver(arrival, []check.Event{{Offset: i, Content: check.Content(i), Sent: due}})
			latency.Add(arrival - due)
		}
	}
	all := []record.Histogram{latency}
	load := &record.Load{
		Name: "load", History: h,
		Sent:   record.Sent{DueBySecond: []uint64{100}, DueByMember: []uint64{100}},
		Groups: map[string]*record.Deliveries{"g": {BySecond: all, ByMember: all, ByLane: all, HandledBySecond: []uint64{end}}},
	}
	edit(load)
	r, err := New(s, []string{"load"}, &record.Run{Loads: []*record.Load{load}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAnOrphanedLaneCountsInTheWholeButNotAsTheWorstLane(t *testing.T) {
	r := judged(t, 100)
	if p99 := time.Duration(r.P99); !r.Passed || r.Rate != 100 || p99 < 290*ms || p99 > 295*ms {
		t.Errorf("got %+v", r)
	}
	if r.WorstLane != 0 || r.WorstOrphan != r.P99 || r.Takeover != Millis(300*ms) || r.Handoffs != 0 {
		t.Errorf("got %+v", r.Group)
	}
}

func TestLostEventsFailTheRunAndMakeItsLatencyInfinite(t *testing.T) {
	r := judged(t, 98)
	text, err := json.Marshal(r)
	if err != nil || r.Passed || !strings.Contains(string(text), `"violations":1,`) || !strings.Contains(string(text), `"p99_ms":1.7976931348623157e+308`) {
		t.Errorf("got %s, %v", text, err)
	}
}

func TestARunWhoseBacklogWasNotReadToItsEndIsNotJudgedAndFails(t *testing.T) {
	r := judgedAfter(t, 98, func(l *record.Load) {
		l.History.CutShort = []check.Unread{{Promise: check.NothingLost, Group: "g", Lanes: []uint32{0}}}
	})
	var text strings.Builder
	if err := r.Print(&text, false); err == nil || r.Violations != 0 || !regexp.MustCompile(`nothing-lost +not judged`).MatchString(text.String()) {
		t.Errorf("got %v and\n%s", err, &text)
	}
}

func TestOutsideFaultsExcuseOnlyWhatTheyCanCause(t *testing.T) {
	for name, c := range map[string]struct {
		edit   func(*record.Load)
		passes bool
	}{
		"a worker expires":              {func(l *record.Load) { l.LanesLost, l.LanesExpired = 2, 2 }, true},
		"a worker is taken for stalled": {func(l *record.Load) { l.LanesLost, l.LanesExpired = 3, 2 }, false},
		"a lane moves for no reason":    {func(l *record.Load) { l.History.Stays[0].Ending = check.Staying }, false},
	} {
		if r := judgedAfter(t, 100, c.edit, "outside_faults=true"); r.Passed != c.passes {
			t.Errorf("%s: violations %v, problems %q", name, r.ViolationDetails, r.Problems)
		}
	}
}

func TestLanesThatAreLateOver15sAfterRoguesStartFailTheRun(t *testing.T) {
	const freeze = `faults=[{at="6s", for="3s", do="freeze", targets=["broker-0", "broker-2"%s]}]`
	for name, c := range map[string]struct {
		setting   string
		harmed    int
		outageEnd time.Duration // of one of 3 s
		passes    bool
	}{
		"a lane that no rogue held":          {"seed=1", 0, 0, false},
		"the same under overload":            {"overload=true", 0, 0, false},
		"the same with outside faults":       {"outside_faults=true", 0, 0, false},
		"the same just after an outage":      {"outside_faults=true", 0, 9 * time.Second, true},
		"the same long after one":            {"outside_faults=true", 0, 5 * time.Second, false},
		"after one that nobody asked for":    {"seed=1", 0, 9 * time.Second, false},
		"a rogue's own just after an outage": {"outside_faults=true", 26, 9 * time.Second, false},
		"just after the timetable's outage":  {fmt.Sprintf(freeze, `, "broker-3"`), 0, 9 * time.Second, true},
		"a rogue's own just after that":      {fmt.Sprintf(freeze, `, "broker-3"`), 26, 9 * time.Second, false},
		"after one in which a quorum stayed": {fmt.Sprintf(freeze, ""), 0, 9 * time.Second, false},
	} {
		r := judgedAfter(t, 100, func(l *record.Load) {
			l.Groups["g"].RogueGrants = []uint64{1}
			l.Lags = []record.Lag{{At: 16 * time.Second, Group: "g", LateLanes: 26, HarmedLanes: c.harmed}}
			l.Sent.DueBySecond = append(l.Sent.DueBySecond, make([]uint64, 39)...)
			for at := time.Duration(0); at < 40*time.Second; at += ms {
				l.Sent.AckedByMilli = append(l.Sent.AckedByMilli, at >= c.outageEnd || at < c.outageEnd-3*time.Second)
			}
		}, c.setting, "duration=40s", `groups.0.rogues=[{member=1, workers=1, habit="idle"}]`)
		contained := !strings.Contains(strings.Join(r.Problems, " "), "not contained")
		if contained != c.passes || r.Rogues.AllOnTime != Millis(16*time.Second) {
			t.Errorf("%s: rogues %v, problems %q", name, r.Rogues, r.Problems)
		}
	}
}

func TestRoguesAreNotContainedWhileOtherLanesReachTheirHandlersLate(t *testing.T) {
	for undelivered, passes := range map[int]bool{15: true, 16: false} {
		r := judgedAfter(t, 100, func(l *record.Load) {
			l.Groups["g"].RogueGrants, l.Groups["g"].UndeliveredByTick = []uint64{1}, append(make([]int, 160), undelivered)
			l.Lags = []record.Lag{{At: 16 * time.Second, Group: "g", LateLanes: 10, HarmedLanes: 10}}
		}, "duration=40s", `groups.0.rogues=[{member=1, workers=1, habit="idle"}]`)
		if contained := !strings.Contains(strings.Join(r.Problems, " "), "not contained"); contained != passes {
			t.Errorf("with %d undelivered, the problems are %q", undelivered, r.Problems)
		}
	}
}

func TestOnlyAnHonestBrokerThatComesOrGoesExcusesLateLanes(t *testing.T) {
	for broker, passes := range map[int]bool{0: true, 1: false} {
		r := judgedAfter(t, 100, func(l *record.Load) {
			l.Groups["g"].RogueGrants = []uint64{1}
			l.Lags = []record.Lag{{At: 16 * time.Second, Group: "g", LateLanes: 26}}
			l.Sent.AckedByMilli = slices.Repeat([]bool{true}, 40_000)
			for _, at := range []time.Duration{13 * time.Second, 14 * time.Second} {
				l.States = append(l.States, record.State{At: at, Brokers: slices.Repeat([]record.Broker{{Voting: true}}, 7)})
			}
			l.States[1].Brokers[broker].Voting = false
		}, "outside_faults=true", "duration=40s", `groups.0.rogues=[{member=1, workers=1, habit="idle"}]`)
		if contained := r.Rogues.Contained == 0; contained != passes {
			t.Errorf("broker %d went: %v", broker, r.Rogues)
		}
	}
}

func TestAFaultOrLieThatNeverHappenedFailsTheRun(t *testing.T) {
	for _, change := range []string{`faults=[{at="0s",do="kill",targets=["leader"]}]`, `liars=[{broker=1,lies=["forge"]}]`} {
		if r := judged(t, 100, change); r.Passed || len(r.Problems) != 1 {
			t.Errorf("%s: problems %q", change, r.Problems)
		}
	}
}

func TestARunWithAMissingRecordIsNotJudged(t *testing.T) {
	if _, err := New(&scenario.Scenario{}, []string{"load"}, &record.Run{}); err == nil {
		t.Error("no error")
	}
}

func TestARunWithoutItsProducersRecordsShowsAnOutageThatNeverEnds(t *testing.T) {
	r := judgedAfter(t, 100, func(l *record.Load) { l.Sent = record.Sent{} }, `duration="9s"`, `warm_up="3s"`)
	if o := r.Outages; len(o) != 1 || o[0].Usual != Millis(record.Never) {
		t.Errorf("outages %v", o)
	}
}

func TestAnOutageThatFarOutlastsTheTimetablesExcusesNoLateLanes(t *testing.T) {
	r := judgedAfter(t, 100, func(l *record.Load) {
		l.Groups["g"].RogueGrants = []uint64{1}
		l.Lags = []record.Lag{{At: 35 * time.Second, Group: "g", LateLanes: 26}}
		l.Sent.DueBySecond = append(l.Sent.DueBySecond, make([]uint64, 39)...)
		for at := time.Duration(0); at < 40*time.Second; at += ms {
			l.Sent.AckedByMilli = append(l.Sent.AckedByMilli, at < 6*time.Second || at >= 30*time.Second)
		}
	}, `faults=[{at="6s", for="3s", do="freeze", targets=["broker-0", "broker-2", "broker-3"]}]`, "duration=40s", `groups.0.rogues=[{member=1, workers=1, habit="idle"}]`)
	if !strings.Contains(strings.Join(r.Problems, " "), "not contained") {
		t.Errorf("rogues %v, problems %q", r.Rogues, r.Problems)
	}
}
