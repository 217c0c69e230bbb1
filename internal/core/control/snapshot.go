package control

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Snapshot returns the state as a message that later blocks do not change.
func (s *State) Snapshot() *wire.ControlSnapshot {
	return snapshotWith(s, withoutRepeatedKeys(s.history))
}

func snapshotWith(s *State, history []*wire.AppliedChange) *wire.ControlSnapshot {
	snapshot := &wire.ControlSnapshot{
		Height: s.height, Term: s.term, Time: s.time, Elapsed: s.elapsed, Cluster: s.cluster.Config,
		LastStream: uint64(s.streams.last), Used: s.used.snapshot(), Recoveries: s.recoveries, Beacon: s.beacon,
		MembersChanges: s.MembersChanges(), ChangesPaidAt: make([]int64, s.cluster.Members()), History: history,
		RevocationRooms: s.rooms, Disks: s.disks.snapshot(), LastBlocks: s.lastBlocks, Parent: s.Instance().Parent.OrNil(),
		Opening: s.cluster.Era().Opening, IdFloor: s.idFloor, ReadyUntil: slices.Clone(s.ready), Dictionaries: s.dictionaries, Proven: s.proven,
		SilentRelays: s.silent,
	}
	for member, paidAt := range s.paidAt.All() {
		snapshot.ChangesPaidAt[member] = *paidAt
	}
	for l, at := range s.turns {
		snapshot.RequestsPaidAt = append(snapshot.RequestsPaidAt, make([]int64, max(l.index()+1-len(snapshot.RequestsPaidAt), 0))...)
		snapshot.RequestsPaidAt[l.index()] = at
	}
	if !s.firstRules() {
		snapshot.ReportsFrom, snapshot.Awaited = slices.Clone(s.reportsFrom), slices.Clone(s.awaited)
		snapshot.Clock = s.clockSnapshot()
	}
	if s.locked != nil {
		snapshot.Locked = s.locked.signed()
	}
	for _, p := range s.proposals {
		snapshot.Proposals = append(snapshot.Proposals, p.signed())
	}
	for stream := range s.streams.All() {
		snapshot.Streams = append(snapshot.Streams, &wire.StreamSnapshot{
			Id: uint64(stream.ID), Holder: stream.holder.Wire(), Key: stream.Key[:], Address: stream.Address,
			Embedded: stream.Embedded, Next: stream.Next, Active: stream.active,
		})
	}
	return snapshot
}

// Restore undoes Snapshot. The caller has made sure that the snapshot is the cluster's own.
func Restore(genesis *identity.Cluster, snapshot *wire.ControlSnapshot) (*State, error) {
	if snapshot.GetCluster() == nil {
		return nil, errors.New("snapshot has no configuration")
	}
	cluster, err := genesis.Opened(snapshot.GetOpening())
	if err == nil {
		cluster, err = cluster.Next(snapshot.GetCluster())
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot's configuration: %w", err)
	}
	s := New(cluster)
	s.height, s.term, s.recoveries = snapshot.GetHeight(), snapshot.GetTerm(), snapshot.GetRecoveries()
	s.idFloor, s.ready, s.proven = snapshot.GetIdFloor(), slices.Clone(snapshot.GetReadyUntil()), snapshot.GetProven()
	s.last, _ = proof.ToHash(snapshot.GetParent())
	s.restoreClock(snapshot)
	copy(s.reportsFrom, snapshot.GetReportsFrom())
	for _, disk := range snapshot.GetDisks() {
		if cluster.Broker(wire.Seat(disk.GetBroker())) == nil {
			return nil, errors.New("snapshot has the disk of an unknown broker")
		}
		s.disks[disk.GetBroker()] = disk
	}
	s.streams.last, s.silent = wire.StreamID(snapshot.GetLastStream()), snapshot.GetSilentRelays()
	for _, stream := range snapshot.GetStreams() {
		holder := identity.PeerFromWire(stream.GetHolder())
		key, ok := identity.ToPublicKey(stream.GetKey())
		if !ok || cluster.Member(holder.Member) == nil {
			return nil, errors.New("snapshot has a malformed stream")
		}
		s.streams.open = append(s.streams.open, Stream{
			ID: wire.StreamID(stream.GetId()), Member: holder.Member, Key: key, Address: stream.GetAddress(),
			Embedded: stream.GetEmbedded(), Next: stream.GetNext(), holder: holder, active: stream.GetActive(),
		})
	}
	if err := s.restoreGovernance(snapshot); err != nil {
		return nil, fmt.Errorf("snapshot's proposal: %w", err)
	}
	if err := s.used.restore(cluster, snapshot.GetUsed()); err != nil {
		return nil, err
	}
	return s, nil
}

// Clone returns a state that judges and applies blocks as this one does.
func (s *State) Clone() *State {
	clone, err := Restore(s.cluster, snapshotWith(s, s.history))
	if err != nil {
		panic("control: a state's own snapshot does not fit: " + err.Error())
	}
	clone.revokers = maps.Clone(s.revokers)
	return clone
}

func (s *State) restoreGovernance(snapshot *wire.ControlSnapshot) (err error) {
	s.changes, s.awaited = slices.Clip(snapshot.GetMembersChanges()), slices.Clone(snapshot.GetAwaited())
	s.history, s.beacon = withRepeatedKeys(snapshot.GetHistory()), snapshot.GetBeacon()
	s.dictionaries = snapshot.GetDictionaries()
	s.rooms, s.lastBlocks = snapshot.GetRevocationRooms(), snapshot.GetLastBlocks()
	for member, paidAt := range snapshot.GetChangesPaidAt() {
		if paidAt != 0 {
			*s.paidAt.Of(wire.MemberID(member)) = paidAt
		}
	}
	for i, at := range snapshot.GetRequestsPaidAt() {
		if at != 0 {
			s.turns[line{wire.MemberID(i / parts), i % parts}] = at
		}
	}
	for _, signed := range snapshot.GetProposals() {
		p, err := openProposal(s.cluster, signed)
		if err != nil {
			return err
		}
		s.proposals = append(s.proposals, p)
	}
	if locked := snapshot.GetLocked(); locked != nil {
		s.locked, err = openProposal(s.cluster, locked)
	}
	return err
}
