package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// noteDeleted remembers a group's name, since users' stores go on fencing by it.
func (gs *Groups) noteDeleted(env Env, g *group) {
	deleted := &wire.DeletedGroup{Name: g.Name, Height: env.Height, Version: g.Version}
	for _, l := range g.Lanes {
		deleted.Epoch = max(deleted.Epoch, l.Epoch)
	}
	gs.state.Deleted = append(gs.state.Deleted, deleted)
}

// succeed gives a new group an id of its own, and epochs and versions above all that its name has had.
func (g *group) succeed(env Env) {
	state := g.all.state
	g.Identity = &wire.GroupIdentity{Id: env.Height}
	for _, deleted := range state.Deleted {
		if deleted.Name != g.Name && deleted.Name != "" {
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
