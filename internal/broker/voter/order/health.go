package order

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/pace"
	"github.com/tallyway/tallylog/internal/broker/voter/order/timing"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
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
	// Distance is the round trip to the nearest quorum that answers, with no queue in it.
	Distance time.Duration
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

// LeastDelay is about what ordering a bundle takes for distance alone. It is capped, since liars
// are in every quorum while an honest broker is silent, and could open the window as wide as they liked.
func (o *Order) LeastDelay() time.Duration {
	if h := o.Health(); h != nil {
		return min(2*h.Distance, time.Second)
	}
	return 0
}

// milestones are the heights that were being decided at the end of the last two spans of timing.MaxDelay.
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
	if m, now := o.milestones, o.clock.now(); now-m.at >= timing.MaxDelay {
		o.milestones = milestones{m.newer, o.height(), now}
	}
	h := &Health{SyncTime: o.log.syncTime(), Distance: o.liveDistance(), Shortage: o.conditions().Shortage(), MustRejoin: o.rejoin.lost, Unenrolled: o.unenrolled()}
	h.Sealed, h.Awaited, h.Era = o.sealed(), o.awaited(), o.era().Serial
	for _, p := range o.voters {
		if p.id != o.self && o.isLive(p) {
			h.Links = append(h.Links, &wire.BrokerLink{
				Broker: uint32(p.id), Voting: p.voting, RoundTrip: int64(p.link.delays.RoundTrip()), Late: p.voting && o.isLate(p),
			})
		}
	}
	h.Target = max(o.peersHeight(), 1) - 1
	o.health.Store(h)
}

// HoleAt is the height of the newest chapter in which a peer says that it lacks anything, or 0.
func (o *Order) HoleAt(peer wire.Seat) uint64 { return o.holes[peer].Load() }

// Away reports whether a member has a broker that this one has not heard lately. It is safe from any goroutine.
func (o *Order) Away(member wire.MemberID) bool {
	h := o.Health()
	seat, seated := o.cfg.Trust.Cluster().SeatOf(member)
	return h != nil && seated && member != o.cfg.Notary.Member && !slices.ContainsFunc(h.Links, func(l *wire.BrokerLink) bool { return l.Broker == uint32(seat) })
}

var (
	blockPaceGauge = &measure.Gauge{Name: "order_block_pace_seconds", Help: "The least time that a leader leaves between blocks."}
	latenessGauge  = &measure.Gauge{Name: "order_timer_lateness_seconds", Help: "How late this broker's timers are, which lengthens that time. It leaves out what a crowded host causes while processors are idle."}
	reportsGauge   = &measure.Gauge{Name: "order_needs_reports", Help: "1 if the member's bundles have been too late or too many to be proposed as they arrive."}
	tripGauge      = &measure.Gauge{Name: "order_round_trip_seconds", Help: "The usual round trip to a quorum, with its queues."}
	syncGauge      = &measure.Gauge{Name: "order_sync_seconds", Help: "What a sync of the vote log takes."}
	timeoutGauge   = &measure.Gauge{Name: "order_timeout_seconds", Help: "How long this broker now waits for the leader."}
)

// showControls publishes what agreement's controllers ask for.
func (o *Order) showControls(timeout time.Duration) {
	m := o.cfg.Loop.Measures()
	m.Show(blockPaceGauge, max(o.pace.Propose, o.rhythm.beating(o.cfg.Loop.Now())).Seconds())
	m.Show(latenessGauge, o.lateness.Mean().Seconds())
	m.Show(tripGauge, o.conditions().Lead.Seconds())
	m.Show(syncGauge, o.log.syncTime().Seconds())
	m.Show(timeoutGauge, timeout.Seconds())
	for _, p := range o.voters {
		m.ShowFor(reportsGauge, p.member, measure.Flag(o.needsReports(p.member)))
	}
}

// ProposedAt returns when a block was first proposed at the height just decided, or zero
// if this broker did not see that. Call it only from the callback Decided.
func (o *Order) ProposedAt() time.Time {
	if !o.sawProposal(o.state.Height()) {
		return time.Time{}
	}
	return o.proposalAt(o.state.Height()).at
}

// medianLateness is moved neither by liars nor by a few starved machines.
func (o *Order) medianLateness() time.Duration {
	all := make([]time.Duration, len(o.peers))
	for i, p := range o.peers {
		all[i] = o.latenessOf(p)
	}
	return quorum.Median(identity.Counted(o.seating, all))
}

func (o *Order) latenessOf(p *peer) time.Duration {
	if p.id == o.self {
		return o.lateness.Mean()
	} else if p.link == nil {
		return 0
	}
	return pace.Claimed(p.link.lateness)
}
