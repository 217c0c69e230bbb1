package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/health"
	"github.com/tallyway/tallylog/internal/tool/console"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// trouble is a bad state, and what every account of the cluster's health must then say.
type trouble struct {
	cause func(*watched)
	// kinds are those of the problems, in order, and spare is the faults that the cluster can still take.
	kinds string
	spare int
	// alerts fire at bank-0, whose own servers are well.
	alerts []string
	// unready is why the store of bank-3 is not ready, if it runs and is not.
	unready string
}

var noSpare = []string{"NoSpareFaults", "Problem"}

var troubles = map[string]trouble{
	"nothing":       {cause: func(*watched) {}, spare: 1},
	"a dead broker": {cause: func(w *watched) { w.servers[3].stop() }, kinds: "down", alerts: append(noSpare, "PeerDown")},
	"a full broker": {cause: func(w *watched) { w.servers[3].full.Store(true) }, kinds: "disk", alerts: noSpare},
	"a dead store":  {cause: func(w *watched) { w.servers[storeOf3].stop() }, kinds: "no_store store", alerts: noSpare},
	"a full store":  {cause: func(w *watched) { w.servers[storeOf3].full.Store(true) }, kinds: "no_store store", alerts: noSpare},
	"a store whose syncs hang": {
		cause: func(w *watched) { w.hangSyncs(storeOf3); w.must(w.append(unread)) },
		kinds: "no_store store", alerts: noSpare, unready: "its disk has left a sync unfinished",
	},
	"two dead stores": {
		cause: func(w *watched) { w.servers[storeOf2].stop(); w.servers[storeOf3].stop() },
		kinds: "no_store quorum store", spare: -1, alerts: append(noSpare, "NoQuorum", "RelaySlow"),
	},
	"a store that only its broker can dial": {
		cause: func(w *watched) { w.cut([]int{0, 1, 2, storeOf2}, []int{storeOf3}) },
		kinds: "no_store store", alerts: noSpare,
	},
	"a store that can dial only its broker": {
		cause: func(w *watched) { w.cut([]int{storeOf3}, []int{0, 1, 2, storeOf2}) },
		kinds: "link store", alerts: noSpare, unready: "too few other members",
	},
	"two stores that cannot dial each other": {
		cause: func(w *watched) { w.cut([]int{storeOf2, storeOf3}, []int{storeOf2, storeOf3}) },
		kinds: "link", alerts: noSpare,
	},
	"a store's certificate near its end": {
		cause: func(w *watched) {
			w.renew(storeOf3, 3, filepath.Join(filepath.Dir(w.dir.Store(3, 0)), "store.crt"), 48*time.Hour)
		},
		kinds: "certificate", spare: 1, alerts: []string{"Problem"},
	},
	"a group that holds retention": {
		cause: func(w *watched) {
			w.must(errors.Join(w.command("cluster update --retention-age 1s"), w.append(devnet.Topic)))
		},
		kinds: "retention", spare: 1, alerts: []string{"Problem", "GroupHoldsRetention"},
	},
	"an archiver that does not run": {
		cause: func(w *watched) {
			w.must(errors.Join(w.command("topic update "+unread+" --archives bank-0,bank-1,bank-2 --retention-age 1s"), w.append(unread)))
		},
		kinds: "archive", spare: 1, alerts: []string{"Problem", "ArchiveBehind"},
	},
}

func TestEveryAccountOfHealthIsTheSameAndTrue(t *testing.T) {
	for name, tr := range troubles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startWatched(t)
			w.eventually("status", trouble{spare: 1}.summary(), w.byStatus)
			tr.cause(w)
			w.eventually("status", tr.summary(), w.byStatus)
			w.eventually("the metrics", tr.summary(), w.byMetrics)
			w.eventually("the console", tr.summary(), w.byConsole())
			w.exits("status --check --skip-relays", tr.kinds == "") // it has no standalone ones
			w.exits("broker safe-to-stop bank-1", tr.spare > 0)
			if tr.kinds != "" {
				w.eventually("the doctor", "a check that fails", w.byDoctor)
			}
			w.eventually("bank-0's probe", `"ready":true`, func() string { return w.get(0, "/ready") })
			if tr.unready != "" {
				w.eventually("the store's probe", tr.unready, func() string { return w.get(storeOf3, "/ready") })
			}

			if tr.spare < 0 {
				w.run(func(context.Context) error { _ = w.append(unread); return nil })
			}
			w.expectAlerts(tr)
			if tr.spare > 0 {
				w.servers[1].stop()
			}
			if tr.spare >= 0 {
				w.must(w.append(unread))
			}
		})
	}
}

func TestABrokerWhoseCertificateHasExpiredIsNeitherReadyNorCounted(t *testing.T) {
	t.Parallel()
	w := startWatched(t)
	w.eventually("status", trouble{spare: 1}.summary(), w.byStatus)
	w.renew(1, 1, filepath.Join(w.dir.Member(1), "broker.crt"), 4*time.Second)
	w.eventually("its probe", "others refuse its certificate", func() string { return w.get(1, "/ready") })
	w.eventually("the metrics", "(0 spare", w.byMetrics)
}

func TestABrokerWhoseSyncsHangIsNeitherReadyNorCounted(t *testing.T) {
	t.Parallel()
	w := startWatched(t)
	w.eventually("status", trouble{spare: 1}.summary(), w.byStatus)
	release, hung := w.hangSyncs(0), trouble{kinds: "hung", alerts: append(noSpare, "DiskHung", "NotReady")}
	w.eventually("its probe", `"ready":false,"problem":"its disk has left a sync unfinished`, func() string { return w.get(0, "/ready") })
	w.eventually("status", hung.summary(), w.byStatus)
	w.eventually("the console", hung.summary(), w.byConsole())
	w.expectAlerts(hung)
	release()
	w.eventually("its probe", `"ready":true`, func() string { return w.get(0, "/ready") })
	w.eventually("status", trouble{spare: 1}.summary(), w.byStatus)
}

func TestARelayThatIsCutOffFromTheBrokersIsAProblem(t *testing.T) {
	t.Parallel()
	w := startWatched(t)
	w.startRelay()
	w.eventually("its probe", `"ready":true`, func() string { return w.get(relayOf0, "/ready") })
	cluster, err := w.client.DescribeCluster(w.t.Context())
	w.must(err)
	if problems := operator.RelayProblems(w.t.Context(), w.client, cluster); len(problems) > 0 {
		t.Errorf("a sound relay has the problems %v", problems)
	}
	w.cut([]int{relayOf0}, []int{0, 1, 2, 3, storeOf2, storeOf3})
	const cause = "says: it reaches too few brokers"
	w.eventually("status", cause, func() string { return fmt.Sprint(relayProblems(w.t.Context(), w.client)) })
	w.eventually("the doctor", cause, func() string { return fmt.Sprint(examineRelays(w.t.Context(), w.client)) })
}

func TestARelayThatIsStoppedInGoodOrderIsNoProblem(t *testing.T) {
	t.Parallel()
	w := startWatched(t)
	stop := w.startRelay()
	w.eventually("its probe", `"ready":true`, func() string { return w.get(relayOf0, "/ready") })
	stop()
	w.expectNoRelayProblem()
}

func (w *watched) expectNoRelayProblem() {
	w.t.Helper()
	cluster, err := w.client.DescribeCluster(w.t.Context())
	w.must(err)
	if problems := operator.RelayProblems(w.t.Context(), w.client, cluster); len(problems) > 0 {
		w.t.Errorf("the relays have the problems %v", problems)
	}
}

func TestARelayThatStaysCutOffStaysAProblem(t *testing.T) {
	t.Parallel()
	w := startWatched(t)
	stop := w.startRelay()
	w.eventually("its probe", `"ready":true`, func() string { return w.get(relayOf0, "/ready") })
	w.cut([]int{relayOf0}, []int{0, 1, 2, 3, storeOf2, storeOf3})
	const cause = "says: it reaches too few brokers"
	problems := func() string { return fmt.Sprint(relayProblems(w.t.Context(), w.client)) }
	w.eventually("status", cause, problems)
	for range 60 {
		if time.Sleep(time.Second); !strings.Contains(problems(), cause) {
			t.Fatal("status no longer names it")
		}
	}
	stop() // which it cannot tell the brokers
	_, address, _ := strings.Cut(problems(), "tallylog relay retire ")
	address, _, _ = strings.Cut(address, "}")
	w.must(w.command("relay retire " + address))
	w.expectNoRelayProblem()
}

// The members with stores run no standalone relay, which status lists as a problem.
func TestTheCheckFailsAtEveryProblemThatIsListed(t *testing.T) {
	w := startWatched(t)
	for range 20 {
		if w.eventually("status", trouble{spare: 1}.summary(), w.byStatus); w.command("status --check") == nil {
			t.Fatal("the check passes")
		}
	}
}

func TestNoNameIsNotThatOfAnEmptySeat(t *testing.T) {
	if _, err := judgeStop(&health.Report{Brokers: []health.Broker{{Member: "bank-0"}, {}}}, "", nil, 0); exitCode(err) != exitUsage {
		t.Errorf("got %v", err)
	}
}

func (tr trouble) summary() string { return summary(tr.spare, strings.Fields(tr.kinds)) }

// summary leaves out missing history, which follows from a lost store only if that had any, and the relays that this cluster lacks.
func summary(spare int, kinds []string) string {
	slices.Sort(kinds)
	return fmt.Sprintf("(%d spare, problems %v)", spare, slices.DeleteFunc(slices.Compact(kinds), func(kind string) bool {
		return kind == health.ProblemHistory || kind == health.ProblemRelay
	}))
}

func summaryOf(status tallylog.Status) string {
	var kinds []string
	for _, p := range status.Problems {
		kinds = append(kinds, string(p.Kind))
	}
	return summary(status.Spare, kinds)
}

func (w *watched) byStatus() string {
	status, err := w.client.Status(w.t.Context())
	w.must(err)
	return summaryOf(status)
}

// byDoctor passes over what fails on a busy machine, or for want of standalone relays.
func (w *watched) byDoctor() string {
	checks, err := checkCluster(w.t.Context(), w.client)
	w.must(err)
	if slices.ContainsFunc(checks, func(c checkup) bool { return !c.OK && c.Check != "sync" && c.Check != "relay" }) {
		return "a check that fails"
	}
	return fmt.Sprint(checks)
}

func (w *watched) byMetrics() string { return summaryOfMetrics(w.get(0, "/metrics")) }

func summaryOfMetrics(metrics string) string {
	var kinds []string
	for _, match := range regexp.MustCompile(`\ntallylog_problems\{kind="(\w+)"\} [1-9]`).FindAllStringSubmatch(metrics, -1) {
		kinds = append(kinds, match[1])
	}
	return summary(int(figure(metrics, "voters_with_room"))-3, kinds)
}

func (w *watched) byConsole() func() string {
	c := console.New(w.client)
	w.run(func(ctx context.Context) error { c.Watch(ctx); return nil })
	return func() string {
		var view struct {
			Status struct{ Value tallylog.Status }
		}
		response := httptest.NewRecorder()
		c.Handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://localhost/view", nil))
		w.must(json.Unmarshal(response.Body.Bytes(), &view))
		return summaryOf(view.Status.Value)
	}
}

// appendWaits goes by the bytes too, since an idle relay's empty bundles wait as well.
func appendWaits(metrics string) bool {
	return figure(metrics, "relay_trip_seconds") >= 2 && figure(metrics, "relay_outstanding_bytes") > 0
}

func figure(metrics, name string) (value float64) {
	_, rest, _ := strings.Cut(metrics, "\ntallylog_"+name+" ")
	_, _ = fmt.Sscan(rest, &value)
	return value
}

// expectAlerts has Prometheus apply the rules to bank-0's metrics, as if they stayed as they are for 20 minutes.
func (w *watched) expectAlerts(tr trouble) {
	var metrics string
	w.eventually("the metrics", tr.summary(), func() string {
		if metrics = w.get(0, "/metrics"); tr.spare < 0 && !appendWaits(metrics) {
			return "no append that waits"
		}
		return summaryOfMetrics(metrics)
	})
	if _, err := exec.LookPath("promtool"); err != nil {
		w.t.Log("the alerts are not checked:", err)
		return
	}
	type object = map[string]any
	var series, firing []object
	for _, match := range regexp.MustCompile(`(?m)^(tallylog_\S+) ([-.\de+]+)$`).FindAllStringSubmatch(metrics, -1) {
		if !regexp.MustCompile(`timestamp|sync_seconds|lag_seconds|clock|stage|kind="relay"`).MatchString(match[1]) { // which depend on time, on the machine and on relays
			series = append(series, object{"series": match[1], "values": strings.Repeat(match[2]+" ", 21)})
		}
	}
	for _, name := range tr.alerts {
		firing = append(firing, object{"labels": `{alertname="Tallylog` + name + `"}`, "value": 1})
	}
	rules, err := filepath.Abs("../../../monitoring/alerts.yml")
	w.must(err)
	test, err := json.Marshal(object{"rule_files": []string{rules}, "tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": []object{
		{"expr": `group by (alertname) (ALERTS{alertstate="firing"` + when(tr.spare >= 0, `, alertname!="TallylogRelaySlow"`) + `})`, "eval_time": "20m", "exp_samples": firing},
	}}}})
	w.must(err)
	file := filepath.Join(w.t.TempDir(), "test.yml")
	w.must(os.WriteFile(file, test, 0o600))
	if out, err := exec.CommandContext(w.t.Context(), "promtool", "test", "rules", file).CombinedOutput(); err != nil {
		w.t.Errorf("%v: %s", err, out)
	}
}
