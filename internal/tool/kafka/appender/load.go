package appender

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
)

func (a *Appender) loaded() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.owners != nil
}

// load learns, once, whose sequences the names hold. It takes in those of the member's
// other gateways too, since one of them may be this one under an earlier name.
func (a *Appender) load(ctx context.Context) error {
	if a.loaded() {
		return nil
	}
	if err := a.loading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.loading.Release(1)
	if a.loaded() {
		return nil
	}
	names, err := a.settle(ctx)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.owners = map[owner]*slot{}
	latest := map[owner]cursor{}
	for _, p := range names {
		s := a.slotNamed(p.Name)
		s.listed, s.lastUsed = p.Session, time.Now().Add(-idleAfter)
		if p.Open {
			s.lastUsed = time.Now().Add(-p.Idle.Duration)
		}
		c, ok := parseCursor(p.Cursor, p.Session)
		a.memory.inherit(c.forgotten)
		// An owner may have two names, if gateways ran side by side.
		if other := latest[c.owner]; ok && c.after(&other) {
			latest[c.owner] = c
			a.claim(s, c.owner)
		}
	}
	return nil
}

// settle lists the names of the member's gateways, oldest first. It fences the open ones
// that have stored no events, since a batch that is on its way could yet give one a new owner.
func (a *Appender) settle(ctx context.Context) ([]tallylog.ProducerInfo, error) {
	client := a.clients.Next()
	names, err := client.Producers(ctx, client.Member())
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(p tallylog.ProducerInfo) bool { return numberOf(p.Name) < 0 })
	var fencing errgroup.Group
	fencing.SetLimit(openAtOnce)
	for i := range names {
		name := &names[i]
		if c, _ := parseCursor(name.Cursor, name.Session); name.Open && (name.Batches == 0 || c.vacant()) {
			fencing.Go(func() error {
				p, err := client.OpenProducer(ctx, name.Name)
				if err == nil {
					name.Cursor = p.Cursor()
					a.close(&session{producer: p})
				}
				return err
			})
		}
	}
	return names, fencing.Wait()
}

func (a *Appender) slotNamed(name string) *slot {
	if n := numberOf(name); n < a.maxSlots && name == a.prefix+strconv.Itoa(n) {
		return a.slot(n)
	}
	s := newSlot(name)
	s.borrowed, a.borrowed = true, append(a.borrowed, s)
	return s
}

// numberOf returns N for a name of the form kafka.GATEWAY.N, and otherwise a negative number.
func numberOf(name string) int {
	n, err := strconv.Atoi(name[strings.LastIndex(name, ".")+1:])
	if err != nil || !strings.HasPrefix(name, namePrefix) || strings.Count(name, ".") < 2 {
		return -1
	}
	return n
}
