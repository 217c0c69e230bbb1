// Package appender appends Kafka producers' batches. It stores an idempotent producer's
// retry once and answers it with the true offset, whichever of the member's gateways took
// the first try. Where it cannot tell whether a batch is stored, it refuses.
//
// It keeps nothing on disk. Each stripe of lanes that a Kafka producer writes has a
// named Tallylog producer, whose cursor holds the stripe's next sequences. The cluster
// stores the cursor with the events or not at all, and opening the name again settles both.
// A gateway that opens a name also fences that stripe at the others, as [Appender.exclude] says.
//
// Callers must append one connection's batches in the order that they came.
package appender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	namePrefix = "kafka."
	// maxSlots bounds the names used, since the cluster keeps each for good.
	maxSlots = 2048
	// openAtOnce is how many sessions are opened at a time.
	openAtOnce = 64
	// idleAfter is when a slot's session closes.
	idleAfter = 2 * time.Minute
)

var (
	// ErrGap means that a batch was not stored because earlier ones of its lane are missing.
	ErrGap = errors.New("leaves a gap")
	// errClaimLost means that the slot went to another owner or session first.
	errClaimLost = errors.New("the producer name has another owner")
	// errRemade is trouble that clients retry, and their keys are then checked again.
	errRemade = errors.New("the topic was made again after a recovery, with another number of lanes")
	// Kafka's answer has only the first offset, and only one send's offsets are sure to follow it.
	errTooLarge = fmt.Errorf("a batch may have %d records and just under %d MiB, decompressed and with %d bytes more for each record, and what a private topic adds to each: %w",
		batch.MaxEvents, batch.MaxBytes>>20, lane.EventOverhead, kerr.MessageTooLarge)
)

// Appender is safe for concurrent use.
type Appender struct {
	clients  *pool.Pool
	prefix   string
	maxSlots int
	finder   *finder
	closing  sync.WaitGroup

	listing *semaphore.Weighted // a lock that can be waited for with a context, over the next two
	// The member's producers were last listed as of this time, and are settled up to this session.
	listedAt time.Time
	listedTo uint64

	mu       sync.Mutex
	youngest uint64 // the last session that was opened for an owner
	owners   map[owner]*slot
	slots    []*slot
	borrowed map[string]*slot // by name
	// plain serves the producers that are not idempotent, by topic, since a refusal ends a session.
	plain     map[string]*slot
	courses   *simplelru.LRU[courseKey, *course]
	abandoned map[laneKey]*abandoned
	memory    *memory
}

// New returns the appender of the gateway with that name. The caller must Run it.
func New(clients *pool.Pool, gateway string) *Appender {
	courses, _ := simplelru.NewLRU[courseKey, *course](maxCourses, nil) // it fails only for no size
	return &Appender{
		clients: clients, prefix: namePrefix + gateway + ".", maxSlots: maxSlots,
		finder: newFinder(clients), listing: semaphore.NewWeighted(1), memory: newMemory(maxRetired), courses: courses,
		owners: map[owner]*slot{}, borrowed: map[string]*slot{}, plain: map[string]*slot{}, abandoned: map[laneKey]*abandoned{},
	}
}

// NewProducer returns the id for an idempotent producer.
func (a *Appender) NewProducer() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.memory.newID()
}

// Append copies a batch to be sent. It blocks only while the buffer is full, a session
// opens or may yet be fenced, or the lane is read for an earlier try.
func (a *Appender) Append(ctx context.Context, b records.Batch) (Receipt, error) {
	switch {
	case a.fit(b.Events) < len(b.Events):
		return Receipt{}, errTooLarge
	case b.ProducerID < 0:
		return a.AppendInParts(ctx, b, nil)
	}
	for {
		if r, err := a.appendOnce(ctx, b); !errors.Is(err, errClaimLost) && !a.fencedAtOnce(ctx, r) {
			return r, err
		}
	}
}

// Start is an idempotent producer's first batch in a lane.
type Start struct {
	records.Numbering
	Topic string
	Lane  int
}

// Prepare opens side by side the sessions that some batches will need, which Append would open
// one after another. It leaves every failure, and every producer that may be forgotten, to Append.
func (a *Appender) Prepare(ctx context.Context, starts []Start) {
	if len(starts) < 2 || len(a.unnamed(starts)) == 0 || a.list(ctx, time.Now()) != nil {
		return
	}
	var opening errgroup.Group
	opening.SetLimit(openAtOnce)
	for _, b := range a.unnamed(starts) {
		opening.Go(func() error { return a.inSession(ctx, b, func(*session) error { return nil }) })
	}
	_ = opening.Wait()
}

// unnamed returns a batch for each owner that has no name, and cannot have been forgotten.
func (a *Appender) unnamed(starts []Start) map[owner]records.Batch {
	unnamed := map[owner]records.Batch{}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range starts {
		// With no timestamp, it counts as older than any horizon.
		b := records.Batch{Numbering: s.Numbering, Events: []tallylog.Event{{Topic: s.Topic, Lane: &s.Lane}}}
		if o := ownerOf(b); a.owners[o] == nil && !a.memory.mayHaveForgotten(b) {
			unnamed[o] = b
		}
	}
	return unnamed
}

// AppendInParts is Append for any number of one topic's events that will not be retried. Other events
// may fall between the parts, so the receipt's offset is the last part's. If skip is set,
// it is told of each event that encryption makes too large, and the others are appended.
func (a *Appender) AppendInParts(ctx context.Context, b records.Batch, skip func(error)) (r Receipt, err error) {
	events := b.Events
	if len(events) == 0 {
		return Receipt{}, nil
	}
	s := a.usePlain(events[0].Topic)
	defer a.done(s)
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return Receipt{}, err
	}
	defer s.turn.Release(1)
	// Nobody may have waited for the send that ended the session.
	if !s.session.working() || s.session.lastFailed() {
		a.close(s.session)
		if s.session, err = a.openSession(ctx, ""); err != nil {
			return Receipt{}, err
		}
	}
	err = s.session.checkLanes(ctx, b)
	for len(events) > 0 && err == nil {
		switch n := a.fit(events); {
		case n > 0:
			r, err = s.session.send(ctx, events[:n], 0, nil)
			events = events[n:]
		case skip != nil:
			skip(fmt.Errorf("a record has %d bytes, and with what a private topic adds the most is %d: %w", events[0].Size(), tallylog.MaxEventSize, kerr.MessageTooLarge))
			events = events[1:]
		default:
			return Receipt{}, errTooLarge
		}
	}
	return r, err
}

func (a *Appender) appendOnce(ctx context.Context, b records.Batch) (r Receipt, err error) {
	o, lane := ownerOf(b), *b.Events[0].Lane
	a.mu.Lock()
	c, named := a.reach(o, lane), a.owners[o] != nil
	a.mu.Unlock()
	if !named {
		// Another of the member's gateways may have taken the first try.
		if err := a.list(ctx, time.Now()); err != nil {
			return r, err
		}
	}
	var ended []cursor
	var endedFor *session
	if c.mayRepeat(b) {
		if err = a.inSession(ctx, b, func(s *session) error { endedFor = s; return nil }); err != nil {
			return r, err
		}
		if ended, err = a.outwaitEarlierEpochs(ctx, b); err != nil {
			return r, err
		}
		if !c.blindTo(b) {
			ended = nil
		}
	}
	err = a.inSession(ctx, b, func(s *session) (err error) {
		if endedFor != s && c.mayRepeat(b) {
			return errClaimLost
		}
		if err = a.admit(ctx, s, b); err == nil {
			r, err = s.appendOnce(ctx, b, c, ended, a.finder)
		}
		return err
	})
	return r, err
}

// admit refuses a batch whose lane may have had sequences that the cursor lacks.
func (a *Appender) admit(ctx context.Context, s *session, b records.Batch) error {
	c, lane := &s.cursor, *b.Events[0].Lane
	if !c.partial {
		return nil
	}
	behind, ok := c.stored(lane, b.Sequence)
	if c.saw(lane) {
		if ok && behind == 0 && a.mayBeOvertaken(c, b) {
			return a.admitRedated(ctx, s, b)
		}
		return nil
	}
	if ok && behind > 0 && newestOf(b.Events) <= c.newest {
		return nil // the count may have just wrapped, which only the lane can show
	}
	a.mu.Lock()
	err := a.memory.admitAsFirst(b)
	a.mu.Unlock()
	if err != nil || !b.Redated {
		return err
	}
	return a.admitRedated(ctx, s, b)
}

// inSession calls f with sole use of the session of a batch's owner, which it opens if need be.
func (a *Appender) inSession(ctx context.Context, b records.Batch, f func(*session) error) error {
	s, err := a.use(b)
	if err != nil {
		return err
	}
	defer a.done(s)
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turn.Release(1)
	o := ownerOf(b)
	if !a.claims(s, o) {
		return errClaimLost
	}
	if !s.session.working() || s.session.cursor.owner != o || a.outdated(s.session) {
		if err := a.open(ctx, s, b); err != nil {
			return err
		}
		if a.outdated(s.session) {
			return errClaimLost // the opening brought news of a recovery
		}
	}
	if err = f(s.session); errors.Is(err, ErrGap) {
		return cmp.Or(a.checkHeld(ctx, s), err)
	}
	return err
}

// open gives the slot a session for a batch's owner.
func (a *Appender) open(ctx context.Context, s *slot, b records.Batch) error {
	if err := a.outwaitRecovery(ctx, s.session); err != nil {
		return err
	}
	a.giveUp(s.session)
	next, found, err := a.openName(ctx, s)
	if err != nil {
		return err
	}
	var c cursor
	if err = a.vacate(ctx, s, next.producer, found, ownerOf(b)); err == nil {
		err = a.exclude(ctx, next.producer.Session(), ownerOf(b))
	}
	if err == nil {
		c, err = a.takeOver(s, found, b)
	}
	if err != nil {
		a.close(next)
		return err
	}
	next.resume(c, s.session)
	s.session = next
	return nil
}

func (a *Appender) close(s *session) {
	if s != nil && !s.closed {
		s.closed, s.closedIn = true, a.clients.Recovery()
		a.closing.Go(s.close)
	}
}

// Rest closes the sessions of a producer that has hung up, so that they do not count
// against the member's limit. It may still come back.
func (a *Appender) Rest(producer int64) {
	a.closeIf(func(s *slot) bool {
		return slices.ContainsFunc(s.claims, func(o owner) bool { return o.producer == producer }) && s.quiet()
	})
}

// Run closes idle sessions until ctx ends, and then all. No other method may be running by then.
func (a *Appender) Run(ctx context.Context) {
	a.closing.Go(func() { a.finder.run(ctx) })
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(idleAfter):
			a.closeIf(func(s *slot) bool { return s.quiet() && time.Since(s.lastUsed) >= idleAfter })
		}
	}
	a.closeIf(func(*slot) bool { return true })
	a.closing.Wait()
}
