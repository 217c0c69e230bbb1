package client

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Every voter would have to keep a socket for every producer. So a client that only produces hangs up on them
// while its member's relays tell it of changes, and dials them again when it has anything to ask. A relay's word only
// ever wakes it: all that it believes is still proved by the brokers, whom it asks at each renewal of a session.
// See journal/decisions/producers-off-voters.md.

// The brokers are kept for restAfter ticks from the last use. After trouble with a relay they are
// kept for waryFor, since the cause may be a shortage of processors, which handshakes would add to.
const restAfter, waryFor = 3, time.Minute

// mayRest reports whether the client has no use for its connections.
func (c *Client) mayRest() bool {
	if len(c.watchers) == 0 || slices.ContainsFunc(c.watchers, func(w *watcher) bool { return w.informed == nil || !w.informed() }) {
		return false
	}
	// Relays do not hear of the member's own groups. A former reader could read what is encrypted before its going is known.
	cluster := c.Trust.Cluster()
	encrypts := slices.ContainsFunc(cluster.Config.Topics, func(t *wire.Topic) bool {
		return cluster.PrivateUnder(cluster.Rules(), t) && cluster.MayWrite(c.Credential.Member, wire.TopicID(t.Id)) && c.Credential.Peer.Denial(identity.KindTopic, t.Name) == nil
	})
	hasGroups := slices.ContainsFunc(c.brokers, func(b *broker) bool { return b.own > 0 })
	return !encrypts && !hasGroups && len(c.calls)+len(c.polls)+len(c.queries) == 0 && c.IsCurrent() && c.Loop.Now().Sub(c.troubled) > waryFor
}

func (c *Client) restIfIdle() {
	if c.idle++; !c.mayRest() {
		c.idle = 0
	} else if c.idle == restAfter {
		c.hangUp()
	}
}

func (c *Client) hangUp() {
	if c.ticker != nil {
		c.ticker.Stop()
		c.ticker = nil
	}
	for _, b := range c.brokers {
		b.link.Close()
	}
}
