package blocking

import (
	"context"
	"fmt"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
)

var errRecovered = fmt.Errorf("%w: the cluster went through a recovery meanwhile", client.ErrUnknown)

// RecoveryOf returns the term that brokers named with the offsets of a tallylog.Pending which has succeeded, or 0. The public package sets it.
var RecoveryOf func(pending any) uint64

// pinnedTerm is the context's key for the recovery that InOneHistory began after.
type pinnedTerm struct{}

// Recovery returns the term of the last one that the client has heard of, or 0.
func (c *Conn) Recovery() uint64 { return c.Core.KnownRecoveries().Term() }

// followRecoveries returns once the client's configuration is of the latest history that it has heard of.
func (c *Conn) followRecoveries(ctx context.Context) (term uint64, err error) {
	for {
		if term = c.Recovery(); c.Core.FollowedRecovery() >= term {
			return term, nil
		}
		if _, err := c.Describe(ctx); err != nil {
			return 0, client.Unasked(err)
		}
	}
}

// InOneHistory runs a read of several steps, and starts it again if a recovery comes between them, so that
// no step uses an id, a height or an offset of another history. The steps must use the context that it gives.
func InOneHistory[T any](ctx context.Context, c *Conn, read func(context.Context) (T, error)) (value T, basis client.Basis, err error) {
	var none T
	for {
		if c.leftHistory(ctx) { // of an outer read, which must start again too
			return none, basis, errRecovered
		}
		if basis.Term, err = c.followRecoveries(ctx); err != nil {
			return none, basis, err
		}
		value, err = read(context.WithValue(ctx, pinnedTerm{}, basis.Term))
		basis.Version = c.Cluster().Version()
		if c.Recovery() == basis.Term {
			return value, basis, err
		}
	}
}

// leftHistory reports whether a step of InOneHistory may have been answered in a later one.
func (c *Conn) leftHistory(ctx context.Context) bool {
	term, pinned := ctx.Value(pinnedTerm{}).(uint64)
	return pinned && term != c.Recovery()
}

// Reaching adds a height to a basis. Before the fourth rules it cannot, since brokers of earlier
// builds name no recovery in their replies, and one long past would be taken for a new one.
func (c *Conn) Reaching(basis client.Basis, height uint64) client.Basis {
	if c.Cluster().Rules() >= identity.FourthRules {
		basis.Height = height
	}
	return basis
}

// CheckKept returns ErrHistoryLost if a recovery that the client has heard of may have given up a basis.
func (c *Conn) CheckKept(basis client.Basis) error {
	if how := basis.DoubtedBy(c.Core.KnownRecoveries()); how != "" {
		return fmt.Errorf("%w: %s", client.ErrHistoryLost, how)
	}
	return nil
}
