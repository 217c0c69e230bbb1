package appender

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Enrol returns a new producer's id. It waits for the cluster, if that has the rules for it.
func Enrol(ctx context.Context, c *blocking.Conn) (int64, error) {
	if c.Cluster().Rules() >= identity.SixthRules {
		id := NewEnrolledID(rand.Uint64())
		// A denial is left for its first batch, where every client shows it.
		if _, err := c.Writer(ctx, &wire.WriterRequest{Id: uint64(NewWriter(c.Cluster(), id).id), Enrol: true}); !errors.Is(err, client.ErrDenied) {
			return id, err
		}
	}
	return NewProducerID(rand.Uint64()), nil
}
