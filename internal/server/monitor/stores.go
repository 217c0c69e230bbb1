package monitor

import (
	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// WatchStore takes a store that has started.
func (m *Monitor) WatchStore(s *broker.Store) { m.store.Store(s) }

// store is what a store says of itself.
func (s scrape) store(store *broker.Store) {
	usage := store.Folder.Usage()
	s.space(&wire.BrokerStatus{
		DiskFree: usage.Free, DiskTotal: usage.Total, DiskRoom: usage.Room, DiskLow: usage.Low,
		StoredBytes: usage.Bundles, ScrubPasses: usage.ScrubPasses,
	})
}

// stores is what a voter says of its stores.
func (s scrape) stores(all []*wire.StoreCondition) {
	var listed, connected float64
	for _, c := range all {
		store := s.of("store", c.Address)
		isListed, isConnected := measure.Flag(c.State != wire.StoreCondition_UNLISTED), measure.Flag(c.State != wire.StoreCondition_UNREACHABLE)
		store.add("store_listed", isListed, "1 if the member lists the store.")
		store.add("store_connected", isConnected, "1 if the store is connected to this broker.")
		store.add("store_slow", measure.Flag(c.State == wire.StoreCondition_SLOW), "1 if streams are moved off the store because it is slow.")
		store.add("store_full", measure.Flag(c.State == wire.StoreCondition_FULL), "1 if the store refuses new payloads.")
		store.add("store_stored_bytes", float64(c.StoredBytes), "Bytes that payloads take at the store.")
		store.add("store_room_bytes", float64(c.DiskRoom), "Bytes that payloads can still take at the store.")
		listed, connected = listed+isListed, connected+isListed*isConnected
	}
	s.add("stores_listed", listed, "Stores that the member lists.")
	s.add("stores_connected", connected, "Those of them that are connected to this broker.")
}
