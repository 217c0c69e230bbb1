package blocking

import (
	"context"
	"fmt"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
)

var errRecovered = fmt.Errorf("%w: the cluster went through a recovery meanwhile", client.ErrUnknown)

// pinnedEra is the context's key for the era that InOneHistory began in.
type pinnedEra struct{}

// followRecoveries returns once the client's configuration is of its era.
func (c *Conn) followRecoveries(ctx context.Context) (*identity.Era, error) {
	for {
		if cluster := c.Cluster(); !cluster.Provisional() {
			return cluster.Era(), nil
		}
		if _, err := c.Describe(ctx); err != nil {
			return nil, client.Unasked(err)
		}
	}
}

// InOneHistory runs a read of several steps, and starts it again if an era opens between them, so that
// no step uses an id, a height or an offset of another. The steps must use the context that it gives.
func InOneHistory[T any](ctx context.Context, c *Conn, read func(context.Context) (T, error)) (T, client.Basis, error) {
	var none T
	for {
		if c.leftHistory(ctx) { // of an outer read, which must start again too
			return none, client.Basis{}, errRecovered
		}
		era, err := c.followRecoveries(ctx)
		if err != nil {
			return none, client.Basis{}, err
		}
		value, err := read(context.WithValue(ctx, pinnedEra{}, era))
		if basis := c.Core.Basis(); basis.Era.ID == era.ID {
			return value, basis, err
		}
	}
}

// leftHistory reports whether a step of InOneHistory may have been answered in a later era.
func (c *Conn) leftHistory(ctx context.Context) bool {
	era, pinned := ctx.Value(pinnedEra{}).(*identity.Era)
	return pinned && era.ID != c.Core.Era().ID
}

// CheckKept returns ErrHistoryLost if a recovery that the client has heard of may have given up a basis.
func (c *Conn) CheckKept(basis client.Basis) error {
	if how := c.Core.Lacks(basis, false); how != "" {
		return fmt.Errorf("%w: %s", client.ErrHistoryLost, how)
	}
	return nil
}
