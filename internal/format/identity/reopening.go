package identity

import (
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// ClosedBecause is why a cluster awaits reopening, and the way forward.
const ClosedBecause = "a recovery may have lost votes: members must repeat them, and then approve tallylog cluster reopen"

// RetentionPaused reports whether a recovery may have lost votes, and members have yet to say that they have repeated them.
// Until then, neither brokers nor archivers remove any event.
func RetentionPaused(c *Cluster) bool {
	return c.era.Terms.GetPausesRetention() && c.Config.GetSettings().GetReopenedIn() != c.era.Serial
}

// AwaitsReopening is RetentionPaused after a recovery under the eighth rules. The configuration may allow what members
// had forbidden, so no event is appended or handled either, and few may read.
func AwaitsReopening(c *Cluster) bool { return c.era.Terms.GetCloses() && RetentionPaused(c) }

// Closure is the refusal of work that must wait for the reopening, or nil if the cluster is open.
func Closure(c *Cluster) *wire.Refusal {
	if !AwaitsReopening(c) {
		return nil
	}
	return wire.Refuse(wire.Refusal_AWAITS_REOPENING, "the cluster is closed, since %s", ClosedBecause)
}

// ReadingClosure is Closure for a read. It spares a voter's admin, who must see what was kept, and whose broker has it all anyway.
func ReadingClosure(c *Cluster, p Peer) *wire.Refusal {
	if p.Roles.Has(Admin) && c.Votes(p.Member) {
		return nil
	}
	return Closure(c)
}

// CheckPause refuses a next configuration that would remove events while retention is paused, or reopen in advance.
func CheckPause(c, next *Cluster) error {
	if era := next.Config.Settings.GetReopenedIn(); era != c.Config.Settings.GetReopenedIn() && era != c.era.Serial {
		return errors.New("a vote can reopen the cluster only after its last recovery, and cannot close it")
	}
	for _, t := range c.Config.Topics {
		if next.Topic(wire.TopicID(t.Id)) == nil && RetentionPaused(next) {
			return fmt.Errorf("this needs the place of the deleted topic %s, whose events are kept since %s", t.Name, ClosedBecause)
		}
	}
	return nil
}
