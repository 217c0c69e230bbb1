package steps

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Cluster returns the configuration after an ordered read.
func (s *Source) Cluster(ctx context.Context) (*identity.Cluster, error) {
	_, err := s.conn.Describe(ctx)
	return s.conn.Cluster(), err
}

// Chain returns the certificates from the founding to the present keys and era.
func (s *Source) Chain(ctx context.Context) (*identity.Chain, error) {
	return blocking.Await(ctx, s.conn, func(done func(*identity.Chain, error)) func() {
		return s.conn.Core.Export(s.conn.Profile.Filed().Chain, blocking.TimeLeft(ctx), done)
	})
}
