package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/apitest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

// Three of ten members keep open as many proposals as they may, each as large as a request may be.
// The others must still be able to approve one that bans them.
func TestFMembersLargeProposalsDoNotKeepOthersFromApproving(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 4096
		cluster := madeup.Cluster(t, tallytest.Config{Members: 10, Topics: []tallylog.TopicConfig{{Name: "wide", Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}}}})
		var large []tallylog.Change
		for i := range 12 {
			group := tallylog.GroupConfig{Name: fmt.Sprint("group-", i), Topic: "wide", Members: []string{"bank-0"}}
			large = append(large, tallylog.CreateGroup(group, slices.Repeat([]uint64{math.MaxUint64}, lanes)))
		}
		for member := 7; member < 10; member++ {
			admin := cluster.Client(member).Admin()
			for range 3 {
				if _, err := admin.ProposeAnyStart(t.Context(), large...); err != nil {
					t.Log("a large proposal was refused:", err)
				}
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		p, err := cluster.Client(0).Admin().Propose(ctx, "", tallylog.Ban("bank-9", true))
		if err == nil {
			_, err = cluster.Client(1).Admin().Approve(ctx, p.ID)
		}
		if err != nil {
			t.Errorf("a ban cannot be approved: %v", err)
		}
		open, err := cluster.Client(2).Admin().Proposals(t.Context())
		if err != nil || len(open) != 10 || slices.ContainsFunc(open, func(p *tallylog.Proposal) bool { return len(p.Changes) == 0 }) {
			t.Errorf("%d of 10 proposals are listed, or one lacks its changes: %v", len(open), err)
		}
	})
}

// Under the second rules the list is too long to send, and the upgrade that ends this needs approvals too.
func TestAnUpgradeCanBeApprovedWhileProposalsAreTooLargeToList(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 4096
		dir := apitest.RunFounded(t, identity.SecondRules)
		admin := func(member int) tallylog.Admin {
			c, err := tallylog.Dial(t.Context(), dir.MemberProfile(member), madeup.Dialer(t))
			must(t, err)
			t.Cleanup(func() { must(t, c.Close()) })
			return c.Admin()
		}
		large := []tallylog.Change{tallylog.CreateTopic(tallylog.TopicConfig{Name: "wide", Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}})}
		for i := range 12 {
			group := tallylog.GroupConfig{Name: fmt.Sprint("group-", i), Topic: "wide", Members: []string{"bank-0"}}
			large = append(large, tallylog.CreateGroup(group, slices.Repeat([]uint64{math.MaxUint64}, lanes)))
		}
		for member := 1; member < 4; member++ {
			proposer := admin(member)
			for range 3 {
				_, err := proposer.ProposeAnyStart(t.Context(), large...)
				must(t, err)
			}
		}
		p, err := admin(0).Upgrade(t.Context(), "", tallylog.NewestRules)
		must(t, err)
		approved, err := admin(1).Approve(t.Context(), p.ID)
		must(t, err)
		if approved.Proposer != "bank-0" || approved.Version != p.Version || !slices.Equal(approved.Approvers, []string{"bank-0", "bank-1"}) {
			t.Errorf("got %+v", approved)
		}
	})
}

func TestNoAdminApprovesTheLossOfAnEventThatBrokersDoNotLack(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{})
		p, err := cluster.Client(3).Admin().Propose(t.Context(), "only a note", tallylog.LoseFirst())
		must(t, err)
		if want := (tallylog.Difference{Subject: "topic " + tallytest.Topic, Setting: "lost", New: "lane 0 offset 0"}); !slices.Contains(p.Changes, want) {
			t.Errorf("the proposal shows %v", p.Changes)
		}
		if _, err := cluster.Client(0).Admin().Approve(t.Context(), p.ID); !errors.Is(err, tallylog.ErrConflict) {
			t.Errorf("approving gave %v", err)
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

// An earlier release could approve any start, and its rules moved that into each lane's range.
func TestNoWorkerJoinsAGroupWhoseStartWasMoved(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FirstRules, identity.ThirdRules} {
		madeup.Run(t, fmt.Sprint("rules ", rules), func(t *testing.T) {
			dir := apitest.RunFounded(t, rules)
			c := apitest.DialAll(t, dir)
			remakeAt(t, c, 8)
			if err := apitest.JoinAndLeave(t, c); !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("joining gave %v", err)
			}
			apitest.Upgrade(t, c)
			// A new client knows only the group of the cluster file, which has no start.
			if err := apitest.JoinAndLeave(t, apitest.DialAll(t, dir)); !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("after the vote, joining gave %v", err)
			}
		})
	}
}

// To execution, the group has begun: a worker of the time joined it, saw the move, and stopped.
func TestAMovedGroupThatWasJoinedIsRefusedUntilItHasACommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := apitest.FoundedWith(t, identity.ThirdRules)
		apitest.AppendPayments(t, c, 2, 0, 3)
		remakeAt(t, c, 8)
		join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: tallytest.Group}}}
		_, err := sdk.Of(c).Submit(t.Context(), &wire.Request{Op: &wire.Request_Group{Group: join}})
		must(t, err)
		apitest.Upgrade(t, c)
		if err := apitest.JoinAndLeave(t, c); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("joining gave %v", err)
		}
		remakeAt(t, c, 0)
		apitest.Settle(t, c, 3)
		must(t, apitest.JoinAndLeave(t, c))
	})
}

// The group inherits epochs, and no ledger is left to show whether it has had a worker.
func TestNoWorkerJoinsAMovedGroupOfAUsedNameWhoseLedgerIsGone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := apitest.FoundedWith(t, identity.FirstRules)
		apitest.AppendPayments(t, c, 2, 0, 3)
		apitest.Settle(t, c, 3)
		remakeAt(t, c, 8)
		apitest.Upgrade(t, c)
		passRetention(t, c)
		if err := apitest.JoinAndLeave(t, c); !errors.Is(err, tallylog.ErrNotFound) {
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
		c := apitest.FoundedWith(t, identity.FirstRules)
		apitest.AppendPayments(t, c, 2, 0, 3)
		apitest.Settle(t, c, 3)
		remakeAt(t, c, 0)
		apitest.Settle(t, c, 3)
		apitest.Upgrade(t, c)
		passRetention(t, c)
		must(t, apitest.JoinAndLeave(t, c))
	})
}

func TestAGroupThatHasWorkedPastItsStartCanBeJoinedAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := apitest.FoundedWith(t, identity.FirstRules)
		apitest.AppendPayments(t, c, 2, 0, 3)
		apitest.Settle(t, c, 3)
		remakeAt(t, c, 0)
		apitest.Settle(t, c, 3)
		apitest.Upgrade(t, c)
		must(t, apitest.JoinAndLeave(t, c))
	})
}

func TestAGroupThatNeverBeganKeepsNoEventFromBeingProved(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c, ctx := apitest.FoundedWith(t, identity.NewestRules), t.Context()
		apitest.AppendPayments(t, c, 2, 0, 3)
		apitest.Settle(t, c, 3)
		group := tallylog.GroupConfig{Name: "successor", Topic: tallytest.Topic, Members: []string{"*"}}
		_, err := c.Admin().ProposeAnyStart(ctx, tallylog.CreateGroup(group, []uint64{8, 8}))
		must(t, err)
		if _, err := c.DescribeGroup(ctx, group.Name); !errors.Is(err, tallylog.ErrNotFound) {
			t.Fatalf("describing it gave %v", err)
		}
		_, err = c.Prove(ctx, tallytest.Topic, 0, 0)
		must(t, err)
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
