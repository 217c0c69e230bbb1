package health

import (
	"fmt"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// RulesOffered returns the newest rules that f+1 brokers say they have, or else those in force.
func (s *Report) RulesOffered() int { return s.rulesOf(s.witnesses) }

// rulesOf returns the newest rules that so many brokers say they have.
func (s *Report) rulesOf(brokers int) int {
	var newest []int
	for _, b := range s.Brokers {
		newest = append(newest, int(b.NewestRules))
	}
	return max(s.Rules, quorum.Reached(brokers, newest))
}

// rulesInForce goes by f+1 brokers' word, since a client may not have heard of an upgrade, or of a recovery
// that gave one up. With fewer than n-f answers, that word may be a liar's.
func rulesInForce(cluster *identity.Cluster, answers []*wire.BrokerStatus) int {
	var said []int
	for _, a := range answers {
		said = append(said, int(a.Rules))
	}
	rules := quorum.Reached(cluster.Witnesses(), said)
	if quorum.Count(said, func(r int) bool { return r > 0 }) < cluster.Quorum() {
		return max(rules, int(cluster.Rules()))
	}
	return rules
}

// rulesAdvice says what to upgrade, if anything. It is silent until n-f brokers have
// later rules, so that the first members to install a release see a healthy cluster.
func (s *Report) rulesAdvice() string {
	if s.Rules > int(identity.NewestRules) {
		return identity.NewestRules.Cover(identity.Rules(s.Rules)).Error()
	}
	offered := s.rulesOf(s.Quorum)
	if offered == s.Rules || quorum.Count(s.Brokers, Broker.votes) < s.Quorum { // no vote could be held
		return ""
	}
	var lacking []string
	for _, b := range s.Brokers {
		if int(b.NewestRules) < offered {
			lacking = append(lacking, b.Member)
		}
	}
	advice := fmt.Sprintf("the cluster still follows version %d of the rules, and brokers have version %d: run tallylog cluster upgrade", s.Rules, offered)
	if lacking != nil {
		advice += ", which will wait for " + strings.Join(lacking, ", ")
	}
	return advice
}
