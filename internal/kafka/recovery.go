package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A recovery may put other events at offsets that clients have had, and Kafka's clients carry their positions
// over any number of connections. So a gateway serves only the one history that its operator has named.

// errRecovering is trouble that clients retry.
var errRecovering = errors.New("the gateway has yet to learn which recovery was the cluster's last")

// errUnaccepted does not say that anything was lost, which the gateway cannot know.
var errUnaccepted = errors.New("the operator has not accepted this history")

// accepted returns nil if all that the cluster has told the gateway so far is of the accepted history.
// It must succeed after an offset or an event has been got, and before a client is told of it. It does not wait.
func (c *catalog) accepted() error {
	switch v := c.info.peek(); {
	case v != nil && v.recovery != c.afterRecovery:
		c.info.latest(time.Now().Add(-configMaxAge))
		return c.unaccepted(v)
	case v == nil || !c.clients.AllAfter(c.afterRecovery):
		return errRecovering
	}
	return nil
}

// follow is accepted, but asks the cluster if that is in doubt.
func (c *catalog) follow(ctx context.Context) error {
	if err := c.accepted(); !errors.Is(err, errRecovering) {
		return err
	}
	if _, err := c.cluster(ctx); err != nil {
		return err
	}
	return c.accepted()
}

func (c *catalog) unaccepted(v *view) error {
	if v.recovery == "" {
		return fmt.Errorf("%w: the gateway was started with --after-recovery %s, but this cluster has had no recovery", errUnaccepted, c.afterRecovery)
	}
	return fmt.Errorf("%w: the cluster has been through a recovery. Stop the Kafka programs, compare what they sent and handled last "+
		"with the log, and then start the gateway with --after-recovery %s", errUnaccepted, v.recovery)
}
