package appender

import (
	"context"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// list learns whose sequences the member's gateways hold under their names, as of some time or later. A name gets a new owner
// only with a new session, so it asks only for those since the last time. Callers that wait together share an answer.
func (a *Appender) list(ctx context.Context, needed time.Time) error {
	if err := a.listing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.listing.Release(1)
	if a.listedAt.After(needed) {
		return nil
	}
	client, asked := a.clients.Next(), time.Now()
	all, err := blocking.Of(client).Producers(ctx, client.Member(), a.listedTo)
	if err != nil {
		return err
	}
	names := a.others(all)
	if err := a.settle(ctx, names); err != nil {
		return err
	}
	if a.listedAt = asked; len(all) > 0 {
		a.listedTo = all[len(all)-1].Session
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for s, p := range names {
		a.learn(s, p)
	}
	return nil
}

// others picks out the gateways' names, but for those that this process has taken for its own owners.
func (a *Appender) others(all []*wire.ProducerInfo) map[*slot]*wire.ProducerInfo {
	a.mu.Lock()
	defer a.mu.Unlock()
	names := map[*slot]*wire.ProducerInfo{}
	for _, p := range all {
		if numberOf(p.Name) >= 0 {
			if s := a.slotNamed(p.Name); s.borrowed || !s.taken {
				names[s] = p
			}
		}
	}
	return names
}

// settle fences others' open sessions that have stored no events, since a batch that is on its way could yet give a name a new owner.
func (a *Appender) settle(ctx context.Context, names map[*slot]*wire.ProducerInfo) error {
	var fencing errgroup.Group
	fencing.SetLimit(openAtOnce)
	for s, name := range names {
		c, _ := parseCursor(name.Cursor, name.Session)
		if name.Open && (name.Batches == 0 || c.vacant()) && name.Session != s.opened.Load() {
			fencing.Go(func() error {
				p, err := a.openName(ctx, s)
				if err == nil {
					name.Cursor = p.Cursor()
					a.close(&session{producer: p})
				}
				return err
			})
		}
	}
	return fencing.Wait()
}

// learn takes in a settled name. The appender must be locked.
func (a *Appender) learn(s *slot, p *wire.ProducerInfo) {
	s.listed.CompareAndSwap(0, p.Session)
	s.listedOpen.Store(p.Open)
	if s.lastUsed = time.Now().Add(-idleAfter); p.Open {
		s.lastUsed = time.Now().Add(-time.Duration(p.Idle))
	}
	c, _ := parseCursor(p.Cursor, p.Session)
	if a.memory.inherit(c.forgotten); c.vacant() {
		return
	}
	for i := range stripeLanes {
		if c.owner.epoch > 0 && c.saw(i) {
			a.reach(c.owner, int(c.owner.stripe)*stripeLanes+i)
		}
	}
	// An owner may have two names, if gateways ran side by side.
	s.found = c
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
