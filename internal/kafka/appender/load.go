package appender

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// list learns whose sequences the member's gateways hold under their names, as of some time or later. A name gets a new owner
// only with a new session, so it asks only for those since the last time. Callers that wait together share an answer.
//
// Another process's session that has stored no events could be for any owner. If it is older than one of this
// process's, it is fenced. A younger one is left to do the fencing, so that the two do not end each other.
func (a *Appender) list(ctx context.Context, needed time.Time) error {
	if err := a.listing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.listing.Release(1)
	if a.listedAt.After(needed) {
		return nil
	}
	client, asked := a.clients.Next(), time.Now()
	a.mu.Lock()
	youngest := a.youngest
	a.mu.Unlock()
	all, err := blocking.Of(client).Producers(ctx, client.Member(), a.listedTo)
	if err != nil {
		return err
	}
	var older []*slot
	settledTo, open := a.listedTo, false
	for _, p := range all {
		s, err := a.learn(ctx, p)
		switch {
		case err != nil:
			return err
		case s != nil && p.Session < youngest:
			older = append(older, s)
		case s != nil:
			open = true
		}
		if !open {
			settledTo = p.Session
		}
	}
	if err := a.fence(ctx, older); err != nil {
		return err
	}
	a.listedAt, a.listedTo = asked, settledTo
	return nil
}

// learn takes in a gateway's name, unless this process was the last to open it. It returns its slot if any owner may yet get it.
func (a *Appender) learn(ctx context.Context, p *wire.ProducerInfo) (unsettled *slot, err error) {
	if numberOf(p.Name) < 0 {
		return nil, nil
	}
	a.mu.Lock()
	s := a.slotNamed(p.Name)
	a.mu.Unlock()
	// The session may be this process's own, whose answer is still on its way.
	if err := s.opening.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.opening.Release(1)
	a.mu.Lock()
	defer a.mu.Unlock()
	if p.Session <= s.opened {
		return nil, nil
	}
	s.listed = cmp.Or(s.listed, p.Session)
	if s.lastUsed = time.Now().Add(-idleAfter); p.Open {
		s.lastUsed = time.Now().Add(-time.Duration(p.Idle))
	}
	if a.note(s, p.Cursor, p.Open); p.Open && (p.Batches == 0 || s.found.vacant()) {
		return s, nil
	}
	return nil, nil
}

// note takes in the cursor that the cluster has under a name. The appender must be locked.
func (a *Appender) note(s *slot, stored []byte, openElsewhere bool) {
	c := parseCursor(stored, s.listed)
	if c.sessions[0] > s.opened || c.vacant() && c != s.found { // another process wrote it
		a.memory.inherit(c.forgotten)
		a.loseTrack(c.owner)
	}
	if s.found, s.openElsewhere = c, openElsewhere; c.vacant() {
		return
	}
	for i := range stripeLanes {
		lane := int(c.owner.stripe)*stripeLanes + i
		if c.owner.epoch > 0 && c.saw(lane) {
			a.reach(c.owner, lane)
		}
	}
	// An owner may have two names, if released gateways ran side by side.
	if other := a.owners[c.owner]; other == nil || !other.taken && c.after(&other.found) {
		a.claim(s, c.owner)
	}
}

func (a *Appender) slotNamed(name string) *slot {
	if n := numberOf(name); n < a.maxSlots && name == a.prefix+strconv.Itoa(n) {
		return a.slot(n)
	}
	if a.borrowed[name] == nil {
		a.borrowed[name] = newSlot(name)
		a.borrowed[name].borrowed = true
	}
	return a.borrowed[name]
}

// numberOf returns N for a name of the form kafka.GATEWAY.N, and otherwise a negative number.
func numberOf(name string) int {
	n, err := strconv.Atoi(name[strings.LastIndex(name, ".")+1:])
	if err != nil || !strings.HasPrefix(name, namePrefix) || strings.Count(name, ".") < 2 {
		return -1
	}
	return n
}
