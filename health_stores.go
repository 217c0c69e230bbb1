package tallylog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// StoreState is what a broker says of one of its stores.
type StoreState string

// Relays' streams move off a slow or full store, which still feeds consumers. An unlisted
// one is connected, and only answers its own member's reads.
const (
	StoreServing     StoreState = "serving"
	StoreSlow        StoreState = "slow"
	StoreFull        StoreState = "full"
	StoreUnlisted    StoreState = "unlisted"
	StoreUnreachable StoreState = "unreachable"
)

// StoreStatus is a broker's account of one of its stores.
type StoreStatus struct {
	Address string     `json:"address"`
	State   StoreState `json:"state"`
	// Problem is why it is unreachable, if that is known.
	Problem string `json:"problem,omitempty"`
	// These are as in BrokerStatus.
	Version   string `json:"version"`
	DiskFree  int64  `json:"disk_free_bytes"`
	DiskTotal int64  `json:"disk_total_bytes"`
	Stored    int64  `json:"stored_bytes"`
	DiskRoom  int64  `json:"disk_room_bytes"`
}

// Listed reports whether the member's list of stores has it.
func (s StoreStatus) Listed() bool { return s.State != StoreUnlisted }

func (s StoreStatus) inService() bool { return s.Listed() && s.State != StoreUnreachable }

// maxStoresShown is all that an honest broker can name: those that it lists, and those that it lets connect.
const maxStoresShown = 3 * identity.MaxStores

// newStoreStatuses takes a broker's word for its list, which may be newer than this client's.
func newStoreStatuses(listed []string, a *wire.BrokerStatus) []StoreStatus {
	stores := []StoreStatus{}
	if a.State == wire.BrokerStatus_UNREACHABLE {
		for _, address := range listed {
			stores = append(stores, StoreStatus{Address: address, State: StoreUnreachable, Problem: "its broker does not answer"})
		}
		return stores
	}
	for _, c := range a.Stores[:min(len(a.Stores), maxStoresShown)] {
		state := StoreUnreachable
		if name, known := wire.StoreCondition_State_name[int32(c.State)]; known {
			state = StoreState(strings.ToLower(name))
		}
		stores = append(stores, StoreStatus{
			Address: printable(c.Address), State: state, Problem: printable(c.Problem), Version: printable(c.Version),
			DiskFree: c.DiskFree, DiskTotal: c.DiskTotal, Stored: c.StoredBytes, DiskRoom: c.DiskRoom,
		})
	}
	return stores
}

// lostAllStores reports whether the broker lists stores and has none of them, so that it can only vote.
func (b BrokerStatus) lostAllStores() bool {
	return slices.ContainsFunc(b.Stores, StoreStatus.Listed) && !slices.ContainsFunc(b.Stores, StoreStatus.inService)
}

func (s *Status) warnOfStores(b *BrokerStatus) {
	for _, store := range b.Stores {
		switch {
		case store.State == StoreUnreachable && store.Problem != "":
			s.complain(ProblemStore, b.Member, "its store at %s is not connected: %s", store.Address, store.Problem)
		case store.State == StoreUnreachable:
			s.complain(ProblemStore, b.Member, "its store at %s is not connected: see that it runs and advertises that address", store.Address)
		case store.State == StoreSlow, store.State == StoreFull:
			s.complain(ProblemStore, b.Member, "its store at %s is %s", store.Address, store.State)
		}
	}
}

// SafeToStopStore is like SafeToStop, for one of a broker's stores. It also returns the faults
// that the cluster could then take. An unlisted store may stop once it is drained.
func (s Status) SafeToStopStore(broker int, address string, spare int) (left int, err error) {
	b := s.Brokers[broker]
	i := slices.IndexFunc(b.Stores, func(store StoreStatus) bool { return store.Address == address })
	switch {
	case i < 0:
		return s.Spare, fmt.Errorf("store %q of %s %w: it is neither listed nor connected", address, b.Member, ErrNotFound)
	case !b.Stores[i].Listed():
		return s.Spare, b.drained()
	case !slices.ContainsFunc(b.Stores, func(other StoreStatus) bool { return other.Address != address && other.takesEvents() }):
		return s.SpareWithout(broker), s.SafeToStop(broker, spare)
	case s.Spare < spare:
		return s.Spare, s.tooFewSound(len(s.sound()), "brokers", spare)
	}
	// The member stays sound, but every lane's history has holes until they are repaired.
	return s.Spare, s.readableWithout(broker)
}

func (s StoreStatus) takesEvents() bool { return s.inService() && s.State != StoreFull }

// drained says why the broker may still need its unlisted stores.
func (b BrokerStatus) drained() error {
	switch {
	case b.State != Voting:
		return fmt.Errorf("its broker is not ready: %s", b.Problem)
	case b.lostAllStores():
		return errors.New("none of the listed stores is connected to take its history")
	case b.MissingBlocks > 0:
		return fmt.Errorf("it is being drained, and %d blocks of history have yet to be copied", b.MissingBlocks)
	}
	return nil
}
