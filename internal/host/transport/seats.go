package transport

import (
	"cmp"
	"container/list"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// party is the callers whose connections are counted together on all channels, and share a purse.
// A member's clients cannot use up those of its admins or its broker.
type party struct {
	Account
	broker      bool
	participant bool
}

func (ch Channel) partyOf(peer identity.Peer) party {
	return party{Account: ch.AccountOf(peer), broker: peer.Roles.Has(identity.Broker)}
}

// checkAllowance returns an error if a participant's party has all the connections that it was voted.
func checkAllowance(open int, allowance *wire.Allowance) error {
	if allowance != nil && open >= int(allowance.Connections) {
		return fmt.Errorf("a member's callers of this kind may have %d connections to this server", allowance.Connections)
	}
	return nil
}

func (p party) inCrowd() int {
	if p.participant {
		return 1
	}
	return 0
}

// fellows are a party's open connections on all channels, oldest first. Those of producers that
// may just be waiting for news give way to the rest, since a worker that is cut off loses its lanes.
type fellows struct {
	needed, spare list.List
	purse         *purse
}

func (f *fellows) Len() int { return f.needed.Len() + f.spare.Len() }

func (f *fellows) listFor(c *tlsConn, ch Channel) *list.List {
	if ch.Callers == identity.Anyone && c.errand == ordinary && c.peer.Roles.Has(identity.Producer) && !c.peer.Roles.Has(identity.Relay) {
		return &f.spare
	}
	return &f.needed
}

func (f *fellows) firstToGo() *tlsConn {
	return cmp.Or(f.spare.Back(), f.needed.Back()).Value.(*tlsConn)
}

// reservedKeys is how many admin keys of a member can have a connection in one channel's reserve.
const reservedKeys = 16

// reserve is an account for one connection of each admin's key. The thief of one such key can
// use up all that the admins share, and another must still get through to revoke it.
type reserve struct {
	*account
	keys map[identity.PublicKey]*tlsConn
}

// olderThan returns the connection with the oldest certificate, if a caller's is newer. No thief of keys can get a newer one.
func (r *reserve) olderThan(caller identity.Peer) (oldest *tlsConn) {
	for _, c := range r.keys {
		if c.peer.NotBefore < caller.NotBefore {
			oldest, caller = c, c.peer
		}
	}
	return oldest
}

// seat gives an admitted caller its account, unless its member has too many connections.
func (t *TLS) seat(c *tlsConn, s *service) error {
	t.mu.Lock()
	ousted, err := t.place(c, s)
	t.mu.Unlock()
	if ousted != nil {
		t.oust(ousted, errNoDescriptors)
	}
	return err
}

// oust closes a caller's connection, which may not have started yet.
func (t *TLS) oust(c *tlsConn, reason error) {
	t.mu.Lock()
	started := t.conns[c]
	t.mu.Unlock()
	if started {
		c.abort(reason)
	} else {
		c.socket.close()
	}
}

// place returns the connection that must be closed to make room, if any. The caller holds the lock.
func (t *TLS) place(c *tlsConn, s *service) (ousted *tlsConn, err error) {
	party, key := s.channel.partyOf(c.peer), c.peer.Key
	allowance := t.config.Trust.Cluster().Allowance(c.peer.Member)
	party.participant = allowance != nil
	own := s.reserves.OrNew(c.peer.Member, func() *reserve { return &reserve{newAccount(s.channel.Up), map[identity.PublicKey]*tlsConn{}} })
	mayReserve := party.Admins && !party.participant && own.keys[key] == nil
	takeReserve := func() {
		c.account, own.keys[key] = own.account, c
		t.takeSeat(c, &t.holdingOf(c.peer.Member).purses[reservesPurse], func() { delete(own.keys, key) })
	}
	if mayReserve && len(own.keys) < min(reservedKeys, cmp.Or(s.channel.Conns, DefaultConns)) {
		ousted, _ = t.makeRoom(party, 0) // a reserve is small, so it can do without
		takeReserve()
		return ousted, nil
	}
	if s.accounts[party.Account] == nil {
		if s.accounts[party.Account] = newAccount(s.channel.Up); party.participant {
			s.accounts[party.Account] = newSmallAccount(s.channel)
		}
	}
	c.account = s.accounts[party.Account]
	open := int(c.account.conns.Load())
	if party.Admins {
		open += len(own.keys)
	}
	if t.callers[party] == nil {
		t.callers[party] = &fellows{purse: t.purseOf(party)}
	}
	others := t.callers[party]
	peers := others.listFor(c, s.channel)
	tooMany := s.channel.CheckConns(open)
	if err = cmp.Or(tooMany, checkAllowance(others.Len(), allowance), t.checkMemory(others.purse)); err == nil {
		ousted, err = t.makeRoom(party, others.Len()+1)
	}
	if err != nil && peers == &others.needed && others.spare.Len() > 0 && (tooMany == nil || others.firstToGo().account == c.account) {
		ousted, err = others.firstToGo(), nil
		t.giveUpSeat(ousted)
	}
	if older := own.olderThan(c.peer); err != nil && mayReserve && older != nil {
		t.giveUpSeat(older)
		takeReserve()
		return older, nil
	}
	if err == nil {
		entry := peers.PushBack(c)
		t.crowd += party.inCrowd()
		t.takeSeat(c, others.purse, func() {
			peers.Remove(entry)
			t.crowd -= party.inCrowd()
		})
	}
	return ousted, err
}

// takeSeat counts a caller in a purse, which may be nil, until it leaves. The caller holds the lock.
func (t *TLS) takeSeat(c *tlsConn, p *purse, leave func()) {
	if c.socket.purse, t.seats[c] = p, leave; p != nil {
		p.conns.Add(1)
		t.seats[c] = func() {
			p.conns.Add(-1)
			leave()
		}
	}
}

// makeRoom unseats a caller if descriptors are short: one of the party that has most, if that is over so many.
// Participants are many and small, so once they have half, only they make room, and for any other caller.
func (t *TLS) makeRoom(caller party, over int) (ousted *tlsConn, _ error) {
	if len(t.seats) < t.config.Limit().forCallers() {
		return nil, nil
	}
	crowded := t.crowd > 0 && 2*t.crowd >= len(t.seats)
	if crowded && !caller.participant {
		over = 0
	}
	for p, conns := range t.callers {
		if conns.Len() > over && (p.participant || !crowded) {
			over, ousted = conns.Len(), conns.firstToGo()
		}
	}
	if ousted == nil {
		return nil, errNoDescriptors
	}
	t.giveUpSeat(ousted)
	return ousted, nil
}

// seatDial counts a dial from before it has a socket, which it may hold for long without an answer.
func (t *TLS) seatDial(c *tlsConn) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.seats) >= t.config.Limit().forDials() {
		return errNoDescriptors
	}
	t.seats[c] = func() {}
	return nil
}

func (t *TLS) unseat(c *tlsConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.giveUpSeat(c)
}

func (t *TLS) giveUpSeat(c *tlsConn) {
	if giveUp := t.seats[c]; giveUp != nil {
		giveUp()
		delete(t.seats, c)
	}
}
