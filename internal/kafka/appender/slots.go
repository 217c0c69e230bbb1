package appender

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/semaphore"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// slot is one producer name.
type slot struct {
	name string
	// borrowed is set for another gateway's name, which serves only the owner that it has.
	borrowed bool
	opening  *semaphore.Weighted // held while this process opens the name

	// These are under Appender.mu.
	// These are the name's last session when it was first listed, and the last that this process opened.
	listed, opened uint64
	openElsewhere  bool    // another process had a later one open
	claims         []owner // the last to open the name, and any who are about to take it over
	found          cursor  // as it was last listed or opened
	taken          bool    // this process has given it to an owner
	users          int
	lastUsed       time.Time

	turn    *semaphore.Weighted // guards session while there are users
	session *session            // nil until it is first opened
}

func newSlot(name string) *slot {
	return &slot{name: name, opening: semaphore.NewWeighted(1), turn: semaphore.NewWeighted(1)}
}

// use returns the slot that a batch's owner has a claim to. The caller must call done.
func (a *Appender) use(b records.Batch) (*slot, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.memory.renumbered(b) {
		return nil, errForgotten
	}
	o := ownerOf(b)
	s := a.owners[o]
	if s == nil {
		if _, err := a.memory.recall(b); err != nil {
			return nil, err
		}
		if s = a.spare(); s == nil {
			return nil, fmt.Errorf("all %d of the gateway's producer names have batches on their way: %w", a.maxSlots, kerr.NotEnoughReplicas)
		}
		a.claim(s, o)
	}
	s.taken = true
	s.users++
	return s, nil
}

// usePlain is use for a topic's producers that are not idempotent.
func (a *Appender) usePlain(topic string) *slot {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.plain[topic] == nil {
		a.plain[topic] = newSlot("")
	}
	a.plain[topic].users++
	return a.plain[topic]
}

func (a *Appender) done(s *slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.users--
	s.lastUsed = time.Now()
}

func (a *Appender) claim(s *slot, o owner) { s.claims, a.owners[o] = append(s.claims, o), s }

func (a *Appender) claims(s *slot, o owner) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.owners[o] == s
}

func (a *Appender) dropClaims(s *slot) {
	for _, o := range s.claims {
		if a.owners[o] == s {
			delete(a.owners, o)
		}
	}
	s.claims = nil
}

// vacate moves another owner's cursor from a name that has just been opened into memory. The new owner may never
// write, and a cursor that was left behind would pass for the latest once its owner's next one is gone.
func (a *Appender) vacate(ctx context.Context, s *slot, p *tallylog.Producer, found cursor, o owner) error {
	if s.borrowed || found.vacant() || found.owner == o {
		return nil
	}
	a.mu.Lock()
	a.memory.retire(found)
	vacant := cursor{forgotten: a.memory.nameless}
	s.found = vacant
	a.mu.Unlock()
	pending, err := p.Send(ctx, vacant.appendTo(nil))
	if err == nil {
		_, err = pending.Wait(ctx)
	}
	return err
}

// takeOver gives a slot to a batch's owner, once its name has been opened and vacated, and other processes are excluded.
// It returns the cursor to go on from. Only now may an earlier owner look for another name.
func (a *Appender) takeOver(s *slot, found cursor, b records.Batch) (c cursor, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.dropClaims(s)
	o := ownerOf(b)
	if found.vacant() || found.owner != o {
		found = cursor{}
	}
	if c, _ = a.memory.retired.Peek(o); !c.after(&found) {
		c = found
	}
	switch other := a.holderOfLater(o, c); {
	case other != nil:
		a.claim(other, o)
		return c, errClaimLost
	case !found.vacant():
	case s.borrowed:
		return c, errClaimLost
	default:
		if c, err = a.memory.recall(b); err != nil {
			return c, err
		}
	}
	a.claim(s, o)
	c.forgotten.extend(a.memory.nameless)
	return c, nil
}

// holderOfLater returns the name that was found with an owner's latest cursor, if that is later than a known one.
func (a *Appender) holderOfLater(o owner, latest cursor) (holder *slot) {
	for _, s := range a.named() {
		if s.found.owner == o && s.found.after(&latest) {
			holder, latest = s, s.found
		}
	}
	return holder
}

func (a *Appender) named() []*slot {
	return slices.AppendSeq(slices.Clone(a.slots), maps.Values(a.borrowed))
}

// quiet reports whether closing the slot's session would cut nothing short.
func (s *slot) quiet() bool { return s.users == 0 && (s.session == nil || s.session.settled()) }

// spare returns a new slot or, when there are no more, the quiet one that was used longest ago. It passes over owners with
// records that are dated ahead, for up to half the names: a horizon that took in their dates would cover every record of the present.
func (a *Appender) spare() *slot {
	if len(a.slots) < a.maxSlots {
		return a.slot(len(a.slots))
	}
	var oldest, soonest *slot
	ahead, now := 0, time.Now().UnixMilli()
	for _, s := range a.slots {
		switch {
		case !s.quiet():
		case s.newest() > now:
			if ahead++; soonest == nil || s.newest() < soonest.newest() {
				soonest = s
			}
		case oldest == nil || s.lastUsed.Before(oldest.lastUsed):
			oldest = s
		}
	}
	if oldest == nil || ahead > a.maxSlots/2 {
		return soonest
	}
	return oldest
}

// newest returns the latest timestamp among the records of a quiet slot's owner.
func (s *slot) newest() int64 {
	if s.session == nil {
		return s.found.newest
	}
	return max(s.found.newest, s.session.cursor.newest)
}

func (a *Appender) slot(number int) *slot {
	for len(a.slots) <= number {
		a.slots = append(a.slots, newSlot(a.prefix+strconv.Itoa(len(a.slots))))
	}
	return a.slots[number]
}

// closeIf closes the sessions of some slots.
func (a *Appender) closeIf(due func(*slot) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range slices.AppendSeq(a.named(), maps.Values(a.plain)) {
		if due(s) {
			a.close(s.session)
		}
	}
}
