package tallylog_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/tallytest"
)

// Three of ten members keep open as many proposals as they may, each as large as a request may be.
// The others must still be able to approve one that bans them.
func TestFMembersLargeProposalsDoNotKeepOthersFromApproving(t *testing.T) {
	const lanes = 4096
	cluster := tallytest.New(t, tallytest.Config{Members: 10, Topics: []tallylog.TopicConfig{{Name: "wide", Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}}}})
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
}

// Under the second rules the list is too long to send, and the upgrade that ends this needs approvals too.
func TestAnUpgradeCanBeApprovedWhileProposalsAreTooLargeToList(t *testing.T) {
	t.Parallel()
	const lanes = 4096
	dir := runFounded(t, identity.SecondRules)
	admin := func(member int) tallylog.Admin {
		c, err := tallylog.Dial(t.Context(), dir.MemberProfile(member))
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
}
