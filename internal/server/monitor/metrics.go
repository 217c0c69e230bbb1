package monitor

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/release"
	"github.com/tallyway/tallylog/internal/relay"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// collector describes nothing ahead, since its metrics come as the server starts.
type collector func(scrape)

func (collector) Describe(chan<- *prometheus.Desc)      {}
func (c collector) Collect(to chan<- prometheus.Metric) { c(scrape{to: to}) }

// scrape takes the metrics of one request, all with the same labels.
type scrape struct {
	to     chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s scrape) of(label, value string) scrape {
	labels := prometheus.Labels{label: value}
	maps.Copy(labels, s.labels)
	return scrape{s.to, labels}
}

// add makes a counter of a name that ends in _total, and a gauge of any other.
func (s scrape) add(name string, value float64, help string) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	s.to <- prometheus.MustNewConstMetric(s.describe(name, help), kind, value)
}

func (s scrape) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("tallylog_"+name, help, nil, s.labels)
}

func seconds(nanoseconds int64) float64 { return time.Duration(nanoseconds).Seconds() }

func (s scrape) process(c condition) {
	s.add("ready", measure.Flag(c.readiness().Ready), "1 if /ready succeeds.")
	for number := range wire.Problem_Kind_name {
		kind := wire.Problem_Kind(number)
		count := quorum.Count(c.problems, func(p *wire.Problem) bool { return p.Kind == kind })
		s.of("kind", health.KindOf(kind)).add("own_problems", float64(count), "Problems that this server finds in itself.")
	}
	s.of("version", release.Version()).add("build_info", 1, "Always 1. Its label is the version of this server's build.")
	s.add("newest_rules", float64(identity.NewestRules), "The latest version of the rules that this build has.")
}

func (m *Monitor) collect(s scrape) {
	s.add("certificate_expiry_timestamp_seconds", float64(m.id.Expires().Unix()), "When this server's certificate expires.")
	s.add("quorum", float64(m.cluster().Quorum()), "Brokers that must vote for anything to be written.")
	if set := m.measures.Load(); set != nil {
		s.measures(set.Snapshot(), m.cluster().Config.GetMembers())
	}
	if r := m.relay.Load(); r != nil {
		s.relay(r.Figures())
	}
	if a := m.archive.Load(); a != nil {
		s.add("archive_read_failures_total", float64(a.Failures()), "Reads of this server's archive that have failed.")
	}
	if store := m.store.Load(); store != nil {
		s.store(store)
	}
	if b := m.broker.Load(); b != nil {
		status := b.Status()
		s.agreement(status)
		s.disk(status)
		s.stores(status.Stores)
		s.peers(status, m.cluster())
		s.proposals(status.Proposals, m.cluster(), m.id.Credential.Member)
		s.judgement(m.judge(status))
		if figures := b.Figures(); figures != nil {
			s.state(figures, m.cluster())
			for _, g := range figures.Groups {
				s.of("group", g.Name).group(g, b.Rejections(g.Name), m.cluster(), m.id.Credential.Member)
			}
		}
	}
}

func (s scrape) relay(f relay.Figures) {
	s.add("relay_bundles_total", float64(f.Bundles), "Bundles sent.")
	s.add("relay_batches_total", float64(f.Batches), "Producers' batches sent.")
	s.add("relay_bytes_total", float64(f.Bytes), "Bytes of producers' batches sent.")
	s.add("relay_producers", float64(f.Producers), "Producers connected.")
	s.add("relay_brokers", float64(f.Brokers), "Brokers connected.")
	s.add("relay_outstanding_bytes", float64(f.Outstanding), "Bytes sent and not yet executed.")
	s.add("relay_trip_seconds", f.Trip.Seconds(), "Typical time from sending a bundle to its result, or the wait of the oldest if that is longer.")
}

func (s scrape) agreement(b *wire.BrokerStatus) {
	s.add("decided_height", float64(b.Height), "The last block decided here.")
	s.add("executed_height", float64(b.Executed), "The last block executed here.")
	s.add("target_height", float64(b.Target), "A height that an honest broker has decided.")
	s.add("checkpoint_height", float64(b.Checkpoint), "The latest checkpoint written here.")
	s.add("executed_timestamp_seconds", seconds(b.ExecutedTime), "Block time of the last block executed here.")
	s.add("rules", float64(b.Rules), "The version of the rules in force.")
	s.add("clock_ahead_seconds", seconds(b.AheadOfPeers), "How far this machine's clock is ahead of the brokers' middle clock.")
	if b.State == wire.BrokerStatus_VOTING { // or catching up would pass for changes of leader
		s.add("term", float64(b.Term), "Rises with each change of leader. It is left out until the broker votes.")
	}
	s.add("leader", measure.Flag(b.Leader == b.Broker && b.State == wire.BrokerStatus_VOTING), "1 if this broker leads.")
	s.add("sync_seconds", seconds(b.SyncTime), "Typical time to sync the vote log.")
}

func (s scrape) disk(b *wire.BrokerStatus) {
	fullIn := math.Inf(1)
	if b.DiskFullIn > 0 {
		fullIn = seconds(b.DiskFullIn)
	}
	s.space(b)
	s.add("disk_full_in_seconds", fullIn, "When the room will be gone at the recent rate, or +Inf.")
	s.add("missing_blocks", float64(b.MissingBlocks), "Blocks of kept history still to be fetched from peers.")
}

// space is the part of disk that a store has too.
func (s scrape) space(b *wire.BrokerStatus) {
	s.add("disk_free_bytes", float64(b.DiskFree), "Free space on the data folder's disk.")
	s.add("disk_size_bytes", float64(b.DiskTotal), "Size of that disk.")
	s.add("disk_room_bytes", float64(b.DiskRoom), "Bytes that payloads can still take.")
	s.add("disk_low", measure.Flag(b.DiskLow), "1 if new payloads are refused.")
	s.add("stored_bytes", float64(b.StoredBytes), "Bytes that payloads take.")
	s.add("scrub_passes_total", float64(b.ScrubPasses), "Checks of the whole disk that have finished.")
}

func (s scrape) peers(b *wire.BrokerStatus, cluster *identity.Cluster) {
	votes := b.State == wire.BrokerStatus_VOTING && cluster.Broker(wire.Seat(b.Broker)) != nil
	voters := measure.Flag(votes)
	for _, seat := range cluster.Roster().Held() {
		id, member := int(seat), cluster.Broker(seat)
		if id == int(b.Broker) {
			continue
		}
		peer := s.of("peer", member.GetName())
		i := slices.IndexFunc(b.Links, func(l *wire.BrokerLink) bool { return int(l.Broker) == id })
		voting, lied := i >= 0 && b.Links[i].Voting, slices.Contains(b.Liars, uint32(id))
		peer.add("peer_voting", measure.Flag(voting), "1 if the peer was heard in the last second, and says that it votes.")
		peer.add("peer_lied", measure.Flag(lied), "1 if this broker holds signed evidence against the peer.")
		if i >= 0 {
			peer.add("peer_round_trip_seconds", seconds(b.Links[i].RoundTrip), "The latest round trip to the peer.")
		}
		voters += measure.Flag(voting)
	}
	s.add("voters", voters, "Brokers that vote, as far as this one hears.")
}

func (s scrape) proposals(open []*wire.ProposalInfo, cluster *identity.Cluster, self wire.MemberID) {
	awaiting := quorum.Count(open, func(p *wire.ProposalInfo) bool { return cluster.Awaits(p, self) })
	s.add("proposals_awaiting", float64(awaiting), "Open proposals that lack approvals, this member's among them.")
}

func (s scrape) state(f *state.Figures, cluster *identity.Cluster) {
	s.add("ordered_bytes_total", float64(f.Bytes), "Bytes of bundles and requests that the cluster has ever ordered.")
	for topic, events := range f.Events {
		s.of("topic", topic).add("topic_events_total", float64(events), "Events ever appended.")
	}
	var behind float64
	for _, a := range f.Archives {
		behind += measure.Flag(a.Holds || a.Behind > int64(state.MaxArchiveLag))
		s.of("topic", cluster.Topic(wire.TopicID(a.Topic)).GetName()).of("member", cluster.Member(wire.MemberID(a.Member)).GetName()).
			add("archive_behind_seconds", seconds(a.Behind), "The age of the oldest step that the member has not claimed.")
	}
	s.add("archives_behind", behind, "Listed archives that hold retention, or are over five minutes behind.")
}

func (s scrape) group(g group.Figures, rejections uint64, cluster *identity.Cluster, self wire.MemberID) {
	s.add("group_lag_events", float64(g.Lag), "Events not yet committed.")
	s.add("group_lag_seconds", g.Oldest.Seconds(), "How long the oldest of them has waited.")
	s.add("group_workers", float64(g.Workers), "Workers in the group.")
	s.add("group_unowned_lanes", float64(g.Unowned), "Lanes with no owner.")
	s.add("group_troubled_lanes", float64(g.Troubled), "Lanes whose handler keeps failing.")
	s.add("group_holds_retention", measure.Flag(g.Holding), "1 if its uncommitted events keep old history on the disks.")
	s.add("group_rejected_events_total", float64(rejections), "Events that handlers or votes have rejected.")
	for id := range cluster.Members() {
		// An autoscaler needs its own member's zeros too.
		if f, works := g.Members[id]; works || id == self {
			member := s.of("member", cluster.Member(id).GetName())
			member.add("group_member_workers", float64(f.Workers), "The member's workers in the group.")
			member.add("group_member_lanes", float64(f.Lanes), "Lanes that they own.")
			member.add("group_member_lag_events", float64(f.Lag), "Events not yet committed in those lanes.")
			member.add("group_member_lag_seconds", f.Oldest.Seconds(), "How long the oldest of them has waited.")
		}
	}
}

// WatchMeasures takes the measures of the server's loops.
func (m *Monitor) WatchMeasures(set *measure.Set) { m.measures.Store(set) }

func (s scrape) measures(snapshot measure.Snapshot, members []*wire.Member) {
	for stage, h := range snapshot.Stages {
		s.of("stage", stage.String()).histogram("stage_seconds", h, "The time that events spent in one stage of their way.")
	}
	for _, r := range snapshot.Gauges {
		if r.Member == measure.Whole {
			s.add(r.Name, r.Value, r.Help)
		} else {
			s.of("member", members[r.Member].GetName()).add(r.Name, r.Value, r.Help)
		}
	}
	for r, busy := range snapshot.Busy {
		resource := scrape{s.to, prometheus.Labels{"kind": string(r.Kind), "name": r.Name}}
		resource.add("busy_seconds_total", busy.Seconds(), "Time for which a loop or disk was working, a link had a backlog, or a window was used up.")
	}
}

func (s scrape) histogram(name string, h measure.Histogram, help string) {
	upTo, total := map[float64]uint64{}, uint64(0)
	for bucket, n := range h.Counts[:measure.Buckets-1] {
		total += n
		upTo[measure.Bound(bucket).Seconds()] = total
	}
	s.to <- prometheus.MustNewConstHistogram(s.describe(name, help), h.Events(), h.Seconds, upTo)
}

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
