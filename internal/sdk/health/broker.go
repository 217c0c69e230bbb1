package health

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Broker is one broker's answer, and what is made of it.
type Broker struct {
	// BrokerStatus has only known states, printable text and lists of bounded length.
	*wire.BrokerStatus
	ID, MemberID    int // ID is its seat
	Standing        string
	Member, Address string
	Lied, Sound     bool
	Behind          time.Duration
}

func newBroker(cluster *identity.Cluster, id int, a *wire.BrokerStatus, lied bool) Broker {
	runner := cluster.Roster().RunnerAt(wire.Seat(id))
	member := cluster.Member(runner)
	b := Broker{BrokerStatus: &wire.BrokerStatus{Problem: Printable(a.Problem)}, ID: id, Member: member.GetName(), Address: member.GetAddress(), Lied: lied}
	if member != nil {
		b.MemberID, b.Standing = int(runner), Standing(cluster.Roster(), runner, member)
	}
	if a.State != wire.BrokerStatus_VOTING && a.State != wire.BrokerStatus_RECOVERING {
		for _, address := range cluster.Stores(runner) {
			b.Stores = append(b.Stores, &wire.StoreCondition{Address: address, State: wire.StoreCondition_UNREACHABLE, Problem: "its broker does not answer"})
		}
		return b
	}
	b.BrokerStatus = proto.CloneOf(a)
	b.Problem, b.Version = Printable(a.Problem), Printable(a.Version)
	b.MustRejoin = a.MustRejoin && a.State == wire.BrokerStatus_RECOVERING
	b.Awaited = b.Awaited[:min(len(b.Awaited), int(cluster.Seats()))]
	b.Stores, b.Links = vetStores(b.Stores), nil
	for _, peer := range cluster.Roster().Held() {
		if i := slices.IndexFunc(a.Links, func(l *wire.BrokerLink) bool { return wire.Seat(l.Broker) == peer }); i >= 0 && int(peer) != id {
			b.Links = append(b.Links, a.Links[i])
		}
	}
	return b
}

func (b Broker) votes() bool { return b.State == wire.BrokerStatus_VOTING }

func (b Broker) down() bool { return b.State == wire.BrokerStatus_UNREACHABLE }

// hears reports whether the broker says that another's votes and reports come in time.
func (b Broker) hears(id int) bool {
	return slices.ContainsFunc(b.Links, func(l *wire.BrokerLink) bool { return int(l.Broker) == id && !l.Late })
}

// Printable makes a broker's words safe to show on one line of a terminal.
func Printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, fmt.Sprintf("%.300s", s))
}

// maxStoresShown is all that an honest broker can name: those that it lists, and those that it lets connect.
const maxStoresShown = 3 * identity.MaxStores

// vetStores takes a broker's word for its list, which may be newer than this client's.
func vetStores(stores []*wire.StoreCondition) []*wire.StoreCondition {
	stores = stores[:min(len(stores), maxStoresShown)]
	for _, s := range stores {
		if _, known := wire.StoreCondition_State_name[int32(s.State)]; !known {
			s.State = wire.StoreCondition_UNREACHABLE
		}
		s.Address, s.Problem, s.Version = Printable(s.Address), Printable(s.Problem), Printable(s.Version)
	}
	return stores
}

// StateOf words a store's state.
func StateOf(s *wire.StoreCondition) string { return strings.ToLower(s.State.String()) }

// Lists reports whether the broker says that its member lists a store.
func (b Broker) Lists(address string) bool {
	return slices.ContainsFunc(b.Stores, func(s *wire.StoreCondition) bool { return s.Address == address && listed(s) })
}

func listed(s *wire.StoreCondition) bool { return s.State != wire.StoreCondition_UNLISTED }

func inService(s *wire.StoreCondition) bool {
	return listed(s) && s.State != wire.StoreCondition_UNREACHABLE
}

func takesEvents(s *wire.StoreCondition) bool {
	return inService(s) && s.State != wire.StoreCondition_FULL && !s.Stalled
}

func (b Broker) storesTakeNothing() bool {
	return slices.ContainsFunc(b.Stores, listed) && !slices.ContainsFunc(b.Stores, takesEvents)
}

// lostAllStores reports whether the broker lists stores and has none of them, so that it can only vote.
func (b Broker) lostAllStores() bool {
	return slices.ContainsFunc(b.Stores, listed) && !slices.ContainsFunc(b.Stores, inService)
}

func (s *Report) warnOfStores(b *Broker) {
	for _, store := range b.Stores {
		switch {
		case store.State == wire.StoreCondition_UNREACHABLE && store.Problem != "":
			s.complain(ProblemStore, b.Member, "its store at %s is not connected: %s", store.Address, store.Problem)
		case store.State == wire.StoreCondition_UNREACHABLE:
			s.complain(ProblemStore, b.Member, "its store at %s is not connected: see that it runs and advertises that address", store.Address)
		case store.State == wire.StoreCondition_SLOW, store.State == wire.StoreCondition_FULL:
			s.complain(ProblemStore, b.Member, "its store at %s is %s", store.Address, StateOf(store))
		}
	}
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
