package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/run"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/lab/sim"
	"github.com/tallyway/tallylog/internal/lab/wan"
)

const (
	// asProgram makes the test binary, and every process that it starts, act as tallylab.
	asProgram = "TALLYLAB_TEST_AS_PROGRAM"
	folder    = "../../scenarios/"
)

// It shows that every scenario still runs (gain not measured), and is off since each takes about 35 s.
// Turn it on after a change to the lab. See journal/decisions/lab.md.
var everyScenario = flag.Bool("scenarios", false, "run a small version of every fault, liar and flood scenario, at about 35 s each")

// small keeps a scenario's timetable, at a load for two cores.
var small = []string{
	"--rate=300", "--set=load.producers=7", "--set=load.shares=[]", "--set=load.hot_share=0.2",
	"--set=cluster.lanes=32", "--set=cluster.cache_bytes=16MiB", "--set=settings.retention_bytes=8MiB", "--set=groups.0.workers=14",
}

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func tallylab(t *testing.T, args ...string) (stdout, stderr string, code int) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	var out, errs strings.Builder
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), asProgram+"=1"), &out, &errs
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Error(err)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

func succeed(t *testing.T, args ...string) string {
	stdout, stderr, code := tallylab(t, args...)
	if code != 0 {
		t.Errorf("tallylab %s: exit code %d\n%s%s", strings.Join(args, " "), code, stderr, stdout)
	}
	return stdout
}

func playsInRealTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a timetable of about 20 s")
	}
	t.Parallel()
}

// playOnTwoHosts returns the report of a small demo, with some changes, and the judge's exit code.
func playOnTwoHosts(t *testing.T, changes ...string) (report map[string]any, code int) {
	playsInRealTime(t)
	dir := t.TempDir()
	plan, records := filepath.Join(dir, "plan"), filepath.Join(dir, "records")
	local, ports, err := run.Local(&scenario.Scenario{})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = ports.Close() }()
	hosts := []string{"127.0.0.1", "localhost"}
	succeed(t, slices.Concat([]string{
		"plan", folder + "demo.toml", "--dir", plan, "--hosts", strings.Join(hosts, ","), fmt.Sprint("--base-port=", local.BasePort),
	}, small, changes)...)

	start := fmt.Sprint(time.Now().Unix() + 1)
	var playing sync.WaitGroup
	for _, host := range hosts {
		playing.Go(func() {
			succeed(t, "role", "--dir", plan, "--host", host, "--start", start, "--data", filepath.Join(dir, host), "--out", filepath.Join(records, host))
		})
	}
	playing.Wait()

	stdout, stderr, code := tallylab(t, "judge", "--dir", plan, "--json", records)
	if err := json.Unmarshal([]byte(stdout), &report); err != nil {
		t.Fatal(err, stderr)
	}
	return report, code
}

func TestAPlanPlayedByTwoHostsKeepsEveryPromiseThroughLiesAndALeadersDeath(t *testing.T) {
	report, code := playOnTwoHosts(t, "--duration=8s",
		`--set=liars=[{broker=6, lies=["forge", "report-unstored"]}]`, `--set=faults=[{at="4s", do="kill", targets=["leader"], for="1s"}]`)
	if code != 0 || report["violations"] != 0.0 || report["events_matched"] != report["events_due"] {
		t.Errorf("got %v", report)
	}
	for _, field := range []string{
		"events_per_s", "p50_ms", "p99_ms", "worst_lane_p99_ms", "unmoved_stall_ms", "broker_cpu_us_per_event",
		"broker_peak_rss_mb", "leader_changes", "lies_caught", "clock_error_max_ms",
		"cpu_us_per_event", "bytes_between_members_per_payload_byte",
	} {
		if n, _ := report[field].(float64); n <= 0 {
			t.Errorf("%s is %v", field, report[field])
		}
	}
}

func TestSitesDelayEveryEventAndOutliveTheSilenceOfOne(t *testing.T) {
	if !wan.CanSilence {
		t.Skip("this system cannot drop packets")
	}
	report, code := playOnTwoHosts(t, "--duration=9s", "--set=drain=10s", "--set=starved=true", "--set=liars=[]", "--set=cluster.delay=20ms", "--set=load.values=payments",
		`--set=network={sites=["B","A","C","D","B","A","C"], links=[{servers=["broker"], mbit_s=200}]}`,
		`--set=faults=[{at="3s", do="silence", targets=["site-B"], for="5s"}, {at="1s", do="slow", targets=["broker-3"], frozen="50ms", every="100ms", for="1s"}]`)
	// No quorum is at one site, so a bundle, a proposal and two votes each cross.
	p50, _ := report["p50_ms"].(float64)
	if code != 0 || p50 < 4*20 || report["events_matched"] != report["events_due"] || report["events_left_out"] == nil {
		t.Errorf("exit code %d and %v", code, report)
	}
}

func TestARunThatEndsWithABacklogFailsAsLateAndLosesNothing(t *testing.T) {
	report, code := playOnTwoHosts(t, "--duration=3s", "--set=overtime=10s", "--set=liars=[]", "--set=faults=[]",
		`--set=groups=[{name="settlement", workers=4, handler_time="1m"}]`)
	if late, _ := report["events_late"].(float64); code != exitFailed || report["violations"] != 0.0 || late == 0 ||
		late != report["events_undelivered"] || report["events_matched"] != report["events_due"] {
		t.Errorf("exit code %d and %v", code, report)
	}
}

func TestTheRunFailsWhenMoreBrokersForgeThanTheClusterCanBear(t *testing.T) {
	playsInRealTime(t)
	stdout, stderr, code := tallylab(t, append([]string{
		"demo", "--duration=3s", "--set=cluster.brokers=4",
		`--set=liars=[{broker=0, lies=["forge"]}, {broker=1, lies=["forge"]}, {broker=2, lies=["forge"]}, {broker=3, lies=["forge"]}]`,
	}, small...)...)
	if code != exitFailed || !regexp.MustCompile(`true-content +BROKEN`).MatchString(stdout) {
		t.Errorf("exit code %d\n%s%s", code, stderr, stdout)
	}
}

func TestSmallVersionsOfTheScenarios(t *testing.T) {
	if !*everyScenario {
		t.Skip("give -scenarios to run these")
	}
	t.Run("demo", func(t *testing.T) { succeed(t, "demo") })
	for _, kind := range []string{"faults", "liars", "floods"} {
		paths, _ := filepath.Glob(folder + kind + "/*.toml")
		for _, path := range paths {
			t.Run(kind+"/"+filepath.Base(path), func(t *testing.T) {
				t.Parallel()
				succeed(t, append([]string{"run", path, "--duration=24s", "--set=setup=5s"}, small...)...)
			})
		}
	}
}

func TestBadInputIsRefusedBeforeAnythingStarts(t *testing.T) {
	full := t.TempDir()
	if err := os.WriteFile(filepath.Join(full, "keep"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for want, args := range map[string][]string{
		"no such file":   {"run", "missing.toml"},
		"load.rate":      {"demo", "--rate=0"},
		`no lie "fib"`:   {"demo", `--set=liars.0.lies=["fib"]`},
		"copies must be": {"demo", "--set=groups.0.copies=some"},
		"is not empty":   {"plan", folder + "demo.toml", "--hosts=127.0.0.1", "--dir", full},
		"at least 1":     {"sim", "--seeds=0"},
		"needs --out":    {"demo", "--profile"},
		`"dir" not set`:  {"judge", full},
	} {
		if _, stderr, code := tallylab(t, args...); code != exitUsage || !strings.Contains(stderr, want) {
			t.Errorf("%v: exit code %d and %q, want %q", args, code, stderr, want)
		}
	}
}

func TestSimGetsEachSeedsResultFromItsPlayers(t *testing.T) {
	if testing.Short() {
		t.Skip("seeds are slow under the race detector")
	}
	want := fmt.Sprintf("2 seeds and %d acknowledged events", sim.Run(1, nil).Acknowledged+sim.Run(2, nil).Acknowledged)
	if stdout, stderr, code := tallylab(t, "sim", "--seeds=2"); code != 0 || !strings.Contains(stdout, want) {
		t.Errorf("exit code %d, %q and %q, want %q", code, stdout, stderr, want)
	}
}
