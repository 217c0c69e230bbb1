package archive

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lost"
)

// HoldsUnder is for a server, whose configuration may be later than any that its chain leads to.
func (t *Topic) HoldsUnder(c *identity.Cluster) error {
	now := *t
	if now.Cluster = c; !t.attestedUnder(c) || !now.kept(t.head.Attested.Attested.Query.Height) {
		return fmt.Errorf("%s/%s: %w", t.name, headObject, ErrOutOfDate)
	}
	return nil
}

// Lost returns all that the members have voted lost while the archive was kept.
func (t *Topic) Lost() lost.Set { return t.lost }
