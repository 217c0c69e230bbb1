package agree

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// tally holds each broker's latest vote of one kind, so none counts twice and a
// liar cannot fill memory.
type tally []*Message

func newTally(cluster *identity.Cluster) tally { return make(tally, cluster.Seats()) }

// count adds a vote to t, unless its voter has one there of a later term, or as good a one of the same.
func (c *Core) count(t tally, m *Message) {
	held := t[m.Vote.Voter()]
	switch {
	case held == nil || held.Vote.Term < m.Vote.Term || m.Vote.gainsOn(held.Vote):
		t[m.Vote.Voter()] = m
	case held.Vote.contradicts(m.Vote.Claim):
		c.caught(held.Vote, m.Vote)
	}
}

// reaches reports whether the broker has a vote of this term or a later one.
func (t tally) reaches(broker wire.Seat, term uint64) bool {
	return int(broker) < len(t) && t[broker] != nil && t[broker].Vote.Term >= term
}

func (t tally) certify(need int) *Certificate { return certify(t.votes(), need) }

func (t tally) votes() (votes []*Vote) {
	for _, m := range t {
		if m != nil {
			votes = append(votes, m.Vote)
		}
	}
	return votes
}
