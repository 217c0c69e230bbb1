package apitest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/tallytest"
)

// hookedConn calls beforeQuery ahead of a TLS hello that names the channel of queries.
type hookedConn struct {
	net.Conn
	beforeQuery func()
}

func (c hookedConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(channel.Query.Name)) {
		c.beforeQuery()
	}
	return c.Conn.Write(b)
}

func TestTheLedgerStartsAtWhatIsKeptThoughRetentionMovesMeanwhile(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		settings := tallylog.Settings{RetentionAge: tallylog.Duration{Duration: time.Second}}
		cluster := madeup.Cluster(t, tallytest.Config{Members: 4, Lanes: 2, Settings: settings})
		asking, trimmed := make(chan struct{}), make(chan struct{})
		ask := sync.OnceFunc(func() { close(asking) })
		late, err := tallylog.Dial(t.Context(), cluster.Profile(1), tallylog.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := madeup.Sockets(t).DialContext(ctx, network, address)
			return hookedConn{conn, func() { ask(); <-trimmed }}, err
		}))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = late.Close() }()
		result := make(chan error, 1)
		go func() {
			_, err := Collect(late.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
			result <- err
		}()

		<-asking
		c := cluster.Client(0)
		AppendPayments(t, c, 2, 0, 3)
		Settle(t, c, 3)
		for lanes := []tallylog.LaneRange{{}}; lanes[0].Start == 0; time.Sleep(50 * time.Millisecond) {
			if lanes, err = c.DescribeTopic(t.Context(), tallytest.Topic); err != nil {
				t.Fatal(err)
			}
		}
		close(trimmed)

		if err := <-result; err != nil {
			t.Errorf("from the oldest kept entry: %v", err)
		}
		if _, err := Collect(c.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, FromHeight: 1})); !errors.Is(err, tallylog.ErrTrimmed) {
			t.Errorf("from a height that is gone: %v", err)
		}
	})
}

// Other members' votes delete a group just after a bank's last commit. The bank must still finalise
// what that credits, so it asks by the group's id. Entries are kept as long as their events.
func TestADeletedGroupsLedgerIsFoundByItsIDWhileItsEventsAreKept(t *testing.T) {
	t.Parallel()
	for name, nextTopic := range map[string]string{
		"the name is used again for its topic": tallytest.Topic, "the name passes to another topic": "other", "the name is not used again": "",
	} {
		madeup.Run(t, name, func(t *testing.T) {
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
			ctx := t.Context()
			c, err := tallylog.Dial(ctx, cluster.AdminProfile(), madeup.Dialer(t))
			must(t, err)
			defer func() { must(t, c.Close()) }()
			AppendPayments(t, c, 2, 0, 3)
			Settle(t, c, 3)
			info, err := c.DescribeGroup(ctx, tallytest.Group)
			must(t, err)

			other := tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 2, Readers: []string{"*"}})
			_, err = c.Admin().Propose(ctx, "", tallylog.DeleteGroup(tallytest.Group), other)
			must(t, err)
			if nextTopic != "" {
				_, err = c.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: nextTopic, Members: []string{"*"}}, nil))
				must(t, err)
			}

			entries, err := Collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group, GroupID: &info.ID}))
			var credited uint64
			for _, e := range entries {
				credited += e.To - e.From
			}
			if credited != 6 {
				t.Errorf("6 events were committed and are kept, and the ledger credits %d, with the error %v", credited, err)
			}
		})
	}
}

// pausingContext calls meanwhile before one of a call's requests, each of which first asks whether it has ended.
type pausingContext struct {
	context.Context
	requests  atomic.Int32 // until the pause
	meanwhile func()
}

func (c *pausingContext) Err() error {
	if c.requests.Add(-1) == 0 {
		c.meanwhile()
	}
	return c.Context.Err()
}

// A search takes several requests. The group's name passes to another topic between two of them.
func TestALedgerIsWholeThoughItsGroupGoesWhileTheSearchIsPaused(t *testing.T) {
	t.Parallel()
	for request := range int32(3) {
		madeup.Run(t, fmt.Sprint("after request ", request), func(t *testing.T) {
			c, ctx := FoundedWith(t, identity.NewestRules), t.Context()
			AppendPayments(t, c, 2, 0, 3)
			Settle(t, c, 3)
			paused := &pausingContext{Context: ctx, meanwhile: func() {
				other := tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 2, Readers: []string{"*"}})
				_, err := c.Admin().Propose(ctx, "", tallylog.DeleteGroup(tallytest.Group), other)
				must(t, err)
				_, err = c.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: "other", Members: []string{"*"}}, nil))
				must(t, err)
			}}
			paused.requests.Store(request + 1)

			entries, err := Collect(c.Ledger(paused, tallylog.HistoryFilter{Group: tallytest.Group, GroupID: new(uint64(0))}))
			var credited uint64
			for _, e := range entries {
				credited += e.To - e.From
			}
			if credited != 6 || paused.requests.Load() > 0 {
				t.Errorf("the ledger credits %d of 6 events, with the error %v, and the pause was %d requests away", credited, err, paused.requests.Load())
			}
		})
	}
}

// A program that finalises by the ledger pins the group's id, so that it cannot be given another
// group's commits. That must hold in an upgraded cluster too.
func TestALedgerThatIsPinnedToThePresentGroupsIDHasNoOtherGroupsCommits(t *testing.T) {
	t.Parallel()
	for _, founding := range []identity.Rules{identity.NewestRules, identity.FirstRules} {
		madeup.Run(t, fmt.Sprint("founded under rules ", founding), func(t *testing.T) {
			c, ctx := FoundedWith(t, founding), t.Context()
			change := func(change tallylog.Change) {
				_, err := c.Admin().Propose(ctx, "", change)
				must(t, err)
			}
			AppendPayments(t, c, 2, 0, 3)
			Settle(t, c, 3)
			change(tallylog.DeleteGroup(tallytest.Group))
			change(tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, nil))
			Settle(t, c, 3)
			if founding != identity.NewestRules {
				Upgrade(t, c)
			}

			info, err := c.DescribeGroup(ctx, tallytest.Group)
			must(t, err)
			entries, err := Collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group, GroupID: &info.ID, Lane: new(1), Offset: new(uint64(0))}))
			must(t, err)
			if len(entries) != 1 {
				t.Errorf("offset 0 of lane 1 is credited %d times in group %d", len(entries), info.ID)
				for _, e := range entries {
					t.Logf("height %d, group %d, epoch %d, worker %d: %d to %d", e.Height, e.GroupID, e.Epoch, e.Worker, e.From, e.To)
				}
			}
		})
	}
}

func TestTheLedgerOfAGroupThatWasMadeAgainCreditsEachOffsetOnce(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FirstRules, identity.NewestRules} {
		madeup.Run(t, fmt.Sprint("rules ", rules), func(t *testing.T) {
			c, ctx := FoundedWith(t, rules), t.Context()
			change := func(changes ...tallylog.Change) {
				_, err := c.Admin().Propose(ctx, "", changes...)
				must(t, err)
			}
			credited := func(filter tallylog.HistoryFilter) (events uint64, last tallylog.LedgerEntry) {
				filter.Group = tallytest.Group
				entries, err := Collect(c.Ledger(ctx, filter))
				must(t, err)
				for _, last = range entries {
					events += last.To - last.From
				}
				return events, last
			}
			AppendPayments(t, c, 2, 0, 3)
			Settle(t, c, 2)
			_, old := credited(tallylog.HistoryFilter{})
			change(tallylog.DeleteGroup(tallytest.Group), tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 2, Readers: []string{"*"}}))
			change(tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, nil))
			if events, _ := credited(tallylog.HistoryFilter{}); events != 0 {
				t.Errorf("the new group is credited with %d events before it has had a worker", events)
			}
			Settle(t, c, 3)

			if events, _ := credited(tallylog.HistoryFilter{}); events != 6 {
				t.Errorf("%d events are credited, of 6", events)
			}
			if _, err := Collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group, FromHeight: old.Height + 1})); !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("going on from the old group's last entry gave %v", err)
			}
			if _, err := Collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group, After: old.Position})); !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("going on from its position gave %v", err)
			}
			if events, last := credited(tallylog.HistoryFilter{GroupID: &old.GroupID}); rules != identity.FirstRules && (events != 4 || last.Height != old.Height) {
				t.Errorf("the old group's ledger has %d events, up to %+v", events, last)
			}
			proof, err := c.Prove(ctx, tallytest.Topic, 1, 0)
			must(t, err)
			found, err := c.Verify(proof)
			must(t, err)
			commits := found.Event.Commits
			if rules != identity.FirstRules { // which keep no record of a deleted group
				if len(commits) != 2 || commits[0].GroupID != old.GroupID || commits[0].Height > old.Height || commits[1].GroupID == old.GroupID {
					t.Fatalf("the proof shows %+v", commits)
				}
				commits = commits[1:]
			}
			if len(commits) != 1 || commits[0].Height <= old.Height {
				t.Errorf("the proof shows %+v", found.Event)
			}

			if rules.Retired() {
				Upgrade(t, c)
			}
			w, err := c.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group, Topic: "other"}, func(context.Context, tallylog.Batch) error { return nil })
			must(t, err)
			_, held := c.Hold(ctx, tallylog.HolderConfig{Group: tallytest.Group, Topic: "other", OnChange: func() {}, OnEvents: func() {}})
			if ran := w.Run(ctx); !errors.Is(ran, tallylog.ErrNotFound) || !errors.Is(held, tallylog.ErrNotFound) {
				t.Errorf("for another topic, a worker got %v and a holder %v", ran, held)
			}
		})
	}
}

// A program goes on from a height, and also gives a time. Retention has removed commits after both,
// and the topic has since been quiet. HistoryFilter says that with FromHeight a gap is ErrTrimmed.
func TestALedgerFromAHeightAndATimeTellsOfAGapInAQuietTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		settings := tallylog.Settings{RetentionAge: tallylog.Duration{Duration: 2 * time.Second}}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2, Settings: settings})
		c, ctx, before := cluster.Client(0), t.Context(), time.Now().Add(-time.Minute)
		AppendPayments(t, c, 2, 0, 3)
		Settle(t, c, 3)
		byHeight := tallylog.HistoryFilter{Group: tallytest.Group, FromHeight: 1}
		byBoth := tallylog.HistoryFilter{Group: tallytest.Group, FromHeight: 1, Since: before}
		for err := error(nil); !errors.Is(err, tallylog.ErrTrimmed); time.Sleep(50 * time.Millisecond) {
			if _, err = Collect(c.Ledger(ctx, byHeight)); !errors.Is(err, tallylog.ErrTrimmed) {
				must(t, err)
			}
		}

		for until := time.Now().Add(6 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
			if _, err := Collect(c.Ledger(ctx, byHeight)); !errors.Is(err, tallylog.ErrTrimmed) {
				t.Fatalf("from a height alone: %v", err)
			}
			if entries, err := Collect(c.Ledger(ctx, byBoth)); !errors.Is(err, tallylog.ErrTrimmed) {
				t.Fatalf("commits of 6 events are gone, and the ledger gives %d entries and the error %v", len(entries), err)
			}
		}
	})
}

// A bank that was down asks what became of a payment that it had staged. The payment was committed,
// so the answer is that commit or ErrTrimmed. An empty one says that nobody has committed it.
func TestALedgerNeverSaysThatACommittedOffsetHasNoCommit(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*tallylog.HistoryFilter){
		"by height": func(f *tallylog.HistoryFilter) { f.FromHeight = 1 },
		"by offset": func(f *tallylog.HistoryFilter) { f.Lane, f.Offset = new(1), new(uint64(0)) },
		"by time":   func(f *tallylog.HistoryFilter) { f.Since = time.Now().Add(-time.Minute) },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			var filter tallylog.HistoryFilter
			choose(&filter)
			settings := tallylog.Settings{RetentionAge: tallylog.Duration{Duration: time.Second}}
			c := madeup.Cluster(t, tallytest.Config{Lanes: 2, Settings: settings}).Client(0)
			AppendPayments(t, c, 2, 0, 3)
			Settle(t, c, 3)
			for filter.Group = tallytest.Group; ; time.Sleep(50 * time.Millisecond) {
				entries, err := Collect(c.Ledger(t.Context(), filter))
				if errors.Is(err, tallylog.ErrTrimmed) {
					return
				}
				if len(entries) == 0 {
					t.Fatalf("the ledger gives no entry, and the error %v", err)
				}
			}
		})
	}
}
