package monitor_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

const (
	brokers  = 4
	relay    = brokers // its place among the ports
	store    = relay + 1
	patience = 30 * time.Second
)

var quiet = slog.New(slog.DiscardHandler)

// cluster is laid out with metrics at their default ports. Nothing runs until it is started.
type cluster struct {
	t    *testing.T
	dir  devnet.Dir
	port int
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func lay(t *testing.T, edits ...func(spec *devnet.Spec, port int)) *cluster {
	port := devnettest.Ports(t)
	c := &cluster{t, devnet.Dir(t.TempDir()), port}
	spec := devnet.Spec{
		Terms: devnet.DefaultTerms(4), Brokers: devnet.Loopback(port, brokers), Relays: devnet.Loopback(port+relay, 1), Metrics: true,
	}
	for _, edit := range edits {
		edit(&spec, port)
	}
	check(t, c.dir.Lay(spec))
	return c
}

// withStore has member 2 list one store.
func withStore(spec *devnet.Spec, port int) {
	spec.Stores = make([][]devnet.Server, brokers)
	spec.Stores[2] = devnet.Loopback(port+store, 1)
}

func (c *cluster) startStore() {
	cfg, err := config.LoadStore(c.dir.Store(2, 0))
	check(c.t, err)
	c.run(func(ctx context.Context) error { return server.RunStore(ctx, cfg, quiet) })
}

func (c *cluster) run(serve func(context.Context) error) {
	var running sync.WaitGroup
	running.Go(func() {
		if err := serve(c.t.Context()); err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(running.Wait)
}

func (c *cluster) startBrokers(ids ...int) {
	for _, id := range ids {
		cfg, err := config.LoadBroker(c.dir.Broker(id))
		check(c.t, err)
		check(c.t, server.CreateData(cfg))
		c.run(func(ctx context.Context) error { return server.RunBroker(ctx, cfg, quiet) })
	}
}

func (c *cluster) relayConfig() *config.Relay {
	cfg, err := config.LoadRelay(c.dir.Relay(0))
	check(c.t, err)
	return cfg
}

func (c *cluster) startRelay() {
	cfg := c.relayConfig()
	c.run(func(ctx context.Context) error { return server.RunRelay(ctx, cfg, quiet) })
}

func (c *cluster) get(server int, path string) string {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: patience}
	response, err := client.Get(fmt.Sprint("http://127.0.0.1:", c.port+config.MetricsOffset+server, path))
	if err != nil {
		return err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	check(c.t, err)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

// await returns a server's status code and body, once they hold some text.
func (c *cluster) await(server int, path, text string) string {
	c.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		got := c.get(server, path)
		if strings.Contains(got, text) {
			return got
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("%s of server %d never had %s:\n%s", path, server, text, got)
		}
	}
}

func TestAServerThatWaitsForPeersIsAliveAndSaysWhyItIsNotReady(t *testing.T) {
	c := lay(t)
	c.startBrokers(0, 1)
	c.startRelay()
	c.await(0, "/ready", `503 {"ready":false,"problem":"waiting for peers: it hears 1, and needs 2","executed":0,"target":0,`)
	c.await(relay, "/ready", `503 {"ready":false,"problem":"it reaches too few brokers"}`)
	for _, server := range []int{0, relay} {
		c.await(server, "/alive", "200 ")
		c.await(server, "/metrics", "\ntallylog_ready 0\n")
	}
	c.startBrokers(2)
	c.await(0, "/ready", `200 {"ready":true`)
	c.await(relay, "/ready", `200 {"ready":true}`)
	c.await(0, "/metrics", "\ntallylog_voters 3\n")
	c.await(0, "/metrics", `tallylog_peer_voting{peer="bank-3"} 0`)
}

func TestAStoreIsReadyOnlyWithItsVoter(t *testing.T) {
	c := lay(t, withStore)
	c.startStore()
	c.await(store, "/ready", fmt.Sprint(`503 {"ready":false,"problem":"it has no connection to its voter at 127.0.0.1:`, c.port+2))
	c.await(store, "/alive", "200 ")
	c.startBrokers(0, 1, 2)
	c.await(store, "/ready", `200 {"ready":true}`)
	c.await(store, "/metrics", "\ntallylog_disk_low 0\n")
}

func TestAVoterCountsItsStores(t *testing.T) {
	c := lay(t, withStore)
	c.startBrokers(0, 1, 2)
	connected := fmt.Sprintf(`tallylog_store_connected{store="127.0.0.1:%d"} `, c.port+store)
	c.await(2, "/metrics", connected+"0")
	c.await(2, "/metrics", "\ntallylog_stores_connected 0\n")
	c.startStore()
	c.await(2, "/metrics", connected+"1")
	c.await(2, "/metrics", "\ntallylog_stores_connected 1\n")
}

func TestAMemberWithStoresAndNoRelayIsAProblemAtEveryBroker(t *testing.T) {
	c := lay(t, withStore)
	c.startBrokers(0, 1, 2)
	c.await(0, "/metrics", `tallylog_problems{kind="relay"} 1`)
}

// One with an empty disk begins in term 0, and its leap would set off the alert for changes of leader.
func TestABrokerShowsNoTermUntilItVotes(t *testing.T) {
	c := lay(t)
	c.startBrokers(0)
	if strings.Contains(c.await(0, "/metrics", "\ntallylog_decided_height 0\n"), "\ntallylog_term ") {
		t.Error("it shows one")
	}
	c.startBrokers(1, 2)
	c.await(0, "/metrics", "\ntallylog_term ")
}

func TestATakenPortStopsAServerOnlyIfItWasChosen(t *testing.T) {
	c := lay(t)
	cfg := c.relayConfig()
	taken, err := net.Listen("tcp", cfg.Metrics.Address)
	check(t, err)
	defer func() { _ = taken.Close() }()
	ended, end := context.WithCancel(t.Context())
	end()
	check(t, server.RunRelay(ended, cfg, quiet))
	cfg.Metrics.Chosen = true
	if err := server.RunRelay(ended, cfg, quiet); !errors.Is(err, server.ErrListen) {
		t.Errorf("got %v", err)
	}
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(filepath.Join("..", "..", "..", path))
	check(t, err)
	return string(text)
}

func TestMetricsFollowEventsAndMatchTheRulesAndDocs(t *testing.T) {
	c := lay(t, withStore)
	c.startBrokers(0, 1, 2, 3)
	c.startStore()
	c.startRelay()
	c.await(relay, "/ready", "200 ")
	c.await(2, "/ready", "200 ")
	client, err := tallylog.Dial(t.Context(), c.dir.Profile())
	check(t, err)
	defer func() { _ = client.Close() }()
	producer, err := client.OpenProducer(t.Context(), "")
	check(t, err)
	event := tallylog.Event{Topic: devnet.Topic}
	_, err = producer.Send(t.Context(), nil, event, event, event)
	check(t, errors.Join(err, producer.Close(t.Context())))

	c.await(relay, "/metrics", "\ntallylog_relay_batches_total 1\n")
	c.await(2, "/metrics", `tallylog_topic_events_total{topic="payments"} 3`)
	_, err = client.Admin().Propose(t.Context(), "", tallylog.UpdateTopic(devnet.Topic, func(c *tallylog.TopicConfig) { c.Archives = []string{"bank-1"} }))
	check(t, err)
	c.await(2, "/metrics", `tallylog_archive_behind_seconds{member="bank-1",topic="payments"} `)
	served := c.await(2, "/metrics", `tallylog_group_lag_events{group="settlement"} 3`)
	c.await(2, "/metrics", `tallylog_group_member_lag_events{group="settlement",member="bank-2"} 0`)

	worker, err := client.NewWorker(tallylog.WorkerConfig{Group: devnet.Group}, func(_ context.Context, b tallylog.Batch) error {
		return tallylog.Reject(b.Events[0].Offset, "no such account")
	})
	check(t, err)
	working, leave := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = worker.Run(working) })
	defer running.Wait()
	defer leave()
	c.await(2, "/metrics", `tallylog_group_member_lanes{group="settlement",member="bank-0"} 4`)
	c.await(2, "/metrics", `tallylog_group_rejected_events_total{group="settlement"} 3`)

	for _, name := range regexp.MustCompile(`tallylog_\w+`).FindAllString(read(t, "monitoring/alerts.yml"), -1) {
		if !strings.Contains(served, "# TYPE "+name+" ") {
			t.Errorf("the alert rules name %s, which is not served", name)
		}
	}
	page := read(t, "docs/monitoring.md")
	for _, match := range regexp.MustCompile(`# TYPE tallylog_(\w+)`).FindAllStringSubmatch(served+c.get(store, "/metrics"), -1) {
		if !strings.Contains(page, "`"+match[1]+"`") {
			t.Errorf("docs/monitoring.md does not list %s", match[1])
		}
	}
}

func TestAProposalAwaitsOnlyThoseWhoHaveNotApprovedIt(t *testing.T) {
	c := lay(t)
	c.startBrokers(0, 1, 2, 3)
	client, err := tallylog.Dial(t.Context(), filepath.Join(filepath.Dir(c.dir.Broker(1)), "client.toml"))
	check(t, err)
	defer func() { _ = client.Close() }()
	p, err := client.Admin().Propose(t.Context(), "", tallylog.DeleteGroup(devnet.Group))
	check(t, err)
	c.await(2, "/metrics", "\ntallylog_proposals_awaiting 1\n")
	c.await(1, "/metrics", "\ntallylog_proposals_awaiting 0\n")
	check(t, client.Admin().Withdraw(t.Context(), p.ID))
	c.await(2, "/metrics", "\ntallylog_proposals_awaiting 0\n")
}

func TestEveryAlertHasARunbookEntry(t *testing.T) {
	rules, page := strings.Split(read(t, "monitoring/alerts.yml"), "- alert: ")[1:], read(t, "docs/monitoring.md")
	if entries := strings.Count(page, "\n### Tallylog"); entries != len(rules) {
		t.Errorf("%d entries for %d rules", entries, len(rules))
	}
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		if !strings.Contains(page, "\n### "+name+"\n") || !strings.Contains(rule, "docs/monitoring.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s has no runbook entry, or does not link to it", name)
		}
	}
}
