package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/tallytest"
)

// remakeAt deletes the usual group, and makes it again with a start that nobody has checked.
func remakeAt(t *testing.T, c *tallylog.Client, start uint64) {
	_, err := c.Admin().Propose(t.Context(), "", tallylog.DeleteGroup(tallytest.Group))
	must(t, err)
	group := tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}
	_, err = c.Admin().ProposeAnyStart(t.Context(), tallylog.CreateGroup(group, []uint64{start, start}))
	must(t, err)
}

func joinAndLeave(t *testing.T, c *tallylog.Client) error {
	h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: func() {}, OnEvents: func() {}})
	if err != nil {
		return err
	}
	return h.Close(t.Context())
}

func upgrade(t *testing.T, c *tallylog.Client) {
	p, err := c.Admin().Upgrade(t.Context(), "", tallylog.NewestRules)
	must(t, err)
	for version := uint64(0); version < p.Version; {
		described, err := c.DescribeCluster(t.Context())
		must(t, err)
		version = described.Version
	}
}

func TestRetiredRulesTakeNoWorkUntilTheVote(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FirstRules, identity.SecondRules, identity.ThirdRules} {
		madeup.Run(t, fmt.Sprint("rules ", rules), func(t *testing.T) {
			dir, ctx := runFounded(t, rules), t.Context()
			c, idle := dialAll(t, dir), dialAll(t, dir)
			_, opened := c.OpenProducer(ctx, "")
			worker, err := c.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(context.Context, tallylog.Batch) error { return nil })
			must(t, err)
			_, started := c.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: "audit", Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{0, 0}))
			for what, err := range map[string]error{"a producer": opened, "a worker": worker.Run(ctx), "a holder": joinAndLeave(t, c), "a group with a start": started} {
				if !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrInvalid) || !strings.Contains(err.Error(), "tallylog cluster upgrade") {
					t.Errorf("%s got %v", what, err)
				}
			}

			upgrade(t, c)
			appendPayments(t, idle, 2, 0, 3) // which may know no more than its cluster file
			settle(t, dialAll(t, dir), 3)
		})
	}
}

// Programs of earlier releases do not ask first.
func TestBrokersPassOnNoJoinOrSendUnderRetiredRules(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := asFirstRelease(dialAll(t, runFounded(t, identity.ThirdRules)))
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

		upgrade(t, c)
		if at, err := pending.Wait(t.Context()); err != nil || at[0].Offset != 0 {
			t.Errorf("after the vote, the send is at %v, %v", at, err)
		}
	})
}

// An earlier release could approve any start, and its rules moved that into each lane's range.
func TestNoWorkerJoinsAGroupWhoseStartWasMoved(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FirstRules, identity.ThirdRules} {
		madeup.Run(t, fmt.Sprint("rules ", rules), func(t *testing.T) {
			dir := runFounded(t, rules)
			c := dialAll(t, dir)
			remakeAt(t, c, 8)
			if err := joinAndLeave(t, c); !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("joining gave %v", err)
			}
			upgrade(t, c)
			// A new client knows only the group of the cluster file, which has no start.
			if err := joinAndLeave(t, dialAll(t, dir)); !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("after the vote, joining gave %v", err)
			}
		})
	}
}

// To execution, the group has begun: a worker of the time joined it, saw the move, and stopped.
func TestAMovedGroupThatWasJoinedIsRefusedUntilItHasACommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.ThirdRules)
		appendPayments(t, c, 2, 0, 3)
		remakeAt(t, c, 8)
		join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: tallytest.Group}}}
		_, err := sdk.Of(c).Submit(t.Context(), &wire.Request{Op: &wire.Request_Group{Group: join}})
		must(t, err)
		upgrade(t, c)
		if err := joinAndLeave(t, c); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("joining gave %v", err)
		}
		remakeAt(t, c, 0)
		settle(t, c, 3)
		must(t, joinAndLeave(t, c))
	})
}

// The group inherits epochs, and no ledger is left to show whether it has had a worker.
func TestNoWorkerJoinsAMovedGroupOfAUsedNameWhoseLedgerIsGone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.FirstRules)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		remakeAt(t, c, 8)
		upgrade(t, c)
		passRetention(t, c)
		if err := joinAndLeave(t, c); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("joining gave %v", err)
		}
	})
}

// passRetention returns once retention has removed all that came before the call, ledgers too.
func passRetention(t *testing.T, c *tallylog.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	describe := func() *wire.Result {
		result, err := sdk.Of(c).Submit(ctx, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}})
		must(t, err)
		return result
	}
	height := describe().Height
	_, err := c.Admin().Propose(ctx, "",
		tallylog.UpdateTopic(tallytest.Topic, func(topic *tallylog.TopicConfig) { topic.RetentionAge.Duration = time.Second }),
		tallylog.CreateGroup(tallylog.GroupConfig{Name: "other", Topic: tallytest.Topic, Members: []string{"*"}}, []uint64{3, 3}))
	must(t, err)
	// The floor rises only as far as there is something to remove, such as another group's moves.
	other, err := c.Hold(ctx, tallylog.HolderConfig{Group: "other", OnChange: func() {}, OnEvents: func() {}})
	must(t, err)
	must(t, other.Close(ctx))
	for describe().Floor < height {
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAGroupOfAUsedNameThatHasWorkedCanBeJoinedThoughItsLedgerIsGone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.FirstRules)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		remakeAt(t, c, 0)
		settle(t, c, 3)
		upgrade(t, c)
		passRetention(t, c)
		must(t, joinAndLeave(t, c))
	})
}

func TestAGroupThatHasWorkedPastItsStartCanBeJoinedAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.FirstRules)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		remakeAt(t, c, 0)
		settle(t, c, 3)
		upgrade(t, c)
		must(t, joinAndLeave(t, c))
	})
}

// Clients get the release before the members vote for its rules. A hostile writer marks one event of an ordinary
// topic as encrypted. Consumers then ask the cluster a question that the second rules refuse, and ask again for ever.
func TestAnEventMarkedAsEncryptedHoldsUpNoLaneUnderEarlierRules(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FirstRules, identity.SecondRules, identity.ThirdRules} {
		madeup.Run(t, fmt.Sprint("rules ", rules), func(t *testing.T) {
			c := foundedWith(t, rules)
			p, err := c.OpenProducer(t.Context(), "")
			must(t, err)
			event := tallylog.Event{Topic: tallytest.Topic, Lane: new(0), Value: []byte("payment")}
			_, err = p.SendAltered(t.Context(), event, func(f *lane.Fields) {
				f.Key, f.Value = slices.Concat([]byte("\xf7\x9c\x00tlp\xc1\x01"), []byte{9, 0, 0, 0}, make([]byte, 32)), make([]byte, 64)
			})
			must(t, err)
			_, err = p.Send(t.Context(), nil, event)
			must(t, err)
			must(t, p.Flush(t.Context()))

			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			records, err := collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
			if got := strings.Join(shown(records), " "); got != "? payment" {
				t.Errorf("the read gave %q, and ended with %v", got, err)
			}
		})
	}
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
			c, ctx := foundedWith(t, founding, func(h *server.Host) { h.Loop = fastCalendarLoop{h.Loop, &ahead} }), t.Context()
			setClocks := func(to time.Duration) {
				_, err := c.DescribeCluster(ctx)
				must(t, err)
				ahead.Store(int64(to))
				time.Sleep(3 * time.Second)
			}
			setClocks(time.Hour)
			appendPayments(t, c, 2, 0, 3)
			settle(t, c, 3)
			all, err := collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
			must(t, err)
			expect := func(when string) {
				records, readErr := collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, Since: all[0].Appended, UntilEnd: true}))
				commits, ledgerErr := collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group, Since: all[0].Appended}))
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
