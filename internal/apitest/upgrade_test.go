package apitest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/tallytest"
)

func TestRetiredRulesTakeNoWorkUntilTheVote(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FirstRules, identity.SecondRules, identity.ThirdRules} {
		madeup.Run(t, fmt.Sprint("rules ", rules), func(t *testing.T) {
			dir, ctx := RunFounded(t, rules), t.Context()
			c, idle := DialAll(t, dir), DialAll(t, dir)
			_, opened := c.OpenProducer(ctx, "")
			worker, err := c.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(context.Context, tallylog.Batch) error { return nil })
			must(t, err)
			_, started := c.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: "audit", Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{0, 0}))
			for what, err := range map[string]error{"a producer": opened, "a worker": worker.Run(ctx), "a holder": JoinAndLeave(t, c), "a group with a start": started} {
				if !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrInvalid) || !strings.Contains(err.Error(), "tallylog cluster upgrade") {
					t.Errorf("%s got %v", what, err)
				}
			}

			Upgrade(t, c)
			AppendPayments(t, idle, 2, 0, 3) // which may know no more than its cluster file
			Settle(t, DialAll(t, dir), 3)
		})
	}
}

// Programs of earlier releases do not ask first.
func TestBrokersPassOnNoJoinOrSendUnderRetiredRules(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := asFirstRelease(DialAll(t, RunFounded(t, identity.ThirdRules)))
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // it gets no answer
		defer cancel()
		if _, err := c.Hold(ctx, tallylog.HolderConfig{Group: tallytest.Group, OnChange: func() {}, OnEvents: func() {}}); err == nil {
			t.Error("it has joined")
		}
		p, err := c.OpenProducer(t.Context(), "")
		must(t, err)
		pending, err := p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Lane: new(0)})
		must(t, err)
		time.Sleep(10 * time.Second)
		group, err := c.DescribeGroup(t.Context(), tallytest.Group)
		if must(t, err); group.Lanes[0].End > 0 || group.Lanes[0].Epoch > 0 {
			t.Errorf("the first lane is %+v", group.Lanes[0])
		}

		Upgrade(t, c)
		if at, err := pending.Wait(t.Context()); err != nil || at[0].Offset != 0 {
			t.Errorf("after the vote, the send is at %v, %v", at, err)
		}
	})
}

// fastCalendarLoop has a calendar that is some way ahead.
type fastCalendarLoop struct {
	loop.Loop
	ahead *atomic.Int64
}

func (l fastCalendarLoop) Wall() time.Time { return l.Loop.Wall().Add(time.Duration(l.ahead.Load())) }
func (l fastCalendarLoop) Fork() loop.Loop { return fastCalendarLoop{l.Loop.Fork(), l.ahead} }

// The brokers' clocks are an hour fast while some payments are settled, and are then put right.
// A look-up from a payment's own date must find it and its commit, before an upgrade and after it.
func TestAnEventAndItsCommitAreFoundByItsOwnDateAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, founding := range []identity.Rules{identity.NewestRules, identity.FirstRules} {
		madeup.Run(t, fmt.Sprint("founded under rules ", founding), func(t *testing.T) {
			var ahead atomic.Int64
			c, ctx := FoundedWith(t, founding, func(h *server.Host) { h.Loop = fastCalendarLoop{h.Loop, &ahead} }), t.Context()
			setClocks := func(to time.Duration) {
				_, err := c.DescribeCluster(ctx)
				must(t, err)
				ahead.Store(int64(to))
				time.Sleep(3 * time.Second)
			}
			setClocks(time.Hour)
			AppendPayments(t, c, 2, 0, 3)
			Settle(t, c, 3)
			all, err := Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
			must(t, err)
			expect := func(when string) {
				records, readErr := Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, Since: all[0].Appended, UntilEnd: true}))
				commits, ledgerErr := Collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group, Since: all[0].Appended}))
				if len(records) != len(all) || len(commits) == 0 {
					t.Fatalf("%s, a read gives %d of %d events (%v), and the ledger %d commits (%v)", when, len(records), len(all), readErr, len(commits), ledgerErr)
				}
			}
			setClocks(0)
			expect("once the clocks are right")

			if founding != identity.NewestRules {
				_, err = c.Admin().Upgrade(ctx, "", tallylog.NewestRules)
				must(t, err)
				time.Sleep(3 * time.Second)
				expect("after the upgrade")
			}
		})
	}
}
