package identity

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// A vote for new rules or reading keys makes no link, though a recovery must keep those. And the votes that prove a link are in no
// checkpoint, so one that every broker lacks cannot be made again. In both cases a quorum of the voters at the
// chain's end restate the configuration that is in force. So many could as well have opened an era with it.

const domainRestatement Domain = "tallylog/restatement/1"

// Lacks reports whether a configuration is later in the chain's last era, and has contacts or rules that a recovery would keep.
func (ch *Chain) Lacks(c *Cluster) bool {
	end := ch.cluster
	if c.Rules() < FifthRules || end.era.ID != c.era.ID || end.Stage().Compare(c.Stage()) >= 0 {
		return false
	}
	sameReader := func(a, b *wire.Member) bool { return c.KeptRules() == 0 || bytes.Equal(a.ReadingKey, b.ReadingKey) }
	return end.KeptRules() != c.KeptRules() || !SameContacts(end, c) || !slices.EqualFunc(end.Config.Members, c.Config.Members, sameReader)
}

// Restatement returns a link to c with only one broker's signature. The block that put c in force must be synced there.
func (c *Cluster) Restatement(broker *Notary) *wire.MembersChange {
	config := c.Voted()
	signed := broker.In(c.era).Sign(domainRestatement, Confirmation(RequestID{}, config))
	return &wire.MembersChange{Version: config.Version, Rebased: config, Confirmations: []*wire.Signed{signed}}
}

// Restates reports whether a link is a restatement.
func Restates(change *wire.MembersChange) bool {
	return change.GetProposal() == nil && len(change.GetHeader()) == 0
}

func (c *Cluster) followRestatement(change *wire.MembersChange) (*Cluster, error) {
	if change.Rebased.GetVersion() != change.Version || len(change.Approvals) > 0 || len(change.Confirmations) > MaxSeats {
		return nil, errors.New("it is malformed")
	}
	if err := c.checkSigned(domainRestatement, change, Confirmation(RequestID{}, change.Rebased), c.Quorum()); err != nil {
		return nil, err
	}
	return c.Succeed(change.Rebased)
}
