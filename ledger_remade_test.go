package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/tallytest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// foundedWith starts a cluster of two lanes under any rules, and returns a client with enough approvals.
func foundedWith(t *testing.T, rules identity.Rules) *tallylog.Client {
	return dialAll(t, runFounded(t, rules))
}

func runFounded(t *testing.T, rules identity.Rules, options ...server.Option) devnet.Dir {
	port, ports, err := devnet.ClaimPorts()
	must(t, err)
	dir := devnet.Dir(t.TempDir())
	var brokers sync.WaitGroup
	t.Cleanup(func() {
		brokers.Wait()
		must(t, ports.Close())
	})
	must(t, dir.Lay(devnet.Spec{Rules: rules, Terms: devnet.DefaultTerms(2), Brokers: devnet.Loopback(port, 4)}))
	for member := range 4 {
		settings, err := config.LoadBroker(dir.Broker(member))
		must(t, err)
		must(t, server.CreateData(settings))
		brokers.Go(func() {
			if err := server.RunBroker(t.Context(), settings, slog.New(slog.DiscardHandler), options...); err != nil {
				t.Error(err)
			}
		})
	}
	return dir
}

func dialAll(t *testing.T, dir devnet.Dir) *tallylog.Client {
	c, err := tallylog.Dial(t.Context(), dir.Profile())
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

func TestTheLedgerOfAGroupThatWasMadeAgainCreditsEachOffsetOnce(t *testing.T) {
	for _, rules := range []identity.Rules{identity.FirstRules, identity.NewestRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			c, ctx := foundedWith(t, rules), t.Context()
			change := func(changes ...tallylog.Change) {
				_, err := c.Admin().Propose(ctx, "", changes...)
				must(t, err)
			}
			credited := func(filter tallylog.HistoryFilter) (events uint64, last tallylog.LedgerEntry) {
				filter.Group = tallytest.Group
				entries, err := collect(c.Ledger(ctx, filter))
				must(t, err)
				for _, last = range entries {
					events += last.To - last.From
				}
				return events, last
			}
			appendPayments(t, c, 2, 0, 3)
			settle(t, c, 2)
			_, old := credited(tallylog.HistoryFilter{})
			change(tallylog.DeleteGroup(tallytest.Group), tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 2, Readers: []string{"*"}}))
			change(tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, nil))
			if events, _ := credited(tallylog.HistoryFilter{}); events != 0 {
				t.Errorf("the new group is credited with %d events before it has had a worker", events)
			}
			settle(t, c, 3)

			if events, _ := credited(tallylog.HistoryFilter{}); events != 6 {
				t.Errorf("%d events are credited, of 6", events)
			}
			if _, err := collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group, FromHeight: old.Height + 1})); !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("going on from the old group's last entry gave %v", err)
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

			w, err := c.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group, Topic: "other"}, func(context.Context, tallylog.Batch) error { return nil })
			must(t, err)
			_, held := c.Hold(ctx, tallylog.HolderConfig{Group: tallytest.Group, Topic: "other", OnChange: func() {}, OnEvents: func() {}})
			if ran := w.Run(ctx); !errors.Is(ran, tallylog.ErrNotFound) || !errors.Is(held, tallylog.ErrNotFound) {
				t.Errorf("for another topic, a worker got %v and a holder %v", ran, held)
			}
		})
	}
}
