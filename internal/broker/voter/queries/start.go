package queries

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// startOf refuses a group whose start was moved, which a description under the third rules cannot always show.
func (s *Server) startOf(peer identity.Peer, height uint64, name string) (*wire.QueryAnswer, error) {
	last := s.last.Load()
	if last == nil || last.height < height {
		return nil, datadir.ErrMissing
	}
	g := last.cluster.Group(name)
	if g == nil {
		return &wire.QueryAnswer{Refusal: wire.Refuse(wire.Refusal_NOT_FOUND, "there is no group %.128q", name)}, nil
	}
	if denial := s.deny(peer, wire.TopicID(g.Topic), historyRoles); denial != nil {
		return denial, nil
	}
	return &wire.QueryAnswer{Refusal: last.moved[name]}, nil
}
