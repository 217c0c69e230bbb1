package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// ReachRelay dials a relay as a producer would, and hangs up. It returns nil if a relay
// of that member answers at that address. It needs no role.
func (c *Client) ReachRelay(ctx context.Context, relay RelayInfo) error {
	member, err := memberNamed(c.core.Trust.Cluster(), relay.Member)
	if err != nil {
		return err
	}
	return c.reach(ctx, channel.Produce, transport.Target{Member: member, Address: relay.Address})
}

// ReachStore is like ReachRelay, and dials one of a member's stores as a consumer would.
// It fails with ErrNotFound, and dials nothing, if the cluster does not list the address.
func (c *Client) ReachStore(ctx context.Context, member, address string) error {
	cluster := c.core.Trust.Cluster()
	id, err := memberNamed(cluster, member)
	if err != nil {
		return err
	}
	if !slices.Contains(cluster.Stores(id), address) {
		return fmt.Errorf("store %q of %s %w in the configuration", address, member, ErrNotFound)
	}
	return c.reach(ctx, delivery.Channel, transport.Target{Member: id, Address: address})
}

func (c *Client) reach(ctx context.Context, ch transport.Channel, target transport.Target) error {
	_, err := await(ctx, c, func(done func(struct{}, error)) func() {
		hangUp := func(conn transport.Conn) transport.Handler {
			conn.Close()
			done(struct{}{}, nil)
			return transport.Handler{}
		}
		c.network.Dial(c.loop, ch, target, hangUp, func(err error) { done(struct{}{}, err) })
		return nil
	})
	// A server turns away callers without the channel's role, but only once it has shown who it is.
	if errors.Is(err, transport.ErrUnwelcome) && !c.core.Credential.Peer.Roles.Has(ch.Callers) {
		return nil
	}
	return err
}
