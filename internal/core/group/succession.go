package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// lineage names the entry that a deleted group leaves. A member's own all share one, or it could add entries for ever.
func (g *group) lineage() string {
	if g.own() {
		return identity.OwnerOf(g.Name) + "/"
	}
	return g.Name
}

// noteDeleted remembers a group's name, since users' stores go on fencing by it.
func (gs *Groups) noteDeleted(env Env, g *group) {
	deleted := &wire.DeletedGroup{Name: g.lineage(), Height: env.Height, Version: g.Version}
	for _, l := range g.Lanes {
		deleted.Epoch = max(deleted.Epoch, l.Epoch)
	}
	if i := slices.IndexFunc(gs.state.Deleted, func(d *wire.DeletedGroup) bool { return d.Name == deleted.Name }); i >= 0 && g.own() {
		earlier := gs.state.Deleted[i]
		deleted.Epoch, deleted.Version = max(deleted.Epoch, earlier.Epoch), max(deleted.Version, earlier.Version)
		gs.state.Deleted = slices.Delete(gs.state.Deleted, i, i+1)
	}
	gs.state.Deleted = append(gs.state.Deleted, deleted)
}

// succeed gives a new group an id of its own, and epochs and versions above all that its name has had.
func (g *group) succeed(env Env) {
	state := g.all.state
	g.Identity = &wire.GroupIdentity{Id: env.Height}
	for _, deleted := range state.Deleted {
		if deleted.Name != g.lineage() && deleted.Name != "" {
			continue
		}
		g.Identity.Follows, g.Version = deleted.Height, max(g.Version, deleted.Version+1)
		for _, l := range g.Lanes {
			l.Epoch = max(l.Epoch, deleted.Epoch)
		}
	}
	if len(g.Lanes) > 0 { // one that never began has nowhere to carry the epochs
		state.Deleted = slices.DeleteFunc(state.Deleted, func(deleted *wire.DeletedGroup) bool { return deleted.Name == g.Name })
	}
}
