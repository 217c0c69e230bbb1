package health

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Awaited names the members whose brokers hold up a recovery plan. It takes the word of f+1 brokers, so that liars can blame nobody.
func Awaited(c *identity.Cluster, statuses []*wire.BrokerStatus) (names []string) {
	for _, seat := range c.Roster().Held() {
		blames := func(s *wire.BrokerStatus) bool { return slices.Contains(s.GetAwaited(), uint32(seat)) }
		if quorum.Count(statuses, blames) >= c.Witnesses() {
			names = append(names, c.Broker(seat).GetName())
		}
	}
	return names
}
