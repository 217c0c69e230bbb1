package operator

import (
	"context"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// UnlistedNewcomers names the members whose admission an era gave up. Its opening keeps them, but as no topic's writer and in no group.
func UnlistedNewcomers(ctx context.Context, client *tallylog.Client, era *identity.Era) ([]string, error) {
	c, names := blocking.Of(client), []string{}
	changes, _, err := c.AppliedChanges(ctx)
	for _, change := range changes {
		for _, m := range change.GetAfter().GetMembers() {
			id, _ := c.Cluster().MemberNamed(m.Name)
			namesake := func(before *wire.Member) bool { return before.Name == m.Name }
			if change.Height == era.Last+1 && !c.Cluster().Gone(id) && !slices.ContainsFunc(change.GetBefore().GetMembers(), namesake) {
				names = append(names, m.Name)
			}
		}
	}
	return names, err
}
