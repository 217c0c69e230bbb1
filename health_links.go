package tallylog

import (
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// Hears reports whether the broker says that it has a link to another, whose votes and reports come in time.
func (b BrokerStatus) Hears(id int) bool {
	return slices.ContainsFunc(b.Links, func(l BrokerLink) bool { return l.Broker == id && !l.Late })
}

// deafTo counts the voting brokers that do not hear one. It takes 2f+1 to fault
// that one: with f+1, the liars and one broker that is itself cut off could fault all.
func (s *Status) deafTo(id int) int {
	return quorum.Count(s.Brokers, func(other BrokerStatus) bool { return other.ID != id && other.State == Voting && !other.Hears(id) })
}

// judgeLinks counts the spare faults. Nobody can tell which end of a bad link is to blame, so both
// stay sound, but only one of them is counted on.
func (s *Status) judgeLinks() {
	sound := s.sound()
	s.Spare = linked(sound) - s.Quorum
	for _, b := range sound {
		var unheard []string
		for _, other := range sound {
			if other.ID != b.ID && !b.Hears(other.ID) {
				unheard = append(unheard, other.Member)
			}
		}
		if unheard != nil {
			s.complain(ProblemLink, b.Member, "it does not hear %s in time: try tallylog doctor", strings.Join(unheard, ", "))
		}
	}
}

// SpareWithout is what Spare would be if one broker stopped.
func (s Status) SpareWithout(broker int) int {
	return linked(slices.DeleteFunc(s.sound(), func(b *BrokerStatus) bool { return b.ID == broker })) - s.Quorum
}

func (s *Status) sound() (brokers []*BrokerStatus) {
	for i := range s.Brokers {
		if s.Brokers[i].Sound {
			brokers = append(brokers, &s.Brokers[i])
		}
	}
	return brokers
}

// linked returns the size of the largest clique: the most brokers that all hear each other, as those
// of a bare quorum must. A liar's word can keep only the liar out of the honest brokers' clique.
func linked(brokers []*BrokerStatus) int {
	if len(brokers) == 0 {
		return 0
	}
	first, rest := brokers[0], brokers[1:]
	peers := slices.DeleteFunc(slices.Clone(rest), func(b *BrokerStatus) bool { return !first.Hears(b.ID) || !b.Hears(first.ID) })
	with := 1 + linked(peers)
	// Leaving the first out can gain only if that lets in two or more.
	if len(rest)-len(peers) < 2 {
		return with
	}
	return max(with, linked(rest))
}
