package health

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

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
		s.Problems = VetProblems(s.Problems)
	}
	return stores
}

// StateOf words a store's state.
func StateOf(s *wire.StoreCondition) string {
	if s.State == wire.StoreCondition_SERVING && s.Linking {
		return "linking"
	}
	return strings.ToLower(s.State.String())
}

// Lists reports whether the broker says that its member lists a store.
func (b Broker) Lists(address string) bool {
	return slices.ContainsFunc(b.Stores, func(s *wire.StoreCondition) bool { return s.Address == address && listed(s) })
}

func listed(s *wire.StoreCondition) bool { return s.State != wire.StoreCondition_UNLISTED }

func (b Broker) listsStores() bool { return slices.ContainsFunc(b.Stores, listed) }

func inService(s *wire.StoreCondition) bool {
	return listed(s) && s.State != wire.StoreCondition_UNREACHABLE
}

func takesEvents(s *wire.StoreCondition) bool {
	return inService(s) && s.State != wire.StoreCondition_FULL && !s.Stalled && hung(s.Problems) == nil
}

func (b Broker) storesTakeNothing() bool {
	return b.listsStores() && !slices.ContainsFunc(b.Stores, takesEvents)
}

// lostAllStores reports whether the broker lists stores and has none of them, so that it can only vote.
func (b Broker) lostAllStores() bool {
	return b.listsStores() && !slices.ContainsFunc(b.Stores, inService)
}

func (s *Report) warnOfStores(b *Broker, now time.Time) {
	for _, store := range b.Stores {
		if when := Expiring(time.Unix(0, store.CertificateExpires), now); when != "" && store.CertificateExpires != 0 {
			s.complain(ProblemCertificate, b.Member, "the certificate of its store at %s %s: give the store its broker's renewed one", store.Address, when)
		}
		switch {
		case store.State == wire.StoreCondition_UNREACHABLE && store.Problem != "":
			s.complain(ProblemStore, b.Member, "its store at %s is not connected: %s", store.Address, store.Problem)
		case store.State == wire.StoreCondition_UNREACHABLE:
			s.complain(ProblemStore, b.Member, "its store at %s is not connected: see that it runs and advertises that address", store.Address)
		case store.State == wire.StoreCondition_SLOW, store.State == wire.StoreCondition_FULL:
			s.complain(ProblemStore, b.Member, "its store at %s is %s", store.Address, StateOf(store))
		}
		for _, p := range store.Problems {
			if inService(store) { // or else its broker has given the cause
				s.complain(ProblemStore, b.Member, "its store at %s says: %s", store.Address, p.Text)
			}
		}
	}
}

// findCutOffStores overrules a broker that has a store in service which n-f others cannot reach.
func (s *Report) findCutOffStores(b *Broker) {
	for _, e := range b.ends() {
		misses := func(other Broker) bool {
			theirs := other.ends()
			return other.ID != b.ID && other.votes() && len(theirs) > 0 && !slices.ContainsFunc(theirs, func(from end) bool { return from.reaches(e) })
		}
		if b.listsStores() && quorum.Count(s.Brokers, misses) >= s.Quorum {
			b.Stores[e.place].State, b.Stores[e.place].Problem = wire.StoreCondition_UNREACHABLE, "it reaches its broker, but the other members cannot reach it"
		}
	}
}

// findLinkedStores lets a new store count as serving once all its links to voting members are up. A liar can delay that
// only for the few seconds in which the store's own broker calls it new.
func (s *Report) findLinkedStores(b *Broker) {
	for _, e := range b.ends() {
		unlinked := func(other Broker) bool {
			return other.ID != b.ID && other.votes() && slices.ContainsFunc(other.ends(), func(theirs end) bool { return !e.reaches(theirs) || !theirs.reaches(e) })
		}
		if b.listsStores() && !slices.ContainsFunc(s.Brokers, unlinked) {
			b.Stores[e.place].Linking = false
		}
	}
}
