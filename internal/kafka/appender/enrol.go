package appender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

var (
	errNotUpgraded = errors.New("idempotent producers must wait until the members have run tallylog cluster upgrade")
	errEarlierID   = fmt.Errorf("the producer started before version 6 of the rules, so its retries cannot be told. "+
		"Look in the topic before sending its records again, through a new producer: %w", kerr.UnknownServerError)
)

// Enrol returns a new producer's id. It waits for the cluster.
func Enrol(ctx context.Context, c *blocking.Conn) (int64, error) {
	if c.Cluster().Rules() < identity.SixthRules {
		if _, err := c.Describe(ctx); err != nil || c.Cluster().Rules() < identity.SixthRules {
			return 0, cmp.Or(err, errNotUpgraded)
		}
	}
	id := NewProducerID(rand.Uint64())
	_, err := c.Writer(ctx, &wire.WriterRequest{Id: uint64(NewWriter(c.Cluster(), id).id), Enrol: true})
	if errors.Is(err, client.ErrDenied) { // which is left for its first batch, where every client shows it
		err = nil
	}
	return id, err
}
