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
	// MustRejoin says that it cannot vote until n-f others order its return.
	MustRejoin bool
	// Sealed says that it will never vote in its era again, and Awaited which brokers hold up the next.
	Sealed  bool
	Awaited []uint32
	// Era is the serial of its own.
	Era uint64
	// Unenrolled is set while it waits for peers to enrol its new log.
	Unenrolled *Unenrolled
}

// Health is at most a beat old. It is nil until the vote log has been replayed.
func (o *Order) Health() *Health { return o.health.Load() }

// BlockGap is the time that the leader leaves between blocks.
func (o *Order) BlockGap() time.Duration {
	return max(o.leastGap(), o.Shortage())
}

// Shortage is that of Health.
func (o *Order) Shortage() time.Duration {
	if h := o.Health(); h != nil {
		return h.Shortage
	}
	return 0
}

// milestones are the heights that were being decided at the end of the last two spans of maxDelay.
type milestones struct {
	older, newer uint64
	at           time.Duration // when the newer was taken
}

// isLate reports whether a peer has sent no vote, or no report, of any block that was decided lately.
// Pings do not show that: they pass a disk that hangs, a signer that fails and a broker in another term.
func (o *Order) isLate(p *peer) bool {
	return max(min(p.voted, p.reported), p.excused)+1 < o.milestones.older
}

func (o *Order) publishHealth() {
	if m, now := o.milestones, o.clock.now(); now-m.at >= maxDelay {
		o.milestones = milestones{m.newer, o.height(), now}
	}
	h := &Health{SyncTime: o.log.syncTime(), Shortage: o.conditions().shortage(), MustRejoin: o.rejoin.lost, Unenrolled: o.unenrolled()}
	h.Sealed, h.Awaited, h.Era = o.sealed(), o.awaited(), o.era().Serial
	for _, p := range o.voters {
		if p.id != o.self && o.isLive(p) {
			h.Links = append(h.Links, &wire.BrokerLink{
				Broker: uint32(p.id), Voting: p.voting, RoundTrip: int64(p.link.delays.roundTrip), Late: p.voting && o.isLate(p), Full: p.full,
			})
		}
	}
	h.Target = max(o.peersHeight(), 1) - 1
	o.health.Store(h)
}
