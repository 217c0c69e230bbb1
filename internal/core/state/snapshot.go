package state

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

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
	rules      identity.Rules
	control    *wire.ControlSnapshot
	groups     *wire.GroupsSnapshot
	retention  *wire.RetentionSnapshot
	root       proof.Hash
	lanes      LaneView
	producers  producersSnapshot
	writers    writersSnapshot
	leadsKnown int64
	leads      [][]*wire.Lead // by topic
}

// Snapshot returns the state as of the last executed block.
func (m *Machine) Snapshot() *Snapshot {
	return &Snapshot{
		rules: m.control.Cluster().Rules(), control: m.control.Snapshot(), groups: m.groups.Snapshot(), root: m.root, lanes: m.lanes,
		retention: m.retention.snapshot(), writers: m.writers.snapshot(), leadsKnown: m.leads.known, leads: m.leads.snapshot(m.lanes.ids),
		producers: m.producers.snapshot(),
	}
}

// Rows counts producers' sessions and groups' lanes, on which the time to take it chiefly depends.
func (s *Snapshot) Rows() int {
	rows := len(s.producers.sessions)
	for _, g := range s.groups.GetGroups() {
		rows += len(g.Lanes)
	}
	return rows
}

// Encode returns the bytes that every broker computes for this height.
func (s *Snapshot) Encode() []byte {
	const producersField = 5
	before := &wire.StateSnapshot{Rules: uint32(s.rules), Control: s.control, Root: s.root[:]}
	after := &wire.StateSnapshot{Retention: s.retention, Groups: s.groups, Writers: s.writers.encode(), LeadsKnown: s.leadsKnown}
	for i, topic := range s.lanes.topics {
		chains := make([]byte, 0, len(topic.heads)*proof.Size)
		for _, head := range topic.heads {
			chains = append(chains, head.Chain[:]...)
		}
		before.Topics = append(before.Topics, &wire.TopicSnapshot{Starts: topic.starts, Ends: topic.ends(), Chains: chains, Splits: topic.splits, Leads: s.leads[i]})
	}
	b := make([]byte, 0, proto.Size(before)+s.producers.mostBytes()+proto.Size(after)) // so that megabytes are never copied
	b = wire.AppendField(wire.Append(b, before), producersField, func(b []byte) []byte { return s.producers.append(b, s.rules) })
	return wire.Append(b, after)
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
	m.leads = restoreLeads(m.lanes.ids, message)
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
