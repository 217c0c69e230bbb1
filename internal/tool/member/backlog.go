package member

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Backlog is the time in which a topic's events may have gone under the member's own key, which limited holders lack.
type Backlog struct {
	Topic string
	// Until is zero if the topic has no key of its own yet.
	Since, Until time.Time
	Holders      []identity.Peer
}

func (p *planner) backlogs(history []*wire.AppliedChange, holders []identity.Peer) (all []Backlog) {
	for _, t := range p.cluster.Config.Topics {
		limited := slices.DeleteFunc(slices.Clone(holders), func(h identity.Peer) bool { return !needs(h, identity.TopicKey{Topic: t.Name}) })
		if len(limited) == 0 || t.Deleted || !p.publishes() || !p.cluster.MayRead(p.self, wire.TopicID(t.Id)) {
			continue
		}
		if since, until := p.keyless(history, t); !since.IsZero() {
			all = append(all, Backlog{t.Name, since, until, limited})
		}
	}
	return all
}

// keyless spans the versions in which the member read a private topic that had no key, by undoing one change after another.
func (p *planner) keyless(history []*wire.AppliedChange, t *wire.Topic) (since, until time.Time) {
	m, rules, ended := p.cluster.Member(p.self), p.cluster.Rules(), time.Time{}
	for _, change := range slices.Backward(slices.Concat([]*wire.AppliedChange{{Time: 1}}, history)) { // the first is the founding
		if p.cluster.PrivateUnder(rules, t) && slices.Contains(t.Readers, uint32(p.self)) && identity.KeyInForce(m, t.Name).Generation == 0 {
			if since.IsZero() {
				until = ended
			}
			since = time.Unix(0, change.Time)
		}
		if identity.Named(change.GetAfter().GetTopics(), t.GetName()) != nil {
			t = identity.Named(change.GetBefore().GetTopics(), t.Name)
		}
		if identity.Named(change.GetAfter().GetMembers(), m.GetName()) != nil {
			m = identity.Named(change.GetBefore().GetMembers(), m.Name)
		}
		rules, ended = identity.RulesOf(change.GetBefore()), time.Unix(0, change.Time+1)
	}
	return since, until
}
