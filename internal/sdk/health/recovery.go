package health

import (
	"fmt"
	"slices"
	"strings"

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

// planAdvice says what to do if brokers have taken a recovery plan that has opened no era.
func (s *Report) planAdvice(c *identity.Cluster) string {
	var statuses []*wire.BrokerStatus
	for _, b := range s.Brokers {
		statuses = append(statuses, b.BrokerStatus)
	}
	sealed := quorum.Count(statuses, (*wire.BrokerStatus).GetSealed)
	what := fmt.Sprintf("%d of the brokers say that they have taken a recovery plan, and vote no more until one opens an era", sealed)
	switch awaited := Awaited(c, statuses); {
	case sealed == 0:
		return ""
	case len(awaited) > 0:
		return fmt.Sprintf("%s. They wait for %s: if that lasts, run tallylog recover plan --without %s", what, strings.Join(awaited, ", "), strings.Join(awaited, ","))
	}
	return what + ": if that lasts, run tallylog recover plan again"
}

// stuckAdvice speaks if an honest broker lacks a bundle that was ordered, and no honest one is known to be past that block.
func (s *Report) stuckAdvice() string {
	for _, b := range s.Brokers {
		same := func(other Broker) bool { return other.StuckAt == b.StuckAt }
		past := func(other Broker) bool { return other.Executed >= b.StuckAt }
		if b.StuckAt > 0 && quorum.Count(s.Brokers, same) >= s.witnesses && quorum.Count(s.Brokers, past) < s.witnesses {
			return fmt.Sprintf("the brokers cannot execute block %d, since they find one of its bundles nowhere: "+
				"bring back any disk that may have it, or else give the block up with tallylog recover plan", b.StuckAt)
		}
	}
	return ""
}
