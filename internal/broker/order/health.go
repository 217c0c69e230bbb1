package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Health is what agreement knows of its disk and its peers. It is immutable.
type Health struct {
	// SyncTime is what a sync of the vote log typically takes.
	SyncTime time.Duration
	// Shortage is the time to leave between blocks for want of processors, or zero.
	Shortage time.Duration
	// Links has the peers that were heard from lately.
	Links []*wire.BrokerLink
	// Target is a height that an honest broker has decided, or 0 if none is known.
	Target uint64
	// MustRejoin says that it cannot vote until 2f+1 others order its return.
	MustRejoin bool
}

// Health is at most a beat old. It is nil until the vote log has been replayed.
func (o *Order) Health() *Health { return o.health.Load() }

// BlockGap is the time that the leader leaves between blocks.
func (o *Order) BlockGap() time.Duration { return minGap + o.Shortage() }

// Shortage is that of Health.
func (o *Order) Shortage() time.Duration {
	if h := o.Health(); h != nil {
		return h.Shortage
	}
	return 0
}

func (o *Order) publishHealth() {
	h := &Health{SyncTime: o.log.syncTime(), Shortage: o.conditions().shortage(), MustRejoin: o.rejoin.lost}
	for _, p := range o.peers {
		if p.id != o.self && o.isLive(p) {
			h.Links = append(h.Links, &wire.BrokerLink{Broker: uint32(p.id), Voting: p.voting, RoundTrip: int64(p.link.delays.roundTrip)})
		}
	}
	h.Target = max(o.peersHeight(), 1) - 1
	o.health.Store(h)
}
