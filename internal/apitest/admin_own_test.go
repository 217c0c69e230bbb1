package apitest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

const fraud = "bank-1/fraud"

func createOwn(name string, start ...uint64) tallylog.Change {
	return tallylog.CreateGroup(tallylog.GroupConfig{Name: name, Topic: tallytest.Topic}, start)
}

func acceptAll(context.Context, tallylog.Batch) error { return nil }

// workOnFraud returns once the worker has joined or failed. The channel gets what Run returns.
func workOnFraud(t *testing.T, c *tallylog.Client, handler tallylog.Handler) <-chan error {
	joined, join := context.WithCancel(t.Context())
	w, err := c.NewWorker(tallylog.WorkerConfig{Group: fraud, OnJoin: func(uint64) { join() }}, handler)
	must(t, err)
	ended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		ended <- w.Run(ctx)
		join()
	}()
	<-joined.Done()
	return ended
}

func awaitFraud(t *testing.T, c *tallylog.Client, ends ...uint64) error {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	return c.AwaitCommitted(ctx, fraud, tallylog.Cut{Topic: tallytest.Topic, Ends: ends})
}

func TestAnOwnGroupNeedsNoVoteVoidsNoneAndHasALedgerOfItsOwn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, ctx := OneLane(t, "a", "b"), t.Context()
		c, other := cluster.Client(1), cluster.Client(2)
		p, err := cluster.Client(0).Admin().Propose(ctx, "", tallylog.SplitTopic(tallytest.Topic, 2))
		must(t, err)
		must(t, c.Admin().ApplyOwn(ctx, createOwn(fraud)))
		must(t, c.Admin().ApplyOwn(ctx, tallylog.RejectEvent(fraud, tallylog.Position{Offset: 1}, "poison")))
		ended := workOnFraud(t, c, acceptAll)
		for member := 1; !p.Applied; member++ {
			p, err = cluster.Client(member).Admin().Approve(ctx, p.ID)
			must(t, err)
		}
		if p.Version != 2 {
			t.Errorf("the split became version %d", p.Version)
		}
		_, err = c.DescribeCluster(ctx)
		must(t, err)
		AppendPayments(t, c, 2, 0, 1)
		must(t, awaitFraud(t, other, 3, 1))
		if rejected, err := Collect(other.Rejected(ctx, tallylog.HistoryFilter{Group: fraud})); len(rejected) != 1 || rejected[0].Approvers != "bank-1" {
			t.Errorf("it rejected %+v: %v", rejected, err)
		}
		for prover, commits := range map[*tallylog.Client]int{c: 1, other: 0} {
			for offset := range uint64(2) {
				proof, err := prover.Prove(ctx, tallytest.Topic, 0, offset)
				must(t, err)
				if found, err := other.Verify(proof); err != nil || len(found.Event.Commits) != commits {
					t.Errorf("a proof has %+v, and not %d commits: %v", found.Event, commits, err)
				}
			}
		}
		if err := <-workOnFraud(t, other, acceptAll); !errors.Is(err, tallylog.ErrDenied) {
			t.Errorf("another member's worker: %v", err)
		}

		before, err := other.DescribeGroup(ctx, fraud)
		must(t, err)
		must(t, c.Admin().ApplyOwn(ctx, tallylog.DeleteGroup(fraud)))
		must(t, c.Admin().ApplyOwn(ctx, createOwn(fraud, 2, 1)))
		if err := <-ended; !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("the deleted group's worker: %v", err)
		}
		workOnFraud(t, c, acceptAll)
		must(t, awaitFraud(t, other, 3, 1))
		if ledger, err := Collect(other.Ledger(ctx, tallylog.HistoryFilter{Group: fraud})); len(ledger) != 1 || ledger[0].From != 2 || ledger[0].Epoch <= before.Lanes[0].Epoch {
			t.Errorf("after %+v, the ledger is %+v: %v", before, ledger, err)
		}
		if err := firstError(other.Ledger(ctx, tallylog.HistoryFilter{Group: fraud, GroupID: &before.ID})); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("the deleted group's ledger: %v", err)
		}
	})
}

func TestRetentionOvertakesAnOwnGroupWhichThenSkipsNothing(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a")
		c := cluster.Client(1)
		must(t, c.Admin().ApplyOwn(t.Context(), createOwn(fraud)))
		stuck := workOnFraud(t, c, func(context.Context, tallylog.Batch) error { return errors.New("stuck") })
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group),
			tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = time.Second }))
		errs := map[string]error{"the running worker": <-stuck}
		AppendPayments(t, c, 1, 1, 2)
		errs["a new worker"], errs["a wait"] = <-workOnFraud(t, c, acceptAll), awaitFraud(t, c, 1)
		for who, err := range errs {
			if !errors.Is(err, tallylog.ErrTrimmed) {
				t.Errorf("%s ended with %v", who, err)
			}
		}
		if info, err := c.DescribeGroup(t.Context(), fraud); err != nil || !info.Overtaken || info.Lanes[0].Committed != 0 {
			t.Errorf("the group is %+v: %v", info, err)
		}
	})
}

// Its member may not write. It replays the topic again and again, and rejects each event with the longest reason.
func TestAnOwnGroupsLedgerCannotPushOutItsTopicsEvents(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const events = 1000
		cluster := OneLane(t, slices.Repeat([]string{"a"}, events)...)
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group),
			tallylog.UpdateSettings(func(s *tallylog.Settings) { s.CheckpointBytes = 64 << 10 }),
			tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Writers, c.RetentionBytes = []string{"bank-0"}, 2<<20 }))
		c := cluster.Client(1)
		for range 8 {
			must(t, c.Admin().ApplyOwn(t.Context(), createOwn(fraud)))
			ended := workOnFraud(t, c, func(_ context.Context, b tallylog.Batch) error {
				return tallylog.Reject(b.Events[0].Offset, fmt.Sprintf("%256d", b.Events[0].Offset))
			})
			unfinished := awaitFraud(t, c, events)
			must(t, c.Admin().ApplyOwn(t.Context(), tallylog.DeleteGroup(fraud)))
			if err := <-ended; unfinished != nil || !errors.Is(err, tallylog.ErrNotFound) {
				break
			}
		}
		if lanes, err := c.DescribeTopic(t.Context(), tallytest.Topic); err != nil || lanes[0].Start > 0 {
			t.Fatalf("the topic keeps %v: %v", lanes, err)
		}

		must(t, c.Admin().ApplyOwn(t.Context(), createOwn(fraud)))
		if err := <-workOnFraud(t, c, acceptAll); !errors.Is(err, tallylog.ErrLimit) {
			t.Errorf("a further worker ended with %v", err)
		}
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionBytes *= 4 }))
		workOnFraud(t, c, acceptAll)
		must(t, awaitFraud(t, c, events))
	})
}

func TestAnOwnGroupGoesWithItsTopicOrTheRightToRead(t *testing.T) {
	for name, change := range map[string]tallylog.Change{
		"topic": tallylog.DeleteTopic(tallytest.Topic),
		"right": tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Readers = []string{"bank-0"} }),
	} {
		t.Run(name, func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				cluster := OneLane(t, "a")
				c := cluster.Client(1)
				must(t, c.Admin().ApplyOwn(t.Context(), createOwn(fraud)))
				ended := workOnFraud(t, c, acceptAll)
				ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), change)
				if err := <-ended; !errors.Is(err, tallylog.ErrNotFound) {
					t.Errorf("its worker ended with %v", err)
				}
				if info, err := c.DescribeCluster(t.Context()); err != nil || len(info.Groups) > 0 {
					t.Errorf("the cluster is %+v: %v", info, err)
				}
				if err := c.Admin().ApplyOwn(t.Context(), createOwn(fraud)); !errors.Is(err, tallylog.ErrInvalid) {
					t.Errorf("making it again: %v", err)
				}
			})
		})
	}
}

func TestAnOwnGroupsUpdateReachesItsWorkersAndWrongChangesAreRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a")
		admin, c := cluster.Client(1).Admin(), cluster.Client(1)
		update := func(edit func(*tallylog.GroupConfig)) tallylog.Change { return tallylog.UpdateGroup(fraud, edit) }
		must(t, admin.ApplyOwn(t.Context(), createOwn(fraud)))
		workOnFraud(t, c, acceptAll)
		time.Sleep(time.Second)
		must(t, admin.ApplyOwn(t.Context(), update(func(g *tallylog.GroupConfig) { g.HandoffDeadline.Duration = time.Minute })))
		time.Sleep(2 * time.Second)
		if known := sdk.Of(c).Cluster().Group(fraud); known.HandoffDeadline != int64(time.Minute) || !slices.Equal(known.Members, []uint32{1}) {
			t.Errorf("the worker goes by %v", known)
		}
		for i, change := range []tallylog.Change{
			{}, tallylog.DeleteGroup(tallytest.Group), tallylog.DeleteTopic(tallytest.Topic), tallylog.DeleteGroup("bank-1/none"), update(nil),
			createOwn(fraud), createOwn("bank-2/x"), createOwn("bank-1/"), createOwn("bank-1/a/b"), createOwn("bank-1/\xff"), createOwn("bank-1/late", 9),
			update(func(g *tallylog.GroupConfig) { g.Members = []string{"*"} }), update(func(g *tallylog.GroupConfig) { g.Name = "bank-1/x" }),
		} {
			if err := admin.ApplyOwn(t.Context(), change); !errors.Is(err, tallylog.ErrRefused) {
				t.Errorf("change %d: %v", i, err)
			}
		}
		if _, err := admin.Propose(t.Context(), "", tallylog.DeleteGroup(fraud)); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("a vote on it: %v", err)
		}
	})
}
