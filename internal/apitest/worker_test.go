package apitest

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAPanicIsRetriedAndARejectionIsListed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := OneLane(t, "good", "poison", "last").Client(1)
		var settled []string
		panicked, finished := false, make(chan struct{})
		leave, result := RunWorker(t, client, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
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
	})
}

func TestEndingRunsContextLetsTheCallInHandFinishAndCommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := OneLane(t, "a", "b").Client(0)
		var commits []tallylog.Commit
		var losses []tallylog.Loss
		called := make(chan struct{})
		leave, result := RunWorker(t, client, tallylog.WorkerConfig{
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
		wantLoss := tallylog.Loss{Fence: tallylog.Fence{Topic: tallytest.Topic, Epoch: 1, Offset: 1}, Cause: tallylog.CauseLeave}
		if !slices.Equal(commits, []tallylog.Commit{{Worker: 1, Topic: tallytest.Topic, Epoch: 1, To: 1}}) || !slices.Equal(losses, []tallylog.Loss{wantLoss}) {
			t.Errorf("commits are %+v, and losses %+v", commits, losses)
		}
		info, err := client.DescribeGroup(t.Context(), tallytest.Group)
		if err != nil || len(info.Workers) > 0 || info.Lanes[0].Owner != 0 || info.Lanes[0].Committed != 1 || info.Lanes[0].End != 2 {
			t.Errorf("the group is %+v, %v", info, err)
		}
	})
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
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a")
		client := cluster.Client(0)
		handler, called, causes := blocking()
		leave, result := RunWorker(t, client, tallylog.WorkerConfig{}, handler)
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
	})
}

func TestAWorkerFollowsAChangeOfItsGroupOrStopsIfShutOut(t *testing.T) {
	t.Parallel()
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
		madeup.Run(t, name, func(t *testing.T) {
			cluster := OneLane(t, "a")
			handler, called, causes := blocking()
			leave, result := RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, handler)
			defer leave()
			<-called
			admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile(), madeup.Dialer(t))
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
	cluster := OneLane(t, "a")
	handler, called, causes := blocking()
	leave, result := RunWorker(t, cluster.Client(0), tallylog.WorkerConfig{LeaveTimeout: 100 * time.Millisecond}, handler)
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

func TestALeaveThatTimesOutTellsOfEachLossBeforeRunReturns(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a")
		handler, called, _ := blocking()
		var losses atomic.Int32
		leave, result := RunWorker(t, cluster.Client(0), tallylog.WorkerConfig{LeaveTimeout: 100 * time.Millisecond, OnLoss: func(tallylog.Loss) {
			time.Sleep(10 * time.Millisecond)
			losses.Add(1)
		}}, handler)
		<-called
		must(t, errors.Join(cluster.StopBroker(2), cluster.StopBroker(3)))
		if leave(); !errors.Is(result(), tallylog.ErrUnknown) || losses.Load() != 1 {
			t.Errorf("Run gave %v, after %d losses", result(), losses.Load())
		}
	})
}

func TestBadWorkersAreRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := OneLane(t).Client(0)
		handler, _, _ := blocking()
		for _, config := range []tallylog.WorkerConfig{
			{}, {Group: "g", MaxBatch: -1}, {Group: "g", Name: "\xff"}, {Group: "g", Name: strings.Repeat("n", 129)},
		} {
			if _, err := client.NewWorker(config, handler); !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("%+v gave %v", config, err)
			}
		}
		if _, result := RunWorker(t, client, tallylog.WorkerConfig{Until: []uint64{1, 2}}, handler); !errors.Is(result(), tallylog.ErrInvalid) {
			t.Errorf("an Until of another length than the lanes gave %v", result())
		}
		w, err := client.NewWorker(tallylog.WorkerConfig{Group: "unheard-of"}, handler)
		if err != nil {
			t.Fatal(err)
		}
		if first, second := w.Run(t.Context()), w.Run(t.Context()); !errors.Is(first, tallylog.ErrNotFound) || !errors.Is(second, tallylog.ErrInvalid) {
			t.Errorf("Run gave %v, and then %v", first, second)
		}
	})
}

// DeleteGroup forgets a group's offsets, and CreateGroup with no start begins at the oldest kept
// events. Proposed together they must do that, or be refused.
func TestAGroupThatOneProposalDeletesAndCreatesIsANewGroup(t *testing.T) {
	t.Parallel()
	for name, together := range map[string]bool{"two proposals": false, "one proposal": true} {
		madeup.Run(t, name, func(t *testing.T) {
			cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
			ctx := t.Context()
			c, err := tallylog.Dial(ctx, cluster.AdminProfile(), madeup.Dialer(t))
			must(t, err)
			defer func() { must(t, c.Close()) }()
			AppendPayments(t, c, 2, 0, 3)
			Settle(t, c, 3)

			changes := []tallylog.Change{
				tallylog.DeleteGroup(tallytest.Group),
				tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"bank-0", "bank-1"}}, nil),
			}
			if !together {
				_, err := c.Admin().Propose(ctx, "", changes[0])
				must(t, err)
				changes = changes[1:]
			}
			p, err := c.Admin().Propose(ctx, "go over everything again", changes...)
			if err != nil && together {
				return
			}
			must(t, err)
			info, err := c.DescribeGroup(ctx, tallytest.Group)
			must(t, err)
			if info.ID == 0 || info.Lanes[0].Committed != 0 {
				t.Errorf("applied is %v, but the group has id %d and begins at offset %d, not 0", p.Applied, info.ID, info.Lanes[0].Committed)
			}
		})
	}
}

// voteOnGroupStart has member 0 propose a group with a start, calls meanwhile, and has two more members
// approve. It returns where the group's lanes begin, or nil if the proposal was refused at any step.
func voteOnGroupStart(t *testing.T, cluster *tallytest.Cluster, start []uint64, meanwhile func()) (began []uint64) {
	t.Helper()
	ctx := t.Context()
	group := tallylog.GroupConfig{Name: "successor", Topic: tallytest.Topic, Members: []string{"*"}}
	p, err := cluster.Client(0).Admin().Propose(ctx, "", tallylog.CreateGroup(group, start))
	if err != nil {
		return nil
	}
	meanwhile()
	for member := 1; member <= 2; member++ {
		if p, err = cluster.Client(member).Admin().Approve(ctx, p.ID); err != nil {
			return nil
		}
	}
	for _, d := range p.Changes {
		if d.Setting == "start" {
			t.Logf("the last approver was shown %+v, and applied is %v", d, p.Applied)
		}
	}
	info, err := cluster.Client(0).DescribeGroup(ctx, group.Name)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range info.Lanes {
		began = append(began, l.Committed)
	}
	return began
}

// A vote takes as long as its slowest approver. The group must begin where the approvers were
// told that it would, or the vote must fail: it must never pass events in silence.
func TestANewGroupBeginsAtTheStartThatWasApproved(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"retention is far off": time.Hour, "retention passes the start during the vote": 2 * time.Second} {
		madeup.Run(t, name, func(t *testing.T) {
			cluster := madeup.Cluster(t, tallytest.Config{
				Topics:   []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 2, Writers: []string{"*"}, Readers: []string{"*"}}},
				Settings: tallylog.Settings{RetentionAge: tallylog.Duration{Duration: age}},
			})
			c, start := cluster.Client(0), []uint64{0, 0}
			began := voteOnGroupStart(t, cluster, start, func() {
				AppendPayments(t, c, 2, 0, 5)
				for until := time.Now().Add(6 * time.Second); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
					if lanes, err := c.DescribeTopic(t.Context(), tallytest.Topic); err != nil || lanes[0].Start > 0 {
						return
					}
				}
			})
			if began != nil && !slices.Equal(began, start) {
				t.Errorf("the group was approved to start at %v, and began at %v with no error", start, began)
			}
		})
	}
}

// Another system settles up to offset 8, and the group is to take over from there.
func TestANewGroupNeverBeginsBeforeItsStart(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		AppendPayments(t, cluster.Client(0), 2, 0, 5)
		start := []uint64{8, 8}
		if began := voteOnGroupStart(t, cluster, start, func() {}); began != nil && !slices.Equal(began, start) {
			t.Errorf("the group was approved to start at %v, and began at %v with no error", start, began)
		}
	})
}

// With Until, a worker first asks for the group. It has then no lane to hand over, so nothing can have failed.
func TestAWorkerThatIsStoppedBeforeItHasFoundItsGroupHasNotFailed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		config := tallylog.WorkerConfig{Group: tallytest.Group, Until: []uint64{1}}
		w, err := OneLane(t, "a").Client(0).NewWorker(config, func(context.Context, tallylog.Batch) error { return nil })
		must(t, err)
		ended, end := context.WithCancel(t.Context())
		end()
		must(t, w.Run(ended))
	})
}

// The handler can finish one event in time, and never more.
func TestALaneWhoseBatchesOutlastTheHandoffDeadlineIsCommittedInTheEnd(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := FoundedWith(t, identity.NewestRules)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := c.Admin().Propose(ctx, "", tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.HandoffDeadline.Duration = time.Second }))
		must(t, err)
		AppendPayments(t, c, 2, 0, 20)
		stuck, lost, committed := make(chan int, 100), make(chan tallylog.Loss, 100), make(chan tallylog.Commit, 100)
		w, err := c.NewWorker(tallylog.WorkerConfig{
			Group: tallytest.Group, OnLoss: func(l tallylog.Loss) { lost <- l }, OnCommit: func(c tallylog.Commit) { committed <- c },
		}, func(ctx context.Context, b tallylog.Batch) error {
			if len(b.Events) > 1 {
				stuck <- b.Lane
				<-ctx.Done()
			}
			return ctx.Err()
		})
		must(t, err)
		ended := make(chan struct{})
		go func() {
			_ = w.Run(ctx) // a call is cut short as it leaves
			close(ended)
		}()
		defer func() { cancel(); <-ended }()
		<-stuck
		<-stuck

		other, err := c.Hold(ctx, tallylog.HolderConfig{Group: tallytest.Group, OnChange: func() {}, OnEvents: func() {}})
		must(t, err)
		cut := <-lost
		must(t, other.Close(ctx))
		for {
			select {
			case commit := <-committed:
				if commit.Lane == cut.Lane && commit.To > cut.Offset {
					return
				}
			case <-ctx.Done():
				t.Fatalf("nothing was committed after it %v", cut)
			}
		}
	})
}
