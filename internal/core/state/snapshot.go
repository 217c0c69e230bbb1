package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var errMalformed = errors.New("snapshot does not fit its own configuration")

// Snapshot is the state as of one block. Taking it only copies flat values; Encode does
// the rest, and may run on any goroutine while later blocks execute.
type Snapshot struct {
	rules     identity.Rules
	control   *wire.ControlSnapshot
	groups    *wire.GroupsSnapshot
	retention *wire.RetentionSnapshot
	root      proof.Hash
	lanes     LaneView
	last      wire.SessionID
	sessions  []session // in no order
	names     map[nameKey]name
	writers   writersSnapshot
}

// Snapshot returns the state as of the last executed block.
func (m *Machine) Snapshot() *Snapshot {
	sessions, kept := make([]session, 0, len(m.producers.sessions)), 0
	for _, s := range m.producers.sessions {
		sessions, kept = append(sessions, *s), kept+len(s.results)
	}
	results := make([][]byte, 0, kept)
	for i := range sessions {
		results = append(results, sessions[i].results...)
		sessions[i].results, results = results, results[len(results):]
	}
	return &Snapshot{
		rules: m.control.Cluster().Rules(), control: m.control.Snapshot(), groups: m.groups.Snapshot(), root: m.root, lanes: m.lanes,
		retention: m.retention.snapshot(), writers: m.writers.snapshot(),
		last: m.producers.last, sessions: sessions, names: maps.Clone(m.producers.names),
	}
}

// Sessions counts the producers', on which the time to take it chiefly depends.
func (s *Snapshot) Sessions() int { return len(s.sessions) }

// Encode returns the bytes that every broker computes for this height.
func (s *Snapshot) Encode() []byte {
	message := &wire.StateSnapshot{
		Rules: uint32(s.rules), Control: s.control, Root: s.root[:], Producers: s.producers(), Retention: s.retention, Groups: s.groups,
		Writers: s.writers.encode(),
	}
	for _, topic := range s.lanes.topics {
		chains := make([]byte, 0, len(topic.heads)*proof.Size)
		for _, head := range topic.heads {
			chains = append(chains, head.Chain[:]...)
		}
		message.Topics = append(message.Topics, &wire.TopicSnapshot{Starts: topic.starts, Ends: topic.ends(), Chains: chains, Splits: topic.splits})
	}
	return wire.EncodeLarge(message)
}

func (s *Snapshot) producers() *wire.ProducersSnapshot {
	message := &wire.ProducersSnapshot{LastSession: uint64(s.last)}
	for _, p := range s.sessions {
		message.Sessions = append(message.Sessions, &wire.SessionSnapshot{
			Id: uint64(p.id), Holder: p.holder.Wire(), Name: p.name, Next: p.next, Cursor: p.cursor,
			Active: p.active, Ended: recorded(s.rules, p.ended), Results: p.results, Suspended: p.suspended, TurnedBack: p.turnedBack,
			Away: p.away, Begun: p.begun, Forgotten: unlessZero(p.forgotten),
		})
	}
	for key, n := range s.names {
		message.Names = append(message.Names, &wire.ProducerName{Member: uint32(key.member), Name: key.name, Session: uint64(n.session), Cursor: n.cursor})
	}
	slices.SortFunc(message.Sessions, func(a, b *wire.SessionSnapshot) int { return cmp.Compare(a.Id, b.Id) })
	slices.SortFunc(message.Names, func(a, b *wire.ProducerName) int { return cmp.Compare(a.Session, b.Session) })
	return message
}

func unlessZero(hash proof.Hash) []byte {
	if hash == (proof.Hash{}) {
		return nil
	}
	return hash[:]
}

func decodeSnapshot(genesis *identity.Cluster, encoded []byte) (*wire.StateSnapshot, *control.State, error) {
	message := new(wire.StateSnapshot)
	if err := wire.Decode(encoded, message); err != nil {
		return nil, nil, fmt.Errorf("snapshot: %w", err)
	}
	if err := identity.NewestRules.Cover(identity.Rules(message.GetRules())); err != nil {
		return nil, nil, err
	}
	if wire.Dropped(encoded, message) {
		return nil, nil, fmt.Errorf("%w: the snapshot has a field that this program does not know", identity.ErrOutdated)
	}
	state, err := control.Restore(genesis, message.GetControl())
	return message, state, err
}

// ControlOf returns a new copy of the control state in an encoded snapshot.
func ControlOf(genesis *identity.Cluster, encoded []byte) (*control.State, error) {
	_, state, err := decodeSnapshot(genesis, encoded)
	return state, err
}

// Restore undoes Snapshot and Encode. The caller has checked the bytes against a
// checkpoint's hash.
func Restore(genesis *identity.Cluster, encoded []byte) (*Machine, error) {
	message, state, err := decodeSnapshot(genesis, encoded)
	if err != nil {
		return nil, err
	}
	root, ok := proof.ToHash(message.GetRoot())
	if !ok {
		return nil, errMalformed
	}
	m := &Machine{control: state, root: root, retention: restoreRetention(message.GetRetention())}
	if m.lanes, err = restoreLanes(state.Cluster(), message.GetTopics()); err != nil {
		return nil, err
	}
	if m.producers, err = restoreProducers(state.Cluster(), message.GetProducers()); err != nil {
		return nil, err
	}
	if err = m.writers.restore(state.Cluster(), message.GetWriters()); err != nil {
		return nil, err
	}
	if m.groups, err = group.Restore(message.GetGroups()); err != nil {
		return nil, err
	}
	return m, nil
}

func restoreLanes(c *identity.Cluster, saved []*wire.TopicSnapshot) (LaneView, error) {
	if len(saved) != len(c.Config.GetTopics()) {
		return LaneView{}, errMalformed
	}
	topics := make([]topicView, len(saved))
	for i, topic := range saved {
		id, lanes := wire.TopicID(c.Config.Topics[i].Id), int(c.Config.Topics[i].Lanes)
		if len(topic.GetStarts()) != lanes || len(topic.GetEnds()) != lanes || len(topic.GetChains()) != lanes*proof.Size {
			return LaneView{}, errMalformed
		}
		heads := make([]lane.Head, lanes)
		for number := range heads {
			heads[number] = lane.Head{End: topic.Ends[number], Chain: proof.Hash(topic.Chains[number*proof.Size:])}
		}
		topics[i] = newTopicView(id, heads, topic.Starts, topic.Splits)
	}
	return newLaneView(topics), nil
}

func restoreProducers(c *identity.Cluster, saved *wire.ProducersSnapshot) (producers, error) {
	p := newProducers()
	p.last = wire.SessionID(saved.GetLastSession())
	for _, w := range saved.GetSessions() {
		holder := identity.PeerFromWire(w.GetHolder())
		if c.Member(holder.Member) == nil || uint64(len(w.Results)) > w.Next || w.Away && w.Ended != nil {
			return p, errMalformed
		}
		forgotten, _ := proof.ToHash(w.Forgotten) // which is left out while it is zero
		s := &session{wire.SessionID(w.Id), &holder, w.Name, w.Next, w.Cursor, w.Active, w.Ended, w.Results, w.Suspended, w.TurnedBack, w.Away, w.Begun, forgotten, 0, proof.Hash{}}
		p.sessions[s.id] = s
		use := p.members.Of(holder.Member)
		for _, result := range s.results {
			use.windowBytes += len(result) + resultOverhead
		}
		if s.ended == nil {
			use.open++
		} else {
			use.ended = append(use.ended, s)
		}
		if s.away {
			use.away = append(use.away, s)
		}
	}
	for _, use := range p.members.All() {
		slices.SortFunc(use.ended, byEnd)
		slices.SortFunc(use.away, byEnd)
	}
	for _, w := range saved.GetNames() {
		member := wire.MemberID(w.Member)
		if c.Member(member) == nil {
			return p, errMalformed
		}
		p.names[nameKey{member, w.Name}] = name{wire.SessionID(w.Session), w.Cursor}
		p.members.Of(member).names++
	}
	return p, nil
}
