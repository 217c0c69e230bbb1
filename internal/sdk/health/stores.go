package health

import (
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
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
