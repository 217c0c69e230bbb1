package tallylog_test

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAProofShowsWhatDeletedGroupsDidWithItsEvent(t *testing.T) {
	t.Parallel()
	c, ctx := foundedWith(t, identity.NewestRules), t.Context()
	change := func(changes ...tallylog.Change) {
		_, err := c.Admin().Propose(ctx, "", changes...)
		must(t, err)
	}
	// The handler rejects this event.
	wantGroups := func(ids ...uint64) {
		t.Helper()
		proof, err := c.Prove(ctx, tallytest.Topic, 0, 1)
		must(t, err)
		found, err := c.Verify(proof)
		must(t, err)
		if e := found.Event; !slices.EqualFunc(e.Commits, ids, func(c tallylog.ProvenCommit, id uint64) bool { return c.GroupID == id }) ||
			!slices.EqualFunc(e.Rejections, ids, func(r tallylog.RejectedEvent, id uint64) bool { return r.GroupID == id }) {
			t.Errorf("for groups %v, the proof shows %+v and %+v", ids, e.Commits, e.Rejections)
		}
	}
	create := func(offsets []uint64) uint64 {
		change(tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, offsets))
		info, err := c.DescribeGroup(ctx, tallytest.Group)
		must(t, err)
		return info.ID
	}
	appendPayments(t, c, 2, 0, 3)
	settle(t, c, 3)
	change(tallylog.DeleteGroup(tallytest.Group))
	wantGroups(0)

	create([]uint64{3, 3})
	wantGroups(0)
	change(tallylog.DeleteGroup(tallytest.Group))

	replayer := create(nil)
	settle(t, c, 3)
	wantGroups(0, replayer)
	change(tallylog.DeleteGroup(tallytest.Group))
	wantGroups(0, replayer)
}
