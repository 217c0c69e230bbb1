package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// ReachRelay dials a relay as a producer would, and hangs up. It returns nil if a relay
// of that member answers at that address. It needs no role.
func ReachRelay(ctx context.Context, client *tallylog.Client, relay tallylog.RelayInfo) error {
	c := blocking.Of(client)
	member, err := blocking.MemberNamed(c.Cluster(), relay.Member)
	if err != nil {
		return err
	}
	return reach(ctx, c, channel.Produce, transport.Target{Member: member, Address: relay.Address})
}

// ReachStore is like ReachRelay, and dials one of a member's stores as a consumer would.
// It fails with ErrNotFound, and dials nothing, if the cluster does not list the address.
func ReachStore(ctx context.Context, client *tallylog.Client, member, address string) error {
	c := blocking.Of(client)
	cluster := c.Cluster()
	id, err := blocking.MemberNamed(cluster, member)
	if err != nil {
		return err
	}
	if !slices.Contains(cluster.Stores(id), address) {
		return fmt.Errorf("store %q of %s %w in the configuration", address, member, tallylog.ErrNotFound)
	}
	return reach(ctx, c, delivery.Channel, transport.Target{Member: id, Address: address})
}

func reach(ctx context.Context, c *blocking.Conn, ch transport.Channel, target transport.Target) error {
	_, err := c.Greet(ctx, ch, target)
	// A server turns away callers without the channel's role, but only once it has shown who it is.
	if errors.Is(err, transport.ErrUnwelcome) && !c.Core.Credential.Peer.Roles.Has(ch.Callers) {
		return nil
	}
	return err
}
