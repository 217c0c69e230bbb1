// Package health judges a cluster by what its brokers say of themselves. Up to f of their
// answers may be lies. So a broker's word counts against itself alone, and anything about
// another or about the cluster needs an honest broker behind it.
package health

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// Patience is the longest to wait for a silent broker's answer.
	Patience = 2 * time.Second
	// maxBehind is well above Patience, by which two brokers' answers may differ in age.
	maxBehind = 5 * time.Second
	// fillWarning is how long before a disk fills that is a problem.
	fillWarning = 24 * time.Hour
)

// Report is the judgement. The public Status has the same fields, and explains them.
type Report struct {
	Leader               *int
	Rules, Quorum, Spare int
	HeldBy               []string
	Late                 []LateGroup
	Archives             []Archive
	Proposals            []Proposal
	Problems             []Problem
	Brokers              []Broker // by seat, with no Member where that does not vote
	Attendee             *Broker
	Faulty               int
	Change               string

	witnesses int
	// doubt is why the judgement is a guess, if it is.
	doubt error
}

// Judge takes one answer for each broker, and which of them are proven liars.
func Judge(cluster *identity.Cluster, answers []*wire.BrokerStatus, lied []bool, now time.Time) *Report {
	s := &Report{Quorum: cluster.Quorum(), Faulty: cluster.Faulty(), witnesses: cluster.Witnesses()}
	answers = s.setAside(cluster, answers)
	s.Leader, s.Rules, s.HeldBy, s.Late = leader(cluster, answers), rulesInForce(cluster, answers), heldBy(cluster, answers), lateGroups(cluster, answers)
	s.Archives, s.Proposals = archives(cluster, answers), proposals(cluster, answers)
	for id, a := range answers {
		s.Brokers = append(s.Brokers, newBroker(cluster, id, a, lied[id]))
	}
	middle := s.clockAhead()
	for id := range s.Brokers {
		b := &s.Brokers[id]
		if cluster.Roster().Closed(wire.Seat(id)) {
			*b = Broker{BrokerStatus: &wire.BrokerStatus{}, ID: id}
			continue
		}
		if b.ExecutedTime != 0 {
			b.Behind = max(b.middleClock(middle).Sub(time.Unix(0, b.ExecutedTime)), 0).Round(time.Millisecond)
		}
		s.findLinkedStores(b)
		s.findCutOffStores(b)
		if kind, text := s.fault(b, now.Add(middle)); kind != "" {
			s.complain(kind, b.Member, "%s", text)
		} else {
			b.Sound = true
		}
		s.warn(b, now)
	}
	s.judgeLinks()
	s.judgeClocks()
	s.Problems = append(s.clusterProblems(cluster), s.Problems...)
	// Without a quorum, the others go on naming a leader that has died.
	if s.Leader != nil && (*s.Leader >= len(s.Brokers) || s.Brokers[*s.Leader].down()) {
		s.Leader = nil
	}
	return s
}

// DoubtConfiguration records that the brokers were judged by an older configuration than theirs.
func (s *Report) DoubtConfiguration() {
	s.doubt = errors.New("the brokers follow a later configuration, which they did not give in time, so they were judged by an older one")
	s.Problems = append(s.Problems, Problem{Kind: ProblemConfiguration, Text: s.doubt.Error()})
}

// leader returns the broker that f+1 voting brokers follow, or nil.
func leader(cluster *identity.Cluster, answers []*wire.BrokerStatus) (found *int) {
	followers := map[uint32]int{}
	for _, a := range answers {
		if a.State == wire.BrokerStatus_VOTING {
			if followers[a.Leader]++; followers[a.Leader] == cluster.Witnesses() {
				found = new(int(a.Leader))
			}
		}
	}
	return found
}
