package console

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/liar/liartest"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// mustHappen bounds waits for what must happen. It is no measure of speed.
const mustHappen = time.Minute

const forger = 3

// The texts that a hostile member chooses.
const (
	markupName    = `<img src=x onerror="window.owned=1">`
	markupReason  = `"><script>window.owned=1</script><b id=owned>`
	markupTrouble = `</td><svg onload="window.owned=1" id=owned>`
)

func background(t *testing.T, run func(context.Context) error) {
	ended := make(chan error)
	go func() { ended <- run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}

func watch(t *testing.T, client *tallylog.Client) *Console {
	c := New(client)
	background(t, func(ctx context.Context) error { c.Watch(ctx); return nil })
	return c
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(mustHappen); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

// send appends one event to each of the lanes.
func send(t *testing.T, cluster *tallytest.Cluster, topic string, lanes ...int) {
	producer, err := cluster.Client(0).OpenProducer(t.Context(), "")
	check(t, err)
	for _, lane := range lanes {
		_, err = producer.Send(t.Context(), nil, tallylog.Event{Topic: topic, Lane: &lane, Value: []byte("a secret payment")})
		check(t, err)
	}
	check(t, producer.Close(t.Context()))
}

// work runs a worker of the usual group until the test ends, or until it is told to leave.
func work(t *testing.T, client *tallylog.Client, name string, handle tallylog.Handler) (leave func()) {
	return workOn(t, client, tallylog.WorkerConfig{Name: name}, handle)
}

func workOn(t *testing.T, client *tallylog.Client, config tallylog.WorkerConfig, handle tallylog.Handler) (leave func()) {
	config.Group, config.LeaveTimeout = tallytest.Group, mustHappen
	worker, err := client.NewWorker(config, handle)
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- worker.Run(ctx) }()
	leave = sync.OnceFunc(func() {
		cancel()
		check(t, <-ended)
	})
	t.Cleanup(leave)
	return leave
}

// troubledCluster has a broker that was caught forging, and a worker of bank-1 that has
// rejected the event of lane 0 and is stuck at that of lane 1.
func troubledCluster(t *testing.T) *tallytest.Cluster {
	cluster := madeup.Cluster(t, tallytest.Config{SessionTimeout: mustHappen})
	check(t, cluster.StopBroker(forger))
	background(t, func(ctx context.Context) error {
		return liartest.Run(ctx, filepath.Join(filepath.Dir(cluster.Profile(forger)), "broker.toml"), slog.New(slog.DiscardHandler), "forge")
	})

	send(t, cluster, tallytest.Topic, 0, 1)
	work(t, cluster.Client(1), markupName, func(_ context.Context, b tallylog.Batch) error {
		if b.Lane == 0 {
			return tallylog.Reject(b.Offset, markupReason)
		}
		return errors.New(markupTrouble)
	})

	reader := cluster.Client(forger)
	eventually(t, "the forger caught", func() bool {
		for _, err := range reader.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}) {
			check(t, err)
		}
		status, err := reader.Status(t.Context())
		return err == nil && status.Brokers[forger].Lied
	})
	return cluster
}

func get(c *Console, path string) string {
	response := httptest.NewRecorder()
	c.Handler().ServeHTTP(response, httptest.NewRequest("GET", "http://localhost"+path, nil))
	return response.Body.String()
}

func TestItShowsLanesHistoryAndEvidenceButNoPayload(t *testing.T) {
	t.Parallel()
	cluster := troubledCluster(t)
	c := watch(t, cluster.Client(0))
	var v view
	var g *group
	eventually(t, "a rejection, a stuck lane and evidence", func() bool {
		v = c.view("", pickAll)
		g = v.Group
		return g != nil && len(v.Lies) == 1 && len(v.History.Rejected.Entries) == 1 && len(v.History.Moves.Entries) > 0 &&
			g.Lanes.Value != nil && g.Lanes.Value.Lanes[0].Lag == 0 && strings.Contains(g.Lanes.Value.Lanes[1].Trouble, markupTrouble)
	})
	eventually(t, "a search through all that is kept", func() bool {
		rejected := c.view("", pickAll).History.Rejected
		return rejected.From.IsZero() && len(rejected.Entries) == 1
	})
	if last := g.Samples[len(g.Samples)-1]; last.End != 2 || last.Committed != 1 {
		t.Errorf("the last sample is %+v, want one of two events committed", last)
	}
	if move := v.History.Moves.Entries[0]; move.Member != "bank-1" || move.Cause != tallylog.CauseVacant {
		t.Errorf("the first move is %+v, want a vacant lane going to bank-1", move)
	}
	if body := get(c, "/view"); !strings.Contains(body, "bank-1") || strings.Contains(body, "secret") {
		t.Errorf("the view should name members, and show no payload: %s", body)
	}
	finding, err := tallylog.Verify(filepath.Join(filepath.Dir(cluster.AdminProfile()), "cluster.toml"), []byte(get(c, fmt.Sprint("/evidence/", forger))))
	if err != nil || finding.Lie.Broker != forger {
		t.Errorf("the downloaded evidence shows %+v, %v", finding.Lie, err)
	}
}

func TestItWatchesFewGroupsAndTakesUpAnyThatIsAskedFor(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var groups []tallylog.GroupConfig
		for i := range maxWatched + 1 {
			groups = append(groups, tallylog.GroupConfig{Name: fmt.Sprint("g", i), Topic: tallytest.Topic, Members: []string{"*"}})
		}
		c := watch(t, madeup.Cluster(t, tallytest.Config{Groups: groups}).Client(0))
		last := groups[maxWatched].Name
		eventually(t, "the last group's lanes", func() bool {
			g := c.view(last, pickAll).Group
			return g != nil && g.Lanes.Value != nil
		})
		if g := c.view("no-such-group", pickAll).Group; g != nil {
			t.Errorf("it shows %+v for a group that does not exist", g)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if names := c.watched.Keys(); len(names) != maxWatched || !slices.Contains(names, last) {
			t.Errorf("it watches %v", names)
		}
	})
}

func TestALateGroupIsNamedFromItsStallAgeOnThoughItIsNotWatched(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var groups []tallylog.GroupConfig
		for i := range maxWatched + 2 {
			groups = append(groups, tallylog.GroupConfig{Name: fmt.Sprint("g", i), Topic: tallytest.Topic, Members: []string{"*"}, StallAge: tallylog.Duration{Duration: 30 * time.Second}})
		}
		cluster := madeup.Cluster(t, tallytest.Config{Groups: groups})
		send(t, cluster, tallytest.Topic, 3)
		c := watch(t, cluster.Client(0))
		time.Sleep(20 * time.Second)
		late := c.view("", pickAll).Late
		if slices.ContainsFunc(late, func(g lateGroup) bool { return g.Group != tallytest.Group }) {
			t.Errorf("before their stall age, these are late: %+v", late)
		}
		eventually(t, "every group late", func() bool {
			late = c.view("", pickAll).Late
			return len(late) == len(groups)+1 && !slices.ContainsFunc(late, func(g lateGroup) bool { return g.Worst == nil })
		})
		for _, g := range late {
			if g.Lanes != 1 || g.Owned != 0 || g.Worst.Lane != 3 {
				t.Errorf("%+v should have lane 3 late, with no owner", g)
			}
		}
	})
}

func TestAGroupThatIsMadeAgainHasNoneOfTheOldOnesHistory(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{SessionTimeout: mustHappen})
		admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile(), madeup.Dialer(t))
		check(t, err)
		defer func() { check(t, admin.Close()) }()
		// The test asks in the console's place, so that the console cannot see the group missing.
		c := New(cluster.Client(0))
		ask := func() view {
			c.askCluster(t.Context())
			c.forEachGroup(c.askLanes)(t.Context())
			c.forEachGroup(c.askHistory)(t.Context())
			c.askOlder(t.Context())
			return c.view(tallytest.Group, pickAll)
		}
		send(t, cluster, tallytest.Topic, 0)
		leave := work(t, cluster.Client(1), "old", func(_ context.Context, b tallylog.Batch) error { return tallylog.Reject(b.Offset, "no") })
		eventually(t, "a rejection", func() bool { return len(ask().History.Rejected.Entries) == 1 })
		leave()

		for _, change := range []tallylog.Change{
			tallylog.DeleteGroup(tallytest.Group),
			tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, nil),
		} {
			_, err = admin.Admin().Propose(t.Context(), "", change)
			check(t, err)
		}
		v := ask()
		if !v.History.Moves.Read || len(v.History.Moves.Entries)+len(v.History.Rejected.Entries)+len(v.Group.Lanes.Value.Workers) > 0 || len(v.Group.Samples) != 1 {
			t.Errorf("the new group has %+v, %+v and %d samples", v.History, v.Group.Lanes.Value.Workers, len(v.Group.Samples))
		}
	})
}
