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
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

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
