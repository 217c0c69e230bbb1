package control

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// pageBytes ends a page of history or of proposals.
const pageBytes = 128 << 10

// enact puts the configuration of a carried proposal in force, and records that for ever.
func (s *State) enact(p *proposal, next *identity.Cluster) {
	if p.Signed == nil {
		s.change(next, &wire.ProposalInfo{Applied: true}, stepNote(s.cluster.Roster()))
		return
	}
	if s.cluster.Rules() >= identity.FifthRules {
		s.dictionaries = s.dictionaries.with(p.Body.GetPropose())
	}
	s.change(next, p.info(), p.Body.GetPropose().GetNote())
}

func (s *State) change(next *identity.Cluster, proposal *wire.ProposalInfo, note string) {
	if next.Rules() > identity.FirstRules {
		before, after := s.cluster.Config, next.Config
		s.history = append(s.history, &wire.AppliedChange{
			Height: s.height, Time: s.time, Proposal: proposal, Note: note,
			Before: partsNotIn(before, after), After: partsNotIn(after, before), Beacon: s.beacon,
		})
	}
	s.reseat(next)
	s.rebaseProposals(next)
	s.renewRooms(next)
	s.cluster = next
	s.lapse() // a snapshot must hold no request that the new keys cannot check
}

// partsNotIn returns c with only those members, topics and groups that other lacks or has
// differently. Revocations are left out, since no vote decides them.
func partsNotIn(c, other *wire.Cluster) *wire.Cluster {
	var roster []byte
	if len(other.Roster) > 0 && !bytes.Equal(c.Roster, other.Roster) {
		roster = c.Roster
	}
	return &wire.Cluster{
		Version: c.Version, Roster: roster, Rules: c.Rules, Settings: c.Settings,
		Members: notIn(unrevoked(c.Members), unrevoked(other.Members)), Topics: notIn(c.Topics, other.Topics), Groups: notIn(c.Groups, other.Groups),
	}
}

type named interface {
	proto.Message
	GetName() string
}

func notIn[T named](list, other []T) []T {
	namesakes := make(map[string]proto.Message, len(other))
	for _, x := range other {
		namesakes[x.GetName()] = x
	}
	return slices.DeleteFunc(slices.Clone(list), func(x T) bool { return proto.Equal(x, namesakes[x.GetName()]) })
}

func unrevoked(members []*wire.Member) []*wire.Member {
	copies := make([]*wire.Member, len(members))
	for i, m := range members {
		copies[i] = proto.CloneOf(m)
		copies[i].Revoked = nil
	}
	return copies
}

// historyFrom returns a page of the changes that made a version and those after it.
func (s *State) historyFrom(version uint64) []*wire.AppliedChange {
	first, _ := slices.BinarySearchFunc(s.history, version, func(c *wire.AppliedChange, version uint64) int {
		return cmp.Compare(c.GetAfter().GetVersion(), version)
	})
	end := first
	for bytes := 0; end < len(s.history) && bytes < pageBytes; end++ {
		bytes += len(wire.Encode(s.history[end]))
	}
	return s.history[first:end:end]
}

// ChangedAt returns the height of the block that made the present version, or 0 if the history does not have that.
func (s *State) ChangedAt() uint64 {
	if len(s.history) == 0 {
		return 0
	}
	return s.history[len(s.history)-1].Height
}

// MadeAt returns the height of the block that made a topic, or 0 if the history does not have that.
func (s *State) MadeAt(topic wire.TopicID) uint64 {
	is := func(t *wire.Topic) bool { return wire.TopicID(t.Id) == topic }
	for _, change := range s.history {
		if slices.ContainsFunc(change.GetAfter().GetTopics(), is) && !slices.ContainsFunc(change.GetBefore().GetTopics(), is) {
			return change.Height
		}
	}
	return 0
}

// Approvers returns those of the last change that made something true of the parts that it changed.
func (s *State) Approvers(holds func(*wire.Cluster) bool) []uint32 {
	for _, change := range slices.Backward(s.history) {
		if holds(change.GetAfter()) && !holds(change.GetBefore()) {
			return change.GetProposal().GetApprovers()
		}
	}
	return nil
}
