package tallylog_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// oneLane starts a cluster whose topic has one lane with these values.
func oneLane(t *testing.T, values ...string) *tallytest.Cluster {
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	p, err := cluster.Client(0).OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	var events []tallylog.Event
	for _, value := range values {
		events = append(events, tallylog.Event{Topic: tallytest.Topic, Value: []byte(value)})
	}
	pending, err := p.Send(t.Context(), nil, events...)
	if err == nil {
		_, err = pending.Wait(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// runWorker starts a worker. leave ends its context, and result waits for Run.
func runWorker(t *testing.T, c *tallylog.Client, config tallylog.WorkerConfig, handler tallylog.Handler) (leave func(), result func() error) {
	config.Group = tallytest.Group
	w, err := c.NewWorker(config, handler)
	if err != nil {
		t.Fatal(err)
	}
	ctx, leave := context.WithCancel(t.Context())
	returned := make(chan error, 1)
	go func() { returned <- w.Run(ctx) }()
	return leave, sync.OnceValue(func() error { return <-returned })
}

func TestAPanicIsRetriedAndARejectionIsListed(t *testing.T) {
	client := oneLane(t, "good", "poison", "last").Client(1)
	var settled []string
	panicked, finished := false, make(chan struct{})
	leave, result := runWorker(t, client, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
		if !panicked {
			panicked = true
			panic("a bug")
		}
		if i := slices.IndexFunc(b.Events, func(r tallylog.Record) bool { return string(r.Value) == "poison" }); i >= 0 {
			return tallylog.Reject(b.Events[i].Offset, "no such account")
		}
		for _, r := range b.Events {
			if settled = append(settled, string(r.Value)); r.Offset == 2 {
				close(finished)
			}
		}
		return nil
	})
	<-finished
	if leave(); result() != nil || !slices.Equal(settled, []string{"good", "last"}) {
		t.Fatalf("Run gave %v after settling %v", result(), settled)
	}
	var rejected []tallylog.RejectedEvent
	for event, err := range client.Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}) {
		if rejected = append(rejected, event); err != nil {
			t.Fatal(err)
		}
	}
	if len(rejected) != 1 || rejected[0].Offset != 1 || rejected[0].Reason != "no such account" || rejected[0].Member != "bank-1" {
		t.Errorf("the rejected events are %+v", rejected)
	}
}

func TestEndingRunsContextLetsTheCallInHandFinishAndCommit(t *testing.T) {
	client := oneLane(t, "a", "b").Client(0)
	var commits []tallylog.Commit
	var losses []tallylog.Loss
	called := make(chan struct{})
	leave, result := runWorker(t, client, tallylog.WorkerConfig{
		MaxBatch: 1,
		OnCommit: func(c tallylog.Commit) { commits = append(commits, c) },
		OnLoss:   func(l tallylog.Loss) { losses = append(losses, l) },
	}, func(ctx context.Context, _ tallylog.Batch) error {
		close(called)
		for {
			if info, err := client.DescribeGroup(ctx, tallytest.Group); err != nil || info.Lanes[0].Moving == tallylog.CauseLeave {
				return err
			}
		}
	})
	<-called
	if leave(); result() != nil {
		t.Fatal(result())
	}
	wantLoss := tallylog.Loss{Fence: tallylog.Fence{Epoch: 1, Offset: 1}, Cause: tallylog.CauseLeave}
	if !slices.Equal(commits, []tallylog.Commit{{Worker: 1, Epoch: 1, To: 1}}) || !slices.Equal(losses, []tallylog.Loss{wantLoss}) {
		t.Errorf("commits are %+v, and losses %+v", commits, losses)
	}
	info, err := client.DescribeGroup(t.Context(), tallytest.Group)
	if err != nil || len(info.Workers) > 0 || info.Lanes[0].Owner != 0 || info.Lanes[0].Committed != 1 || info.Lanes[0].End != 2 {
		t.Errorf("the group is %+v, %v", info, err)
	}
}

// blocking is a handler that waits for its context, and passes on the cause of its end.
func blocking() (handler tallylog.Handler, called chan struct{}, causes chan error) {
	called, causes = make(chan struct{}, 8), make(chan error, 8)
	return func(ctx context.Context, _ tallylog.Batch) error {
		called <- struct{}{}
		<-ctx.Done()
		causes <- context.Cause(ctx)
		return ctx.Err()
	}, called, causes
}

func TestALostLaneEndsItsCallsContextWithTheReason(t *testing.T) {
	cluster := oneLane(t, "a")
	client := cluster.Client(0)
	handler, called, causes := blocking()
	leave, result := runWorker(t, client, tallylog.WorkerConfig{}, handler)
	defer leave()
	<-called
	if _, err := cluster.TakeLane(t.Context(), tallytest.Group, 0); err != nil {
		t.Fatal(err)
	}
	cause := <-causes
	if loss, ok := errors.AsType[tallylog.Loss](cause); !ok || loss.Epoch != 1 || loss.Cause != tallylog.CauseDeadline || !errors.Is(cause, tallylog.ErrFenced) {
		t.Errorf("the cause is %v", cause)
	}
	<-called // in the next epoch
	if err := errors.Join(client.Close(), client.Close()); err != nil || !errors.Is(result(), tallylog.ErrClosed) || len(causes) != 1 {
		t.Errorf("Close gave %v and Run %v, with %d calls ended", err, result(), len(causes))
	}
}

func TestAWorkerFollowsAChangeOfItsGroupOrStopsIfShutOut(t *testing.T) {
	update := func(edit func(*tallylog.GroupConfig)) tallylog.Change {
		return tallylog.UpdateGroup(tallytest.Group, edit)
	}
	for name, test := range map[string]struct {
		change tallylog.Change
		want   error // from Run, or nil if it goes on
	}{
		"other copies": {update(func(g *tallylog.GroupConfig) { g.Copies = "digest" }), nil},
		"unlisted":     {update(func(g *tallylog.GroupConfig) { g.Members = []string{"bank-0"} }), tallylog.ErrDenied},
		"banned":       {tallylog.Ban("bank-1", true), tallylog.ErrDenied},
		"deleted":      {tallylog.DeleteGroup(tallytest.Group), tallylog.ErrNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := oneLane(t, "a")
			handler, called, causes := blocking()
			leave, result := runWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, handler)
			defer leave()
			<-called
			admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile())
			if err != nil {
				t.Fatal(err)
			}
			_, err = admin.Admin().Propose(t.Context(), "", test.change)
			if err := errors.Join(err, admin.Close()); err != nil {
				t.Fatal(err)
			}
			if cause := <-causes; !errors.Is(cause, tallylog.ErrFenced) {
				t.Errorf("its call ended with %v", cause)
			}
			if test.want == nil {
				<-called
			} else if err := result(); !errors.Is(err, test.want) {
				t.Errorf("Run gave %v", err)
			}
		})
	}
}

func TestLeavingWithNoQuorumReturnsByItsTimeoutAndLeaksNothing(t *testing.T) {
	before := goleak.IgnoreCurrent()
	cluster := oneLane(t, "a")
	handler, called, causes := blocking()
	leave, result := runWorker(t, cluster.Client(0), tallylog.WorkerConfig{LeaveTimeout: 100 * time.Millisecond}, handler)
	<-called
	if err := errors.Join(cluster.StopBroker(2), cluster.StopBroker(3)); err != nil {
		t.Fatal(err)
	}
	if leave(); !errors.Is(result(), tallylog.ErrUnknown) || !errors.Is(<-causes, tallylog.ErrFenced) {
		t.Errorf("Run gave %v", result())
	}
	if err := cluster.Close(); err != nil {
		t.Fatal(err)
	}
	goleak.VerifyNone(t, before)
}

func TestBadWorkersAreRefused(t *testing.T) {
	client := oneLane(t).Client(0)
	handler, _, _ := blocking()
	for _, config := range []tallylog.WorkerConfig{
		{}, {Group: "g", MaxBatch: -1}, {Group: "g", Name: "\xff"}, {Group: "g", Name: strings.Repeat("n", 129)},
	} {
		if _, err := client.NewWorker(config, handler); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("%+v gave %v", config, err)
		}
	}
	if _, result := runWorker(t, client, tallylog.WorkerConfig{Until: []uint64{1, 2}}, handler); !errors.Is(result(), tallylog.ErrInvalid) {
		t.Errorf("an Until of another length than the lanes gave %v", result())
	}
	w, err := client.NewWorker(tallylog.WorkerConfig{Group: "unheard-of"}, handler)
	if err != nil {
		t.Fatal(err)
	}
	if first, second := w.Run(t.Context()), w.Run(t.Context()); !errors.Is(first, tallylog.ErrNotFound) || !errors.Is(second, tallylog.ErrInvalid) {
		t.Errorf("Run gave %v, and then %v", first, second)
	}
}
