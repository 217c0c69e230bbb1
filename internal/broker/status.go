package broker

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/release"
	"github.com/tallyway/tallylog/internal/relay"
)

// Status is the broker's own account of itself.
func (b *Broker) Status() *wire.BrokerStatus {
	height, term, leader, voting := b.order.Status()
	stores, unfiled := b.intake.Custody() // before the gaps, which take over from these
	usage, health := b.store.Usage(), b.order.Health()
	refill, scrub := b.repair.TimeLeft()
	status := &wire.BrokerStatus{
		Broker: uint32(b.cfg.Notary.Broker), State: wire.BrokerStatus_RECOVERING,
		Height: height, Term: term, Leader: uint32(leader),
		Executed: b.executed.Load(), ExecutedTime: b.executedTime.Load(), Checkpoint: b.store.Latest().Height,
		DiskFree: usage.Free, DiskTotal: usage.Total, DiskRoom: usage.Room, StoredBytes: usage.Bundles, DiskLow: usage.Low,
		MissingBlocks: usage.MissingBlocks + unfiled, Scrubbed: usage.Scrubbed, ScrubPasses: usage.ScrubPasses, Liars: b.evidence.Liars(),
		Clock: b.cfg.Loop.Wall().UnixNano(), CertificateExpires: b.cfg.Credential.Current().Peer.NotAfter,
		Version: release.Version(), NewestRules: b.newestRules(), Rules: uint32(b.cfg.Trust.Cluster().Rules()),
		Uptime: int64(b.cfg.Loop.Now().Sub(b.started)), AheadOfPeers: int64(b.order.ClockAhead()), Stores: stores,
		Lacking: b.repair.Lacking(), WholeIn: int64(refill), ScrubbedIn: int64(scrub), Unreached: b.stores.Unreached(),
	}
	status.RetentionPaused, status.AwaitsReopening = identity.RetentionPaused(b.cfg.Trust.Cluster()), identity.AwaitsReopening(b.cfg.Trust.Cluster())
	status.FormerCa = b.cfg.Credential.Current().Peer.Issuer != b.cfg.Trust.Cluster().Issuer(b.cfg.Notary.Member)
	if doubts := b.lastRecoveries(); status.Rules >= uint32(identity.FourthRules) && len(doubts.Listed()) < len(doubts) {
		status.Unlisted = doubts[0].GetTerm()
	}
	known := cmp.Or(health, &order.Health{})
	status.SyncTime, status.Links, status.Target = int64(known.SyncTime), known.Links, max(known.Target, height)
	status.MustRejoin, status.Marked = known.MustRejoin && !voting, b.store.Votes.MustRejoin()
	status.Sealed, status.Awaited, status.Era, status.StuckAt = known.Sealed, known.Awaited, known.Era, b.intake.StuckAt()
	if open := b.proposals.Load(); open != nil {
		status.Proposals = *open
	}
	if o := b.outlook.Load(); o != nil {
		status.DiskFullIn = int64(o.firstFullIn(usage, stores, b.cfg.Trust.Cluster().Config.GetSettings()))
		status.Archives, status.HeldSends = o.latest.Archives, o.latest.Held
		for _, g := range o.latest.Groups {
			if g.Holding {
				status.HeldBy = append(status.HeldBy, g.Name)
			}
			if g.Late > 0 && identity.OwnerOf(g.Name) == "" {
				status.Late = append(status.Late, &wire.LateGroup{Name: g.Name, Lanes: uint32(g.Late), Owned: uint32(g.Stuck)})
			}
		}
	}
	if status.Problem = b.unready(status, health, voting); status.Problem == "" {
		status.State = wire.BrokerStatus_VOTING
	}
	status.Problems = slices.Concat(wire.Problem_HUNG.Listed(b.disks.Hung()), wire.Problem_UNREADY.Listed(status.Problem), b.givenUp.problems(), b.outlook.Load().problems())
	return status
}

// newestRules returns the latest that the broker and all its connected stores have, since a vote would stop any that lacked them.
func (b *Broker) newestRules() uint32 {
	rules := uint32(b.cfg.Trust.NewestRules)
	stores, _ := b.intake.Custody()
	for _, store := range stores {
		rules = min(rules, cmp.Or(store.NewestRules, rules))
	}
	return rules
}

// unready says what keeps the broker from voting and serving, if anything does.
func (b *Broker) unready(status *wire.BrokerStatus, health *order.Health, voting bool) string {
	cluster := b.cfg.Trust.Cluster()
	switch {
	case b.resigned.Load():
		return "stopping"
	case voting && b.serving.Load():
		return ""
	case health == nil:
		return fmt.Sprintf("replaying its vote log, at height %d", status.Height)
	case !b.HearsQuorum():
		return fmt.Sprintf("waiting for peers: it hears %d, and needs %d", len(health.Links), cluster.Quorum()-1)
	case health.Sealed:
		return fmt.Sprintf("a recovery has ended its era, and it has yet to enter the next, at height %d", status.Height)
	case voting || status.Executed < status.Target:
		return fmt.Sprintf("catching up, at height %d of %d", status.Executed, status.Target)
	case b.serving.Load() && !cluster.Votes(b.cfg.Notary.Member):
		return "following, without a vote"
	case health.MustRejoin:
		return fmt.Sprintf("its disk is new or restored, so %d other brokers must order its return", cluster.Quorum())
	case health.Unenrolled != nil:
		return health.Unenrolled.String()
	}
	return "rejoining"
}

// Figures sums up replicated state as of the last second or so. It is nil just after a start.
// It leaves out other members' own groups, which must raise no alert here.
func (b *Broker) Figures() *state.Figures {
	o := b.outlook.Load()
	if o == nil {
		return nil
	}
	f, self := *o.latest, b.cfg.Trust.Cluster().Member(b.cfg.Notary.Member).GetName()
	f.Groups = slices.DeleteFunc(slices.Clone(f.Groups), func(g group.Figures) bool { return cmp.Or(identity.OwnerOf(g.Name), self) != self })
	return &f
}

// noteFigures brings the outlook up to date.
func (b *Broker) noteFigures(f *state.Figures, c *identity.Cluster) {
	now := backlog{chapters: b.store.Unextracted(), room: b.store.Bundles.Usage().Room, storeRoom: usageOf(b.stores.Conditions()).Room}
	b.outlook.Store(b.outlook.Load().with(f).retaining(identity.RetentionPaused(c), now))
}

// commits returns where the groups stood at the latest figures.
func (b *Broker) commits() []group.Commits {
	if o := b.outlook.Load(); o != nil {
		return o.latest.Commits
	}
	return nil
}

// Rejections counts the events that a group has rejected while this broker served.
func (b *Broker) Rejections(group string) uint64 {
	stored, _ := b.rejections.Load(group)
	count, _ := stored.(uint64)
	return count
}

// countRejections leaves out the blocks that a start replays, which would look like a burst.
func (b *Broker) countRejections(o *state.Outcome) {
	for _, r := range o.Records {
		if r.Kind == wire.GroupRecord_REJECTION && b.serving.Load() {
			count := b.Rejections(r.Group) + 1
			for _, more := range r.More {
				count += uint64(bits.OnesCount8(more))
			}
			b.rejections.Store(r.Group, count)
		}
	}
	if o.Checkpoint {
		for key := range b.rejections.Range {
			if name, _ := key.(string); o.Cluster.Group(name) == nil {
				b.rejections.Delete(key)
			}
		}
	}
}

// Relay returns the embedded relay.
func (b *Broker) Relay() *relay.Relay { return b.relay }

// Resign is for a broker that is about to stop. It gives up leading, now and whenever
// its turn comes again. It goes on voting and serving, but no longer says so.
func (b *Broker) Resign() {
	b.resigned.Store(true)
	b.order.Resign()
}

// HearsQuorum reports whether the broker and the peers that it hears are n-f.
func (b *Broker) HearsQuorum() bool {
	health := b.order.Health()
	return health != nil && len(health.Links)+1 >= b.cfg.Trust.Cluster().Quorum()
}

// Leads reports whether the broker takes itself for the leader.
func (b *Broker) Leads() bool {
	_, _, leader, voting := b.order.Status()
	return voting && leader == b.cfg.Notary.Broker
}
