package health

import (
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// deafTo counts the voting brokers that do not hear one. It takes n-f to fault
// that one: with f+1, the liars and one broker that is itself cut off could fault all.
func (s *Report) deafTo(id int) int {
	return quorum.Count(s.Brokers, func(other Broker) bool { return other.ID != id && other.votes() && !other.hears(id) })
}

// judgeLinks counts the spare faults. Nobody can tell which end of a bad link is to blame, so both
// stay sound, but only one of them is counted on.
func (s *Report) judgeLinks() {
	sound := s.sound()
	s.Spare = linked(sound) - s.Quorum
	for _, b := range sound {
		var unheard []string
		for _, other := range sound {
			if other.ID != b.ID && !b.hears(other.ID) {
				unheard = append(unheard, other.Member)
			}
		}
		if unheard != nil {
			s.complain(ProblemLink, b.Member, "it does not hear %s in time: try tallylog doctor", strings.Join(unheard, ", "))
		}
	}
}

func (s *Report) sound() (brokers []*Broker) {
	for i := range s.Brokers {
		if s.Brokers[i].Sound {
			brokers = append(brokers, &s.Brokers[i])
		}
	}
	return brokers
}

// linked returns the size of the largest clique: the most brokers that all hear each other, as those
// of a bare quorum must. A liar's word can keep only the liar out of the honest brokers' clique.
func linked(brokers []*Broker) int {
	if len(brokers) == 0 {
		return 0
	}
	first, rest := brokers[0], brokers[1:]
	peers := slices.DeleteFunc(slices.Clone(rest), func(b *Broker) bool { return !first.hears(b.ID) || !b.hears(first.ID) })
	with := 1 + linked(peers)
	// Leaving the first out can gain only if that lets in two or more.
	if len(rest)-len(peers) < 2 {
		return with
	}
	return max(with, linked(rest))
}
