package appender

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallyway/tallylog"
)

// slot is one producer name.
type slot struct {
	name string
	// These are under Appender.mu.
	owner    owner
	users    int
	lastUsed time.Time

	turn    *semaphore.Weighted // guards session
	session *session            // nil while closed
}

func newSlot(name string) *slot {
	return &slot{name: name, lastUsed: time.Now(), turn: semaphore.NewWeighted(1)}
}

// use returns an owner's slot, which stays its own until done is called.
func (a *Appender) use(ctx context.Context, o owner, sequence int32) (*slot, error) {
	if err := a.load(ctx); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.owners[o]
	if s == nil {
		if sequence != 0 {
			return nil, fmt.Errorf("sequence %d is of a producer that this gateway does not know: %w", sequence, kerr.UnknownProducerID)
		}
		if s = a.spare(); s == nil {
			return nil, fmt.Errorf("all %d of the gateway's producer names are busy: %w", maxSlots, kerr.NotEnoughReplicas)
		}
		delete(a.owners, s.owner)
		s.owner, a.owners[o] = o, s
	}
	s.users++
	return s, nil
}

func (a *Appender) done(s *slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.users--
	s.lastUsed = time.Now()
}

func (s *slot) idle() bool { return s.users == 0 && time.Since(s.lastUsed) >= idleAfter }

// spare returns a new slot or, when there are no more, the one that has been idle longest.
func (a *Appender) spare() (oldest *slot) {
	if len(a.slots) < maxSlots {
		return a.slot(len(a.slots))
	}
	for _, s := range a.slots {
		if s.idle() && (oldest == nil || s.lastUsed.Before(oldest.lastUsed)) {
			oldest = s
		}
	}
	return oldest
}

func (a *Appender) slot(number int) *slot {
	for len(a.slots) <= number {
		a.slots = append(a.slots, newSlot(a.prefix+strconv.Itoa(len(a.slots))))
	}
	return a.slots[number]
}

func (a *Appender) loaded() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.owners != nil
}

// load learns, once, whose sequences the names hold.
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
	for _, p := range names {
		s, c := a.slot(a.number(p.Name)), parseCursor(p.Cursor)
		s.owner, s.lastUsed = c.owner(), time.Now()
		a.owners[s.owner] = s
	}
	return nil
}

// settle lists the gateway's names, oldest first. It fences those that are still open,
// since a batch of theirs that is on its way could yet give one a new owner.
func (a *Appender) settle(ctx context.Context) ([]tallylog.ProducerInfo, error) {
	client := a.clients.Next()
	names, err := client.Producers(ctx, client.Member())
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(p tallylog.ProducerInfo) bool { return a.number(p.Name) < 0 })
	var fencing errgroup.Group
	fencing.SetLimit(settleAtOnce)
	for i := range names {
		if name := &names[i]; name.Open {
			fencing.Go(func() error {
				p, err := client.OpenProducer(ctx, name.Name)
				if err != nil {
					return err
				}
				name.Cursor = p.Cursor()
				return p.Close(ctx)
			})
		}
	}
	return names, fencing.Wait()
}

// number returns that of the slot with a name, or -1.
func (a *Appender) number(name string) int {
	digits, ours := strings.CutPrefix(name, a.prefix)
	if n, err := strconv.Atoi(digits); ours && err == nil && n < maxSlots {
		return n
	}
	return -1
}
