package client

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Every voter would have to keep a socket for every producer. So a client that only produces, through its member's
// relays, hangs up on all but f+1. One of those is honest, and tells it of any change. It then dials the rest
// again, as it does when it has anything to ask. See journal/decisions/producers-off-voters.md.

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
	return !encrypts && !hasGroups && len(c.calls)+len(c.polls)+len(c.queries)+len(c.waiters) == 0 && c.IsCurrent() && c.Loop.Now().Sub(c.troubled) > waryFor
}

func (c *Client) tick() {
	if quorum.Count(c.brokers, isUp) >= c.Trust.Cluster().Witnesses() {
		c.welcomed = c.Loop.Now()
	}
	if wakeWaiters(c); slices.ContainsFunc(c.brokers, isHungUp) {
		c.replaceWitness()
		return
	}
	c.failIfUnwelcome()
	c.follow()
	if c.idle++; !c.mayRest() {
		c.idle = 0
	} else if c.idle >= restAfter {
		c.hangUp()
	}
}

func isHungUp(b *broker) bool { return b.hungUp }

// hangUp keeps f+1 brokers, chosen at random.
func (c *Client) hangUp() {
	kept := 0
	for _, id := range c.Loop.Rand().Perm(len(c.brokers)) {
		if b := c.brokers[id]; isUp(b) && b.heard && kept < c.Trust.Cluster().Witnesses() {
			kept++
		} else {
			b.link.Close()
			b.hungUp, b.heard = true, false
		}
	}
}

// replaceWitness dials another broker if one of those that were kept is down.
func (c *Client) replaceWitness() {
	if quorum.Count(c.brokers, isUp) < c.Trust.Cluster().Witnesses() {
		order := c.Loop.Rand().Perm(len(c.brokers))
		c.redial(order[slices.IndexFunc(order, func(id int) bool { return c.brokers[id].hungUp })])
	}
}

func (c *Client) redial(id int) {
	if b := c.brokers[id]; b.hungUp {
		b.link, b.hungUp = c.dial(wire.Seat(id)), false
	}
}
