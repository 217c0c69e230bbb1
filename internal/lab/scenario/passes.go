package scenario

import (
	"slices"

	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// Topic is the one that the group works on. A topic of results has the name of the group that takes them.
func (g *Group) Topic() string {
	if g.After == "" {
		return devnet.Topic
	}
	return g.Name
}

func (s *Scenario) validatePasses(r *rules) {
	for i, g := range s.Groups {
		emits := func(earlier Group) bool { return earlier.Name == g.After && len(earlier.Rogues) == 0 }
		r.need(g.After == "" || slices.ContainsFunc(s.Groups[:i], emits) && len(g.Rogues) == 0 && !s.Cluster.Gateway,
			"group %s: after must name an earlier group, and neither can have rogues or a gateway", g.Name)
	}
}
