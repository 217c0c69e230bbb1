package tallylog

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// NewestRules is the latest version of the rules that this package has. On a cluster that
// follows a later one, every call but [Client.Status] fails with ErrOutdated.
const NewestRules = int(identity.NewestRules)

// Upgrade proposes a later version of the rules. Once approved, it takes force when every
// broker has them, but for those of up to f members that it goes without. Such a broker
// then stops until it is upgraded, and counts as a fault meanwhile.
func (a Admin) Upgrade(ctx context.Context, note string, rules int, without ...string) (*Proposal, error) {
	if _, err := a.client.describe(ctx); err != nil {
		return nil, unasked(err)
	}
	current := a.client.core.Trust.Cluster()
	if rules <= int(current.Rules()) || rules > NewestRules {
		return nil, invalid(fmt.Errorf("the cluster follows version %d of the rules, and this program has up to version %d, so it cannot propose version %d",
			current.Rules(), NewestRules, rules))
	}
	op := &wire.Propose{Next: control.Upgraded(current, identity.Rules(rules)), Note: note}
	for _, name := range without {
		member, err := memberNamed(current, name)
		if err != nil {
			return nil, err
		}
		op.Without = append(op.Without, uint32(member))
	}
	return a.propose(ctx, current, op)
}

// RulesOffered returns the newest rules that f+1 brokers say they have, or else those in force.
func (s Status) RulesOffered() int { return s.rulesOf(s.witnesses) }

// rulesOf returns the newest rules that so many brokers say they have.
func (s Status) rulesOf(brokers int) int {
	var newest []int
	for _, b := range s.Brokers {
		newest = append(newest, b.NewestRules)
	}
	return max(s.Rules, quorum.Reached(brokers, newest))
}

// rulesInForce goes by f+1 brokers' word, since a client may not have heard of an upgrade.
func rulesInForce(cluster *identity.Cluster, answers []*wire.BrokerStatus) int {
	var said []int
	for _, a := range answers {
		said = append(said, int(a.Rules))
	}
	return max(int(cluster.Rules()), quorum.Reached(cluster.Witnesses(), said))
}

// rulesAdvice says what to upgrade, if anything. It is silent until 2f+1 brokers have
// later rules, so that the first members to install a release see a healthy cluster.
func (s Status) rulesAdvice() string {
	if s.Rules > NewestRules {
		return identity.NewestRules.Cover(identity.Rules(s.Rules)).Error()
	}
	offered := s.rulesOf(s.Quorum)
	if offered == s.Rules {
		return ""
	}
	var lacking []string
	for _, b := range s.Brokers {
		if b.NewestRules < offered {
			lacking = append(lacking, b.Member)
		}
	}
	advice := fmt.Sprintf("the cluster still follows version %d of the rules, and brokers have version %d: run tallylog cluster upgrade", s.Rules, offered)
	if lacking != nil {
		advice += ", which will wait for " + strings.Join(lacking, ", ")
	}
	return advice
}

// AppliedChange is a proposal that took force.
type AppliedChange struct {
	Proposal
	// Height and Time are those of the block that put it in force.
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
}

// ClusterHistory returns every applied proposal, oldest first. The first rules kept none,
// so a cluster that was founded under them has those from its upgrade on.
func (c *Client) ClusterHistory(ctx context.Context) ([]AppliedChange, error) {
	history := []AppliedChange{}
	for from := uint64(1); ; from = history[len(history)-1].Version + 1 {
		info, err := c.describeMore(ctx, &wire.DescribeCluster{HistoryFrom: from})
		if err != nil {
			return nil, err
		}
		current, err := c.profile.Genesis.Next(info.GetCluster())
		if err != nil {
			return nil, err
		}
		for _, change := range info.GetHistory() {
			p := describeProposal(current, change.Proposal)
			p.Note, p.Version, p.Applied = change.Note, change.After.Version, true
			p.Changes = config.DifferencesOfParts(current.Config, change.Before, change.After)
			history = append(history, AppliedChange{*p, change.Height, time.Unix(0, change.Time).UTC()})
		}
		if len(info.GetHistory()) == 0 || history[len(history)-1].Version == current.Version() {
			return history, nil
		}
	}
}
