// Package blocking runs a client on a loop of its own, and turns the loop's callbacks into
// calls that wait under a context. The public package and the operators' tools stand on it.
package blocking

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Conn is one certificate's connections to a cluster. It is safe for concurrent use.
type Conn struct {
	Profile *config.Profile
	Loop    *loop.System
	Network *transport.TLS
	// Core belongs to Loop, but for its Trust and Credential.
	Core *client.Client
	// ReaderLanes counts the open lanes of its tallylog.Readers. Clients that have yet to open any may be given one count.
	ReaderLanes *atomic.Int32

	queries *query.Client
	shelf   shelf
	done    chan struct{}
}

// Of returns the Conn of a *tallylog.Client. The public package sets it, so that this module's tools can make calls which its users are not offered.
var Of func(client any) *Conn

// Dial connects in the background, by the door that ctx may have. Both dial and lied may be nil. For forgetful, see client.Config.
func Dial(ctx context.Context, on *loop.System, profile *config.Profile, dial transport.DialFunc, lied func(wire.Seat), forgetful bool) *Conn {
	c := &Conn{ReaderLanes: new(atomic.Int32), Profile: profile, Loop: on, done: make(chan struct{})}
	trust := identity.TrustChain(profile.Chain)
	trust.Set(profile.Cluster)
	c.Network = transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: profile.Credential.Current, Dial: dial, Door: transport.DoorIn(ctx)})
	c.Core = client.New(client.Config{Loop: on, Network: c.Network, Trust: trust, Credential: profile.Credential, Lied: lied, Forgetful: forgetful})
	c.shelf.known = map[dictionaryName]*shelved{}
	c.queries = query.NewClient(c.Core)
	on.Post(c.Core.Connect)
	return c
}

// Cluster returns the latest configuration that the client has.
func (c *Conn) Cluster() *identity.Cluster { return c.Core.Trust.Cluster() }

// Done closes once the loop has stopped.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Close fails what is pending, and stops the loop. Call it once.
func (c *Conn) Close() {
	c.Loop.Post(func() {
		c.Core.Close()
		c.Core.TellWatchers(fmt.Errorf("the client is %w", client.ErrClosed))
		c.Loop.Post(c.Loop.Stop) // after the failures that Close has posted
	})
	c.Loop.Wait()
	c.Network.Close()
	close(c.done)
}

// Greet dials a server, hangs up, and returns who answered.
func (c *Conn) Greet(ctx context.Context, ch transport.Channel, target transport.Target) (identity.Peer, error) {
	return Await(ctx, c, func(done func(identity.Peer, error)) func() {
		hangUp := func(conn transport.Conn) transport.Handler {
			conn.Close()
			done(conn.Peer(), nil)
			return transport.Handler{}
		}
		c.Network.Dial(c.Loop, ch, target, hangUp, func(err error) { done(identity.Peer{}, err) })
		return nil
	})
}
