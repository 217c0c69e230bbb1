package health

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// SafeToStop returns nil if the cluster can do without one broker and then still take
// spare more faults, and otherwise says why not.
func (s *Report) SafeToStop(broker, spare int) error {
	if spare = max(spare, 0); s.SpareWithout(broker) < spare {
		return s.tooFewSound(quorum.Count(s.Brokers, func(b Broker) bool { return b.Sound && b.ID != broker }), "other brokers", spare)
	}
	return cmp.Or(s.doubt, s.readableWithout(broker, spare))
}

// SpareWithout is what Spare would be if one broker stopped.
func (s *Report) SpareWithout(broker int) int {
	return linked(slices.DeleteFunc(s.sound(), func(b *Broker) bool { return b.ID == broker })) - s.Quorum
}

// SafeToStopStore is like SafeToStop, for one of a broker's stores. It also returns the faults
// that the cluster could then take. An unlisted store may stop once it is drained.
func (s *Report) SafeToStopStore(broker int, address string, spare int) (left int, err error) {
	b := s.Brokers[broker]
	i := slices.IndexFunc(b.Stores, func(store *wire.StoreCondition) bool { return store.Address == address })
	switch {
	case i < 0 && !b.votes(): // only it knows of unlisted stores, and its list may be one that it is replaying
		return s.Spare, errors.New("its broker is not ready, and does not know of it yet")
	case i < 0:
		return s.Spare, fmt.Errorf("store %q of %s %w: it is neither listed nor connected", address, b.Member, client.ErrNotFound)
	case !listed(b.Stores[i]):
		return s.Spare, cmp.Or(s.doubt, b.drained(b.Stores[i]))
	case !slices.ContainsFunc(b.Stores, func(other *wire.StoreCondition) bool { return other.Address != address && takesEvents(other) }):
		return s.SpareWithout(broker), s.SafeToStop(broker, spare)
	}
	// Its siblings may be cut off from members that it reaches.
	sound := s.sound()
	if own := slices.Index(sound, &s.Brokers[broker]); own >= 0 {
		b.BrokerStatus = proto.CloneOf(b.BrokerStatus)
		b.Stores[i].State, sound[own] = wire.StoreCondition_UNREACHABLE, &b
	}
	if left = linked(sound) - s.Quorum; left < spare {
		return left, s.tooFewSound(len(sound), "brokers", spare)
	}
	// The member stays sound, but every lane's history has holes until they are repaired.
	return left, cmp.Or(s.doubt, s.readableWithout(broker, spare))
}

func (s *Report) tooFewSound(sound int, of string, spare int) error {
	return fmt.Errorf("%d %s are sound, and it takes %d that all hear each other", sound, of, s.Quorum+spare)
}

// readableWithout says if old events could not be read without one broker's copy and spare more.
func (s *Report) readableWithout(broker, spare int) error {
	whole := quorum.Count(s.Brokers, func(b Broker) bool { return b.Sound && b.ID != broker && b.MissingBlocks == 0 })
	if whole < s.witnesses+spare {
		return fmt.Errorf("%d other brokers hold all kept history, and reading it takes %d", whole, s.witnesses+spare)
	}
	return nil
}

// drained says why the broker may still need an unlisted store.
func (b Broker) drained(store *wire.StoreCondition) error {
	switch {
	case !b.votes():
		return fmt.Errorf("its broker is not ready: %s", b.Problem)
	case b.lostAllStores():
		return errors.New("none of the listed stores is connected to take its history")
	case b.MissingBlocks > 0:
		return fmt.Errorf("it is being drained, and %d blocks of history have yet to be copied", b.MissingBlocks)
	case store.HasGivenUp:
		return errors.New("it may have the only copy of events that a recovery gave up: its broker copies them within minutes, if that has room and the store runs this release")
	}
	return nil
}
