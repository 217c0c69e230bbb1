package tallylog

import (
	"context"
	"errors"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// ReachRelay dials a relay as a producer would, and hangs up. It returns nil if a relay
// of that member answers at that address. It needs no role.
func (c *Client) ReachRelay(ctx context.Context, relay RelayInfo) error {
	member, err := memberNamed(c.core.Trust.Cluster(), relay.Member)
	if err != nil {
		return err
	}
	_, err = await(ctx, c, func(done func(struct{}, error)) func() {
		hangUp := func(conn transport.Conn) transport.Handler {
			conn.Close()
			done(struct{}{}, nil)
			return transport.Handler{}
		}
		target := transport.Target{Member: member, Address: relay.Address}
		c.network.Dial(c.loop, channel.Produce, target, hangUp, func(err error) { done(struct{}{}, err) })
		return nil
	})
	// A relay turns away all but producers, but only once it has shown who it is.
	if errors.Is(err, transport.ErrUnwelcome) && !c.core.Credential.Peer.Roles.Has(identity.Producer) {
		return nil
	}
	return err
}
