package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/check"
)

const folder = "../../../scenarios"

func clearing(t *testing.T, changes ...string) *Scenario {
	t.Helper()
	s, err := Read(folder+"/clearing.toml", changes...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryScenarioFileIsValidAndSurvivesEncoding(t *testing.T) {
	paths, _ := filepath.Glob(folder + "/*.toml")
	nested, _ := filepath.Glob(folder + "/*/*.toml")
	if len(paths) == 0 || len(nested) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range append(paths, nested...) {
		s, err := Read(path)
		if err != nil {
			t.Fatal(err)
		}
		again, err := Parse(path, config.Encode(s))
		if err != nil || string(config.Encode(again)) != string(config.Encode(s)) {
			t.Errorf("%s changed when saved: %v", path, err)
		}
	}
}

func TestClearingHasItsStatedChurnAndUnevenMembers(t *testing.T) {
	s := clearing(t)
	endings, joins := map[check.Ending]int{}, 0
	for _, w := range s.Workers() {
		endings[w.Ending]++
		if w.From >= 0 {
			joins++
		}
		if w.Ending != check.Staying && w.To < w.From+minStay {
			t.Errorf("%s departs too soon", w.Worker)
		}
	}
	want := map[check.Ending]int{check.Staying: 300, check.Left: 90, check.Killed: 18}
	if joins != 108 || !reflect.DeepEqual(endings, want) {
		t.Errorf("%d joins, endings %v", joins, endings)
	}
	producers := make([]float64, 7)
	for p := range s.Load.Producers {
		producers[s.MemberOf(p)]++
	}
	if !reflect.DeepEqual(producers, s.Load.Shares) {
		t.Errorf("producers by member: %v", producers)
	}
	if !reflect.DeepEqual(s.Workers(), clearing(t).Workers()) {
		t.Error("one seed gave two timetables")
	}
}

func TestADeployReplacesEveryWorkerOnItsOwnMachine(t *testing.T) {
	s := clearing(t, `groups.0.deploy={at="60s", for="30s"}`)
	workers, staying := s.Workers(), 0
	for _, w := range workers {
		if w.Ending == check.Staying {
			staying++
		}
		if w.From < time.Minute && (w.Ending == check.Staying || w.To > 90*time.Second) {
			t.Errorf("%s outlives the deploy", w.Worker)
		}
	}
	if staying != 300 {
		t.Errorf("%d workers stay", staying)
	}
	seats := Seats(workers, 302)
	for i, w := range workers {
		for j, other := range workers {
			if i != j && seats[i] == seats[j] && other.From <= w.From && (other.Ending == check.Staying || w.From < other.To) {
				t.Fatalf("%s shares a machine with %s", w.Worker, other.Worker)
			}
		}
	}
}

func TestAFloodingMemberCarriesNoneOfTheMeasuredLoad(t *testing.T) {
	s := clearing(t, `floods=[{member=0, with=["requests"]}]`)
	if s.MemberOf(0) != 1 || slices.ContainsFunc(s.Workers(), func(w Worker) bool { return w.Member == 0 }) {
		t.Error("member 0 has a producer or a worker")
	}
}

func TestChangesReachTablesListsAndText(t *testing.T) {
	s := clearing(t, "load.rate=5000", "duration=30s", "groups.0.copies=digest", `load.bursts=[{at="2s",for="1s",factor=2}]`)
	if s.Length.Duration != 30*time.Second || s.Groups[0].Copies != "digest" || s.Groups[0].Workers != 300 {
		t.Errorf("got %+v", s)
	}
	if before, during := s.Load.RateAt(time.Second), s.Load.RateAt(2*time.Second); before != 5000 || during != 10000 {
		t.Errorf("rates %v and %v", before, during)
	}
}

func TestAFileStartsFromItsBase(t *testing.T) {
	s, err := Parse(folder+"/new.toml", []byte("base = 'clearing.toml'\r\nload.rate = 7"))
	if err != nil || s.Load.Rate != 7 || s.Load.Producers != 210 || len(s.Groups) != 1 {
		t.Errorf("got %+v, %v", s, err)
	}
	absolute, _ := filepath.Abs(folder + "/clearing.toml")
	if _, err := Parse("elsewhere/new.toml", []byte("base = '"+absolute+"'")); err != nil {
		t.Error(err)
	}
	path := filepath.Join(t.TempDir(), "loop.toml")
	if err := os.WriteFile(path, []byte("base = 'loop.toml'"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(path); err == nil {
		t.Error("a file may be its own base")
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for change, want := range map[string]string{
		"load.rat=5":                  `unknown setting "load.rat"`,
		"groups.3.name=x":             "cannot set",
		"base=demo.toml":              "cannot set",
		"seed":                        "cannot set",
		"duration=1s":                 "longer than warm_up",
		"cluster.brokers=3":           "from 4 to 31",
		"load.values=xml":             "random or payments",
		`network.sites=["A"]`:         "one site for each",
		"network.round_trips.A-B=1ms": "two of the sites",
		`network.round_trips={0-1="1ms",1-0="2ms"}`:                   "once",
		`network.links=[{servers=["rel"],mbit_s=1}]`:                  `no server "rel"`,
		`groups.0.slow=[{share=0.1}]`:                                 "need a speed",
		`faults=[{at="1s",do="slow",targets=["relay-0"]}]`:            "frozen < every",
		`faults=[{at="1s",do="silence",targets=["site-A"],for="1s"}]`: `"site-A" is not one of`,
		"load.shares=[1]": "one weight for each",
		`faults=[{at="1s",do="kill",targets=["broker-9"]}]`: `"broker-9" is not one of`,
	} {
		if _, err := Read(folder+"/clearing.toml", change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", change, err, want)
		}
	}
}

func TestAQuorumIsLackingOnlyWhileOverFBrokersStayDown(t *testing.T) {
	for name, c := range map[string]struct {
		file     string
		from, to time.Duration
		want     bool
	}{
		"all through a freeze of three": {"faults/crowd-without-quorum", 10, 25, true},
		"from before it":                {"faults/crowd-without-quorum", 9, 19, false},
		"until after it":                {"faults/crowd-without-quorum", 16, 26, false},
		"with one dead":                 {"liars/dead-and-lying", 10, 20, false},
	} {
		s, err := Read(folder + "/" + c.file + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		if got := s.LacksQuorum(c.from*time.Second, c.to*time.Second); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
