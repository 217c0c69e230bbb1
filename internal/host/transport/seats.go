package transport

import (
	"cmp"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// party is the callers whose connections are counted together on all channels, since TLS keeps
// some tens of KiB for each. A member's clients cannot use up those of its admins or its broker.
type party struct {
	Account
	broker bool
}

func (ch Channel) partyOf(peer identity.Peer) party {
	return party{ch.AccountOf(peer), peer.Roles.Has(identity.Broker)}
}

func (p party) checkConns(open int) error {
	limit := 3 * DefaultConns // a worker has one each for requests, heartbeats and events
	switch {
	case p.broker:
		limit = DefaultConns / 4
	case p.Admins:
		limit = DefaultConns
	}
	if open >= limit {
		return fmt.Errorf("a member's callers of this kind may have %d connections to this server", limit)
	}
	return nil
}

// reservedKeys is how many admin keys of a member can have a connection in one channel's reserve.
const reservedKeys = 16

// reserve is an account for one connection of each admin's key. The thief of one such key can
// use up all that the admins share, and another must still get through to revoke it.
type reserve struct {
	*account
	keys map[identity.PublicKey]bool
}

// seat gives an admitted caller its account, unless its member has too many connections.
func (t *TLS) seat(c *tlsConn, s *service) error {
	party, own, key := s.channel.partyOf(c.peer), s.reserves[c.peer.Member], c.peer.Key
	t.mu.Lock()
	defer t.mu.Unlock()
	if party.Admins && !own.keys[key] && len(own.keys) < min(reservedKeys, cmp.Or(s.channel.Conns, DefaultConns)) {
		c.account, own.keys[key], t.seats[c] = own.account, true, func() { delete(own.keys, key) }
		return nil
	}
	c.account = s.accounts[party.Account]
	open := int(c.account.conns.Load())
	if party.Admins {
		open += len(own.keys)
	}
	if err := cmp.Or(s.channel.CheckConns(open), party.checkConns(t.callers[party])); err != nil {
		return err
	}
	t.callers[party]++
	t.seats[c] = func() { t.callers[party]-- }
	return nil
}

func (t *TLS) unseat(c *tlsConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if giveUp := t.seats[c]; giveUp != nil {
		giveUp()
		delete(t.seats, c)
	}
}
