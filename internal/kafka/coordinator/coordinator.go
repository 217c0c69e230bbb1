// Package coordinator runs the state machine of package txn for each transactional id of one of a gateway's users, beside the
// named producer that stands for it. All of it is safe for concurrent use.
package coordinator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/txn"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const (
	maxIDs = 4096
	// restAfter is how long an idle id keeps its place among the member's open producers.
	restAfter = time.Minute
)

var errTooMany = fmt.Errorf("%w: a gateway serves %d transactional ids at once for each user", client.ErrLimit, maxIDs)

// Config is what a coordinator needs. None of its functions may wait.
type Config struct {
	Clients *pool.Pool
	User    string
	// Accepted returns an error while nothing is to be sent.
	Accepted func() error
	Room     txn.Room
	// Expired is told of each transaction that times out.
	Expired func(id string, why error)
}

// Coordinator must be closed.
type Coordinator struct {
	Config
	steps  sync.WaitGroup
	open   context.Context
	cancel func()

	mu  sync.Mutex
	ids map[string]*entry
}

// entry is one transactional id.
type entry struct {
	*Coordinator
	id   string
	conn *blocking.Conn

	mu      sync.Mutex
	state   *txn.Producer
	session *session // nil unless it is open
	changed chan struct{}
	used    time.Time
	timer   *time.Timer
}

// New returns one that knows of no id.
func New(config Config) *Coordinator {
	c := &Coordinator{Config: config, ids: map[string]*entry{}}
	c.open, c.cancel = context.WithCancel(context.Background())
	return c
}

var unfit = regexp.MustCompile(`[^A-Za-z0-9_-]`)

// NameOf returns the name of the producer that stands for a user's transactional id. Its hash keeps it apart from every other.
func NameOf(user, id string) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%d:%s%s", len(user), user, id))
	return fmt.Sprintf("kafka.%.12s.%.24s.%x", unfit.ReplaceAllString(user, "_"), unfit.ReplaceAllString(id, "_"), hash[:10])
}

// Ask makes a request of an id's state, again and again until that has an answer or ctx ends.
func (c *Coordinator) Ask(ctx context.Context, id string, request func(state *txn.Producer, now time.Time) error) error {
	e, err := c.entryOf(id)
	for err == nil {
		e.mu.Lock()
		e.used = time.Now()
		err = request(e.state, e.used)
		changed := e.changed
		e.proceed()
		if e.mu.Unlock(); !errors.Is(err, txn.ErrWait) {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		err = ctx.Err()
	}
	return err
}

// entryOf may forget the id that has rested longest. Its program must then take a new term, as after a restart.
func (c *Coordinator) entryOf(id string) (*entry, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.ids[id]; e != nil {
		return e, nil
	}
	if len(c.ids) >= maxIDs {
		oldest, since := (*entry)(nil), time.Now().Add(-restAfter)
		for _, e := range c.ids {
			if e.mu.Lock(); e.used.Before(since) && e.rest() {
				oldest, since = e, e.used
			}
			e.mu.Unlock()
		}
		if oldest == nil {
			return nil, errTooMany
		}
		delete(c.ids, oldest.id)
	}
	e := &entry{Coordinator: c, id: id, conn: blocking.Of(c.Clients.Next()), state: txn.New(c.Room), changed: make(chan struct{}), used: time.Now()}
	e.mu.Lock()
	defer e.mu.Unlock()
	c.ids[id], e.timer = e, time.AfterFunc(restAfter, e.tick)
	return e, nil
}

// proceed follows each call of the state.
func (e *entry) proceed() {
	if e.open.Err() != nil {
		return
	}
	if step, s := e.state.Next(), e.session; step != nil {
		e.steps.Go(func() { e.run(step, s) })
	}
	if deadline := e.state.Deadline(); deadline.IsZero() {
		e.timer.Reset(restAfter)
	} else {
		e.timer.Reset(time.Until(deadline))
	}
}

func (e *entry) tick() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if why := e.state.Expire(time.Now()); why != nil {
		e.Expired(e.id, why)
	}
	if time.Since(e.used) < restAfter || !e.rest() {
		e.proceed()
	}
}

// rest closes the session, unless it is needed.
func (e *entry) rest() bool {
	rests := e.state.Rest()
	if rests {
		e.closeSession()
	}
	return rests
}

func (e *entry) closeSession() {
	if s := e.session; s != nil {
		e.session = nil
		e.steps.Go(s.close)
	}
}

func (e *entry) run(step *txn.Step, s *session) {
	var report func()
	if step.Open {
		s, record, err := open(e.open, e.conn, NameOf(e.User, e.id), e.Accepted)
		report = func() {
			e.session = s
			e.state.Opened(record, err)
		}
	} else {
		outcome, why := s.append(e.open, step)
		report = func() {
			if e.state.Appended(outcome, why); outcome > txn.TurnedBack {
				e.closeSession()
			}
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if report(); e.open.Err() != nil {
		e.closeSession()
	}
	close(e.changed)
	e.changed = make(chan struct{})
	e.proceed()
}

// Close ends the sessions. A commit that is under way may still be appended, and the next gateway can tell. Ask must not be running.
func (c *Coordinator) Close() {
	c.cancel()
	for _, e := range c.ids {
		e.mu.Lock()
		e.timer.Stop()
		e.closeSession()
		e.mu.Unlock()
	}
	c.steps.Wait()
}
