// Package appender appends Kafka producers' batches, and stores an idempotent
// producer's retry once, whichever gateway of the same name took the first try.
//
// It keeps no state of its own. Each stripe of lanes that a Kafka producer writes has a
// named Tallylog producer, whose cursor holds the stripe's next sequences. The cluster
// stores the cursor with the events or not at all, and opening the name again settles both.
//
// Callers must append one connection's batches in the order that they came.
package appender

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// maxSlots bounds the names used, since the cluster keeps each for good.
	maxSlots = 2048
	// idleAfter is when a slot's session closes. From then on its name may be reused.
	idleAfter = 2 * time.Minute
	// settleAtOnce is how many of an earlier gateway's sessions are fenced at a time.
	settleAtOnce = 64
)

// Appender is safe for concurrent use.
type Appender struct {
	clients *pool.Pool
	prefix  string
	plain   *slot // shared by all producers that are not idempotent
	closing sync.WaitGroup

	loading *semaphore.Weighted // a lock that can be waited for with a context
	mu      sync.Mutex
	owners  map[owner]*slot // nil until loaded
	slots   []*slot
}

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

// New returns the appender of the gateway with that name. The caller must Run it.
func New(clients *pool.Pool, gateway string) *Appender {
	return &Appender{clients: clients, prefix: "kafka." + gateway + ".", plain: newSlot(""), loading: semaphore.NewWeighted(1)}
}

// Append copies a batch to be sent. It blocks only while the buffer is full or a session opens.
func (a *Appender) Append(ctx context.Context, b records.Batch) (Receipt, error) {
	s, o := a.plain, owner{}
	if b.ProducerID >= 0 {
		o = ownerOf(b)
		var err error
		if s, err = a.use(ctx, o, b.Sequence); err != nil {
			return Receipt{}, err
		}
		defer a.done(s)
	}
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return Receipt{}, err
	}
	defer s.turn.Release(1)
	if err := a.open(ctx, s, o); err != nil {
		return Receipt{}, err
	}
	if s == a.plain {
		return s.session.send(ctx, b.Events, false)
	}
	return s.session.appendOnce(ctx, b)
}

// open makes sure that the slot has a working session for an owner.
func (a *Appender) open(ctx context.Context, s *slot, o owner) error {
	if s.session != nil && !s.session.failed.Load() && s.session.cursor.owner() == o {
		return nil
	}
	a.close(s)
	p, err := a.clients.Next().OpenProducer(ctx, s.name)
	if err != nil {
		return err
	}
	s.session = &session{producer: p, cursor: parseCursor(p.Cursor()), recent: map[int]*history{}}
	if s.session.cursor.owner() != o {
		s.session.cursor = cursor{}
		copy(s.session.cursor[:], o[:])
	}
	return nil
}

func (a *Appender) close(s *slot) {
	if s.session != nil {
		a.closing.Go(s.session.close)
		s.session = nil
	}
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

// Run closes idle sessions until ctx ends, and then all. Append must not be running by then.
func (a *Appender) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(idleAfter):
		}
		a.mu.Lock()
		for _, s := range a.slots {
			if s.idle() || ctx.Err() != nil {
				a.close(s)
			}
		}
		a.mu.Unlock()
	}
	a.close(a.plain)
	a.closing.Wait()
}
