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
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/tallytest"
)

// Under the third rules execution moves a start that a lane does not hold, so only the last approver can stop that.
func TestBeforeTheVoteAGroupsStartIsNotEnactedByOneWhoCannotSeeItsLanes(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		dir, ctx := runFounded(t, identity.ThirdRules), t.Context()
		member := func(id int) *tallylog.Client {
			c, err := tallylog.Dial(ctx, dir.MemberProfile(id), madeup.Dialer(t))
			must(t, err)
			t.Cleanup(func() { must(t, c.Close()) })
			return c
		}
		insiders := []string{"bank-0", "bank-1"}
		_, err := dialAll(t, dir).Admin().Propose(ctx, "", tallylog.CreateTopic(tallylog.TopicConfig{Name: "closed", Lanes: 1, Writers: insiders, Readers: insiders}))
		must(t, err)
		p, err := member(0).Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: "audit", Topic: "closed", Members: insiders}, []uint64{0}))
		must(t, err)
		early := member(2).Admin()
		for range 2 { // to approve again adds nothing
			_, err = early.Approve(ctx, p.ID)
			must(t, err)
		}
		if last, err := member(3).Admin().Approve(ctx, p.ID); !errors.Is(err, tallylog.ErrDenied) {
			t.Fatalf("an outsider's last approval gave %+v, %v", last, err)
		}
		if p, err = member(1).Admin().Approve(ctx, p.ID); err != nil || !p.Applied {
			t.Errorf("an insider's last approval gave %+v, %v", p, err)
		}
	})
}

// Earlier builds approve without looking, and retention can move just after this one has looked.
func TestBeforeTheVoteAGroupBeginsAtItsStartOrNotAtAll(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c, ctx := foundedWith(t, identity.ThirdRules), t.Context()
		appendPayments(t, c, 2, 0, 5)
		group := tallylog.GroupConfig{Name: "successor", Topic: tallytest.Topic, Members: []string{"*"}}
		_, err := c.Admin().ProposeAnyStart(ctx, tallylog.CreateGroup(group, []uint64{8, 8}))
		must(t, err)
		if info, err := c.DescribeGroup(ctx, group.Name); err == nil && info.Lanes[0].Committed != 8 {
			t.Errorf("the group was approved to start at offset 8, and began at %d", info.Lanes[0].Committed)
		}
	})
}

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

func TestNoWorkerJoinsAGroupWhoseStartWasMoved(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		dir := runFounded(t, identity.ThirdRules)
		c := dialAll(t, dir)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3) // so that later groups of the name start with epochs
		remakeAt(t, c, 8)
		// A new client knows only the group of the cluster file, which has no start.
		if err := joinAndLeave(t, dialAll(t, dir)); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("joining gave %v", err)
		}
		_, err := c.Admin().Upgrade(t.Context(), "", int(identity.FourthRules))
		must(t, err)
		if err := joinAndLeave(t, c); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("after the vote, joining gave %v", err)
		}
	})
}

func TestNoWorkerJoinsAGroupWhoseStartRetentionHadPassed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c, ctx := foundedWith(t, identity.ThirdRules), t.Context()
		_, err := c.Admin().Propose(ctx, "", tallylog.UpdateTopic(tallytest.Topic, func(topic *tallylog.TopicConfig) { topic.RetentionAge.Duration = time.Second }))
		must(t, err)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		for ; ; time.Sleep(50 * time.Millisecond) {
			lanes, err := c.DescribeTopic(ctx, tallytest.Topic)
			if must(t, err); lanes[0].Start > 0 {
				break
			}
		}
		remakeAt(t, c, 0)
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

// The group inherits epochs, and no ledger is left to show whether it has had a worker.
func TestNoWorkerJoinsAMovedGroupOfAUsedNameWhoseLedgerIsGone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.ThirdRules)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		remakeAt(t, c, 8)
		passRetention(t, c)
		if err := joinAndLeave(t, c); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("joining gave %v", err)
		}
	})
}

func TestAGroupOfAUsedNameThatHasWorkedCanBeJoinedThoughItsLedgerIsGone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.ThirdRules)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		remakeAt(t, c, 0)
		settle(t, c, 3)
		passRetention(t, c)
		must(t, joinAndLeave(t, c))
	})
}

func TestAGroupThatHasWorkedPastItsStartCanBeJoinedAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.ThirdRules)
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		remakeAt(t, c, 0)
		settle(t, c, 3)
		must(t, joinAndLeave(t, c))
	})
}

// A worker of an earlier release joins without looking, and the offsets then look like its progress.
func TestBeforeTheVoteAnEarlierReleaseCannotJoinAGroupWhoseStartWasMoved(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.ThirdRules)
		remakeAt(t, c, 8)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // it gets no answer
		defer cancel()
		join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: tallytest.Group}}}
		if _, err := sdk.Of(c).Submit(ctx, &wire.Request{Op: &wire.Request_Group{Group: join}}); err == nil {
			t.Error("it has joined")
		}
		if info, err := c.DescribeGroup(t.Context(), tallytest.Group); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("the group has begun: %+v, %v", info, err)
		}
	})
}

// Honest brokers pass this join on, since the start is in range. The worker cannot know that of a group which it has not looked at.
func TestBeforeTheVoteAWorkerStopsIfAGroupWithAStartTookTheNameBeforeItsJoin(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.ThirdRules)
		appendPayments(t, c, 2, 0, 3)
		for range 2 { // the second time, only the id differs
			h, err := c.HoldAfter(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: func() {}, OnEvents: func() {}}, func() { remakeAt(t, c, 1) })
			if err == nil {
				must(t, h.Close(t.Context()))
			}
			if !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("joining gave %v", err)
			}
		}
		must(t, joinAndLeave(t, c))
	})
}

// A worker that stopped in that way has been granted lanes, and may be started again.
func TestAMovedGroupThatWasJoinedIsRefusedUntilItHasACommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c, ctx := foundedWith(t, identity.ThirdRules), t.Context()
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		remakeAt(t, c, 0)
		must(t, joinAndLeave(t, c))
		must(t, c.CheckJoinableAt(ctx, tallytest.Group, 0, 0))
		if err := c.CheckJoinableAt(ctx, tallytest.Group, 0, 8); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("the look gave %v", err)
		}
		settle(t, c, 3)
		must(t, c.CheckJoinableAt(ctx, tallytest.Group, 0, 8))
	})
}

// No ledger is left to show that its offsets are not commits.
func TestAMovedGroupThatWasJoinedIsRefusedThoughRetentionHasPassedItsMaking(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.ThirdRules)
		appendPayments(t, c, 2, 0, 3)
		remakeAt(t, c, 3)
		must(t, joinAndLeave(t, c))
		passRetention(t, c)
		if err := c.CheckJoinableAt(t.Context(), tallytest.Group, 8, 8); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("the look gave %v", err)
		}
	})
}

// Such a group has no id, which would tell its ledger from those of earlier groups of its name.
func TestAMovedGroupOfTheFirstRulesThatWasJoinedIsRefusedUntilItHasACommit(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		c := foundedWith(t, identity.FirstRules)
		remakeAt(t, c, 0)
		must(t, joinAndLeave(t, c))
		if err := c.CheckJoinableAt(t.Context(), tallytest.Group, 8, 8); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("the look gave %v", err)
		}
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
			c, ctx := dialAll(t, runFounded(t, founding, func(h *server.Host) { h.Loop = fastCalendarLoop{h.Loop, &ahead} })), t.Context()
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
