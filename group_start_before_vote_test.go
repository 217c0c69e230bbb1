package tallylog_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// Under the third rules execution moves a start that a lane does not hold, so only the last approver can stop that.
func TestBeforeTheVoteAGroupsStartIsNotEnactedByOneWhoCannotSeeItsLanes(t *testing.T) {
	dir, ctx := runFounded(t, identity.ThirdRules), t.Context()
	member := func(id int) *tallylog.Client {
		c, err := tallylog.Dial(ctx, dir.MemberProfile(id))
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
}

// Earlier builds approve without looking, and retention can move just after this one has looked.
func TestBeforeTheVoteAGroupBeginsAtItsStartOrNotAtAll(t *testing.T) {
	known.Bug(t)
	c, ctx := foundedWith(t, identity.ThirdRules), t.Context()
	appendPayments(t, c, 2, 0, 5)
	group := tallylog.GroupConfig{Name: "successor", Topic: tallytest.Topic, Members: []string{"*"}}
	_, err := c.Admin().ProposeAnyStart(ctx, tallylog.CreateGroup(group, []uint64{8, 8}))
	must(t, err)
	if info, err := c.DescribeGroup(ctx, group.Name); err == nil && info.Lanes[0].Committed != 8 {
		t.Errorf("the group was approved to start at offset 8, and began at %d", info.Lanes[0].Committed)
	}
}
