package group

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// From the seventh rules, the one entry that a member's deleted groups leave has their names in a Bloom filter.
// So a new group can say whether its name was used before, which a Kafka consumer has no other way to learn.
// After 500 names, about one new name in 500 is taken for used.
const nameFilterBytes, nameBits = 1024, 4

func bitsOf(name string) (bits [nameBits]uint32) {
	sum := sha256.Sum256([]byte(name))
	for i := range bits {
		bits[i] = binary.BigEndian.Uint32(sum[4*i:]) % (8 * nameFilterBytes)
	}
	return bits
}

// addName gives a member's entry the names of the one that it replaces, which may be nil, and one more.
func addName(deleted, earlier *wire.DeletedGroup, name string) {
	deleted.Names, deleted.Unnamed = make([]byte, nameFilterBytes), earlier != nil && isUnnamed(earlier)
	copy(deleted.Names, earlier.GetNames())
	for _, bit := range bitsOf(name) {
		deleted.Names[bit/8] |= 1 << (bit % 8)
	}
}

func isUnnamed(deleted *wire.DeletedGroup) bool { return deleted.Unnamed || len(deleted.Names) == 0 }

func hasName(deleted *wire.DeletedGroup, name string) bool {
	bits := bitsOf(name)
	return len(deleted.Names) == nameFilterBytes && !slices.ContainsFunc(bits[:], func(bit uint32) bool { return deleted.Names[bit/8]&(1<<(bit%8)) == 0 })
}

// mayHaveDeleted reports whether an own group of a name may be among those that its member has deleted.
func (gs *Groups) mayHaveDeleted(name string) bool {
	deleted := gs.deletedOf(identity.OwnerOf(name) + "/")
	return deleted != nil && (isUnnamed(deleted) || hasName(deleted, name))
}

// traceName narrows a new own group's predecessors to those of its name, and lists a voted one's namesakes.
func (g *group) traceName(env Env) {
	if !g.own() {
		g.Identity.Namesakes = namesakesOf(env, g)
	} else if !g.all.mayHaveDeleted(g.Name) {
		g.Identity.Follows = 0
	}
}

func namesakesOf(env Env, g *group) (members []uint32) {
	for id, m := range env.Cluster.Config.Members {
		name := m.Name + "/" + g.Name
		if own := env.Cluster.OwnGroup(name); own != nil && own.Id <= g.Identity.Id || g.all.mayHaveDeleted(name) {
			members = append(members, uint32(id))
		}
	}
	return members
}

// traceEarlierNames lists the namesakes of the groups that were voted for under earlier rules, in the block that leaves those.
// A group with no id is older than any own group.
func (gs *Groups) traceEarlierNames(env Env) {
	if !env.namesDeleted() || env.Before == nil || env.Before.Rules() >= identity.SeventhRules {
		return
	}
	for _, g := range gs.groups {
		if !g.own() && g.Identity.GetId() > 0 {
			g.Identity.Namesakes = namesakesOf(env, g)
		}
	}
}

func (gs *Groups) deletedOf(lineage string) *wire.DeletedGroup {
	if i := slices.IndexFunc(gs.state.Deleted, func(d *wire.DeletedGroup) bool { return d.Name == lineage }); i >= 0 {
		return gs.state.Deleted[i]
	}
	return nil
}

func (env Env) namesDeleted() bool { return env.Cluster.Rules() >= identity.SeventhRules }
