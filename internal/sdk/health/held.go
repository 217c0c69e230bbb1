package health

import (
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// heldSends says which sends to a topic wait for room by the word of f+1 brokers, if any do.
func (s *Report) heldSends(cluster *identity.Cluster, topic uint32) string {
	var said []*wire.HeldSends // at most one from each broker
	for _, b := range s.Brokers {
		held := b.HeldSends[:min(len(b.HeldSends), identity.MaxTopics)]
		if i := slices.IndexFunc(held, func(h *wire.HeldSends) bool { return h.Topic == topic }); i >= 0 {
			said = append(said, held[i])
		}
	}
	if len(said) < s.witnesses {
		return ""
	}
	if quorum.Count(said, (*wire.HeldSends).GetAll) >= s.witnesses {
		return "all sends"
	}
	var names []string
	for member := range cluster.Members() {
		waits := func(h *wire.HeldSends) bool {
			return slices.Contains(h.Writers[:min(len(h.Writers), int(cluster.Members()))], uint32(member))
		}
		if quorum.Count(said, waits) >= s.witnesses {
			names = append(names, cluster.Member(member).GetName())
		}
	}
	if names == nil {
		return ""
	}
	return "the sends of " + strings.Join(names, ", ")
}
