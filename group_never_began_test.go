package tallylog_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAGroupThatNeverBeganKeepsNoEventFromBeingProved(t *testing.T) {
	c, ctx := foundedWith(t, identity.NewestRules), t.Context()
	appendPayments(t, c, 2, 0, 3)
	settle(t, c, 3)
	group := tallylog.GroupConfig{Name: "successor", Topic: tallytest.Topic, Members: []string{"*"}}
	_, err := c.Admin().ProposeAnyStart(ctx, tallylog.CreateGroup(group, []uint64{8, 8}))
	must(t, err)
	if _, err := c.DescribeGroup(ctx, group.Name); !errors.Is(err, tallylog.ErrNotFound) {
		t.Fatalf("describing it gave %v", err)
	}
	_, err = c.Prove(ctx, tallytest.Topic, 0, 0)
	must(t, err)
}
