package health

import (
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// hears reports whether the broker says that another's votes and reports come in time.
func (b Broker) hears(id int) bool {
	return slices.ContainsFunc(b.Links, func(l *wire.BrokerLink) bool { return int(l.Broker) == id && !l.Late })
}

// end is a server that takes a member's events: one of its stores, or else its broker.
type end struct {
	seat, place int // place is that among its member's stores
	unreached   []uint32
}

func (e end) reaches(other end) bool {
	return other.seat >= len(e.unreached) || e.unreached[other.seat]>>other.place&1 == 0
}

func (b Broker) ends() (all []end) {
	if !b.listsStores() {
		return []end{{b.ID, 0, b.Unreached}}
	}
	for place, store := range b.Stores {
		if takesEvents(store) {
			all = append(all, end{b.ID, place, store.Unreached})
		}
	}
	return all
}

// exchanges reports whether events can pass both ways between two members. They take other connections than votes, and
// execution does not show a cut in those: a broker that gets no events keeps up while none are sent, and after each checkpoint.
func (b Broker) exchanges(other *Broker) bool {
	return b.anyEnds(other, func(own, theirs end) bool { return own.reaches(theirs) && theirs.reaches(own) })
}

// misses reports whether, by its own word, one of a member's ends does not reach one of another's.
func (b Broker) misses(other *Broker) bool {
	return b.anyEnds(other, func(own, theirs end) bool { return !own.reaches(theirs) })
}

func (b Broker) anyEnds(other *Broker, are func(own, theirs end) bool) bool {
	theirs := other.ends()
	return slices.ContainsFunc(b.ends(), func(own end) bool {
		return slices.ContainsFunc(theirs, func(e end) bool { return are(own, e) })
	})
}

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
		var unheard, cut []string
		for _, other := range sound {
			if other.ID != b.ID && !b.hears(other.ID) {
				unheard = append(unheard, other.Member)
			} else if other.ID != b.ID && b.misses(other) {
				cut = append(cut, other.Member)
			}
		}
		if unheard != nil {
			s.complain(ProblemLink, b.Member, "it does not hear %s in time: try tallylog doctor", strings.Join(unheard, ", "))
		}
		if cut != nil {
			s.complain(ProblemLink, b.Member, "a link for events to %s is down: see that all their stores, or else their brokers, can dial each other", strings.Join(cut, ", "))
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
	peers := slices.DeleteFunc(slices.Clone(rest), func(b *Broker) bool { return !first.hears(b.ID) || !b.hears(first.ID) || !first.exchanges(b) })
	with := 1 + linked(peers)
	// Leaving the first out can gain only if that lets in two or more.
	if len(rest)-len(peers) < 2 {
		return with
	}
	return max(with, linked(rest))
}
