// Package pass carries a relay's stream through a store to its voter. For each relay's
// connection the store opens one to the voter, on which each bundle becomes its manifest.
// All else goes through unchanged, both ways.
package pass

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// Channel carries the streams of one member's relays. Each member has its own, and so keeps
// its own budget of connections and memory at the voter.
func Channel(member wire.MemberID) transport.Channel {
	return transport.Channel{
		Name:    fmt.Sprintf("tallylog/pass/1/%d", member),
		Callers: identity.Broker,
		Server:  identity.Broker,
		Conns:   channel.Stream.Conns,
		Up:      transport.Limits{Head: 4 << 10, Body: batch.MaxManifestBytes, Queue: 128 << 20},
		Down:    channel.Stream.Down,
	}
}

// Sibling reports whether the other end of c has the broker key of the member self.
// The broker's role is not enough, since every member's broker has that.
func Sibling(trust *identity.Trust, self wire.MemberID, c transport.Conn) bool {
	peer := c.Peer()
	return peer.Member == self && bytes.Equal(peer.Key[:], trust.Cluster().Member(self).GetBrokerKey())
}

// Siblings wraps an opener, so that it gets only the connections that Sibling accepts.
func Siblings(trust *identity.Trust, self wire.MemberID, open transport.Opener) transport.Opener {
	return func(c transport.Conn) transport.Handler {
		if !Sibling(trust, self, c) {
			c.Close()
			return transport.Handler{}
		}
		return open(c)
	}
}

var errBadSignature = errors.New("a bundle has a bad signature")

// OpenBundle does every check of a whole bundle that needs no state.
func OpenBundle(c *identity.Cluster, bytes []byte) (*batch.Bundle, error) {
	return open(c, bytes, (*batch.Bundle).Verify)
}

// OpenKept is OpenBundle for one that was asked for by its hash, and may be of an earlier era.
func OpenKept(c *identity.Cluster, bytes []byte) (*batch.Bundle, error) {
	return open(c, bytes, (*batch.Bundle).VerifyKept)
}

func open(c *identity.Cluster, bytes []byte, verify func(*batch.Bundle, *identity.Cluster) bool) (*batch.Bundle, error) {
	b, err := batch.ParseBundle(bytes)
	if err != nil {
		return nil, err
	}
	for i := range b.Batches {
		if !b.Batches[i].KnownUnder(c) {
			return nil, batch.ErrMalformed
		}
	}
	if !verify(b, c) {
		return nil, errBadSignature
	}
	return b, nil
}

// ChargedChecks counts the signatures of a bundle that its member's budget pays for.
func ChargedChecks(b *batch.Bundle) int {
	checks := 1
	for i := range b.Batches {
		if b.Batches[i].Small() {
			checks++
		}
		checks += b.Batches[i].CommitChecks()
	}
	return checks
}
