package identity

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// A member's own groups are named MEMBER/NAME, as no other can be. Like revocations, they travel with
// the configuration, take no version, and are no part of a proposal or of the history.

const (
	// VotersGroups is the quota of a member with a broker. A participant's is in its allowance.
	VotersGroups = 8
	// For each group of its quota, a member's groups together may have so many lanes, and bytes of settings.
	ownLanes, ownBytes = MaxLanes / VotersGroups, 6 << 10
)

// OwnerOf returns the member's name in that of an own group, and "" for any other.
func OwnerOf(group string) string { return group[:max(strings.IndexByte(group, '/'), 0)] }

// CheckGroupName is CheckName for a group of either kind.
func CheckGroupName(name string) error {
	if owner := OwnerOf(name); owner != "" {
		return cmp.Or(CheckName("member", owner), CheckName("group", name[len(owner)+1:]))
	}
	return CheckName("group", name)
}

// OwnGroupsOf returns those of a configuration.
func OwnGroupsOf(config *wire.Cluster) (*wire.OwnGroups, error) {
	own := new(wire.OwnGroups)
	if wire.Decode(config.GetOwnGroups(), own) != nil {
		return nil, errors.New("the members' own groups are malformed")
	}
	return own, nil
}

// OwnGroup returns nil unless a member has one of that name.
func (c *Cluster) OwnGroup(name string) *wire.OwnGroup {
	if i := slices.IndexFunc(c.own.Groups, func(g *wire.OwnGroup) bool { return g.Group.Name == name }); i >= 0 {
		return c.own.Groups[i]
	}
	return nil
}

// Groups lists those that were voted for, and then the members' own.
func (c *Cluster) Groups() []*wire.Group {
	groups := slices.Clip(c.Config.Groups)
	for _, g := range c.own.Groups {
		groups = append(groups, g.Group)
	}
	return groups
}

// OwnRevision rises with each change of any member's own groups.
func (c *Cluster) OwnRevision() uint64 { return c.own.Revision }

// OwnRevisionOf returns the last revision that made or updated a group which the member still has.
func (c *Cluster) OwnRevisionOf(m wire.MemberID) (last uint64) {
	for _, g := range c.own.Groups {
		if g.Group.Members[0] == uint32(m) {
			last = max(last, g.Revision)
		}
	}
	return last
}

// setOwnGroups is for a configuration that nothing shares yet. It leaves out those whose topic or
// right to read is gone, or whose topics are split apart, so that no own group can stand in the way of a vote.
func (c *Cluster) setOwnGroups(revision uint64, groups []*wire.OwnGroup) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *wire.OwnGroup) bool {
		return len(g.Group.GetMembers()) != 1 || c.checkGroup(g.Group) != nil
	})
	c.own = &wire.OwnGroups{Revision: revision, Groups: groups}
	c.Config.OwnGroups = wire.Encode(c.own)
}

// inheritOwnGroups counts a new version as a revision, once there has been any. Whoever skips
// to that version by the chain, with a stale list, then has a lower one than the brokers.
func (c *Cluster) inheritOwnGroups(old *Cluster) {
	c.setOwnGroups(old.own.Revision+min(old.own.Revision, 1), old.own.Groups)
}

// ChangingOwn returns the same version after a member's untrusted wire.OwnGroupChange, in the block of some height.
func (c *Cluster) ChangingOwn(m wire.MemberID, encoded []byte, height uint64) (*Cluster, *wire.Refusal) {
	change, owner := new(wire.OwnGroupChange), c.Member(m).GetName()
	if len(encoded) > VotersGroups*ownBytes {
		return nil, wire.Refuse(wire.Refusal_LIMIT, "an own group's settings may take %d bytes", VotersGroups*ownBytes)
	} else if wire.Decode(encoded, change) != nil || change.Group == nil {
		return nil, wire.Refuse(wire.Refusal_INVALID, "the change of an own group is malformed")
	}
	g := change.Group
	if c.Rules() < SeventhRules { // as earlier builds read it
		g.MoreTopics = nil
	}
	old := c.OwnGroup(g.Name)
	switch {
	case OwnerOf(g.Name) != owner:
		return nil, wire.Refuse(wire.Refusal_DENIED, "the own groups of %s are named %[1]s/NAME", owner)
	case old == nil && (change.Delete || change.Replaces != 0):
		return nil, wire.Refuse(wire.Refusal_NOT_FOUND, "there is no group %.140q", g.Name)
	case old.GetRevision() != change.Replaces:
		return nil, wire.Refuse(wire.Refusal_CONFLICT, "group %s was made or changed meanwhile", g.Name)
	}
	revision := c.own.Revision + 1
	groups := slices.DeleteFunc(slices.Clone(c.own.Groups), func(other *wire.OwnGroup) bool { return other == old })
	if !change.Delete {
		fillGroup(g)
		groups = append(groups, &wire.OwnGroup{Group: g, Id: cmp.Or(old.GetId(), height), Revision: revision})
		if err := c.checkOwnGroup(m, old.GetGroup(), g); err != nil {
			return nil, wire.Refuse(wire.Refusal_INVALID, "group %.140q: %v", g.Name, err)
		} else if refusal := c.checkQuota(m, groups, old == nil); refusal != nil {
			return nil, refusal
		}
	}
	next := *c
	next.Config = proto.CloneOf(c.Config)
	next.setOwnGroups(revision, groups)
	return &next, nil
}

func (c *Cluster) checkOwnGroup(m wire.MemberID, old, g *wire.Group) error {
	if !slices.Equal(g.Members, []uint32{uint32(m)}) {
		return errors.New("only its own member may work in it")
	} else if Remade(old, g) {
		return errors.New("it exists, so its topic and offsets cannot be changed")
	}
	return cmp.Or(CheckGroupName(g.Name), c.checkGroup(g))
}

// checkQuota counts groups and lanes only for a new group, since a split or a smaller allowance may have put the member past them.
func (c *Cluster) checkQuota(m wire.MemberID, all []*wire.OwnGroup, adds bool) *wire.Refusal {
	quota, groups, lanes, bytes := VotersGroups, 0, 0, 0
	if a := c.Allowance(m); a != nil {
		quota = int(a.Groups)
	}
	for _, own := range all {
		if g := own.Group; g.Members[0] == uint32(m) {
			groups, lanes, bytes = groups+1, lanes+StrandsOf(c, g), bytes+proto.Size(g)
		}
	}
	if quota == 0 {
		return wire.Refuse(wire.Refusal_LIMIT, "the allowance of %s has no groups of its own: the voters can give it some, with tallylog member allow --groups", c.Member(m).Name)
	} else if adds && (groups > quota || lanes > quota*ownLanes) || bytes > quota*ownBytes {
		return wire.Refuse(wire.Refusal_LIMIT, "%s would have %d groups of its own, with %d lanes and %d bytes of settings, and may have %d, %d and %d",
			c.Member(m).Name, groups, lanes, bytes, quota, quota*ownLanes, quota*ownBytes)
	}
	return nil
}
