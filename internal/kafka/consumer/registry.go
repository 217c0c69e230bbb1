// Package consumer makes each Kafka consumer one Tallylog worker. To its client, a
// consumer is alone in its group; the cluster decides its lanes.
//
// A lane is handed over only once the client has shown that it let go. Each event that a
// commit passes was served under the lane's epoch, or is listed as rejected. All but a
// Link is safe for concurrent use.
package consumer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
)

const (
	maxConsumers = 1024
	leaveTimeout = 5 * time.Second
)

type consumerKey struct{ group, id string }

// Registry holds a gateway's consumers.
type Registry struct {
	clients *pool.Pool
	leaving sync.WaitGroup
	// positions are those that closed links reached.
	positions *lru.Cache[position, struct{}]
	// probations are those that closed links had not finished.
	probations *lru.Cache[position, probation]
	// departed is when each member ended, by the digest of its group and id.
	departed *lru.Cache[string, time.Time]
	// disowned is when a client was last told that it is no member.
	disowned *lru.Cache[membership, time.Time]
	unfenced *unfenced
	roll     roll
	barred   *barred

	mu        sync.RWMutex
	consumers map[consumerKey]*Consumer
	joining   int
	grants    map[place][]*Grant // the slices are immutable
	callers   map[Caller]*alike
}

// NewRegistry returns an empty registry.
func NewRegistry(clients *pool.Pool) *Registry {
	positions, _ := lru.New[position, struct{}](maxPositions) // these fail only for no size
	probations, _ := lru.New[position, probation](maxPositions)
	departed, _ := lru.New[string, time.Time](maxRoll)
	disowned, _ := lru.New[membership, time.Time](maxRoll)
	return &Registry{
		clients: clients, positions: positions, probations: probations, departed: departed, disowned: disowned,
		unfenced: newUnfenced(), barred: newBarred(),
		consumers: map[consumerKey]*Consumer{}, grants: map[place][]*Grant{}, callers: map[Caller]*alike{},
	}
}

// Recall reads what earlier processes have noted in files whose paths have a prefix, and keeps its own notes there. It must come before any Join.
func (r *Registry) Recall(prefix string) error {
	return errors.Join(r.roll.recall(prefix+".members"), r.barred.recall(prefix+".barred"))
}

// Spec describes a consumer.
type Spec struct {
	Caller
	Group, Topic string
	// ID is the member id. Join makes one up if it is empty.
	ID string
	// Timeout is how long it may be silent.
	Timeout time.Duration
	// PollInterval is how long its client may take to join again, if it has said.
	PollInterval time.Duration
	// Returning says that its client is known to have been a member before.
	Returning bool
	// Lapses says that its client lets go of its lanes by itself once no heartbeat has been answered for that long.
	Lapses bool
	// MaySkip reports whether the group lets it seek past uncommitted events. It must not block.
	MaySkip func() bool
	// Lost is the answer to a commit of a lane that is not its own, which differs by protocol.
	Lost *kerr.Error
}

// Join adds a consumer, once the cluster has let its worker in.
func (r *Registry) Join(ctx context.Context, spec Spec) (*Consumer, error) {
	if !r.reserve() {
		return nil, fmt.Errorf("a gateway takes %d consumers: %w", maxConsumers, kerr.GroupMaxSizeReached)
	}
	if spec.ID == "" {
		spec.ID = rand.Text()
	}
	c := &Consumer{Spec: spec, registry: r, beat: usualBeat, joined: time.Now()}
	c.joining.Store(true)
	if r.roll.inherits(spec.Caller, spec.Group) {
		// An earlier process may have told its client, or another like it that has yet to join.
		r.disowned.Add(membership{spec.Caller, spec.Group}, time.Now())
	}
	disowned, _ := r.disowned.Peek(membership{spec.Caller, spec.Group})
	c.carried.returning = spec.Returning || time.Since(disowned) < max(spec.Timeout, spec.PollInterval)
	name := strings.ToValidUTF8(spec.ClientID[:min(len(spec.ClientID), tallylog.MaxWorkerName)], "?")
	holder, err := r.clients.Next().Hold(ctx, tallylog.HolderConfig{Group: spec.Group, Topic: spec.Topic, Name: name, OnChange: c.changed, OnEvents: c.bell.ring})
	if err == nil {
		c.start(holder)
	}

	r.mu.Lock()
	r.joining--
	key := consumerKey{spec.Group, spec.ID}
	replaced := r.consumers[key]
	if err == nil {
		r.consumers[key] = c
		r.change(c.Caller, func(a *alike) { a.consumers = append(slices.Clip(a.consumers), c) })
	}
	r.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if replaced != nil {
		replaced.Leave()
	}
	if err := r.roll.enter(c); err != nil {
		c.Leave()
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hush()
	return c, nil
}

func (r *Registry) reserve() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.consumers)+r.joining >= maxConsumers {
		return false
	}
	r.joining++
	return true
}

// Count returns how many consumers there are.
func (r *Registry) Count() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.consumers)
}

// Find returns a consumer that is still in its group.
func (r *Registry) Find(caller Caller, group, id string) (*Consumer, error) {
	r.mu.RLock()
	c := r.consumers[consumerKey{group, id}]
	r.mu.RUnlock()
	if c == nil {
		return nil, cmp.Or[error](r.disown(caller, group, id), kerr.UnknownMemberID)
	}
	if err := c.holder.Err(); err != nil {
		c.Leave()
		return nil, kerr.UnknownMemberID // joining again will tell the client why
	}
	return c, nil
}

// disown must succeed before a client is told that it is no member. If it is not on the roll, no
// probation has waited for it, so whatever its caller was served with no epoch may have gone to it.
func (r *Registry) disown(caller Caller, group, id string) error {
	if id == "" {
		return nil // it does not take itself for a member
	}
	r.unfenced.end(caller, group)
	r.disowned.Add(membership{caller, group}, time.Now())
	if !r.roll.lists(caller, group, id) {
		left, _ := r.departed.Get(digest(group, id))
		for where, offsets := range r.unfenced.stranger(caller, left) {
			r.barred.add(where, group, offsets)
		}
	}
	return r.barred.save()
}

// remove forgets a consumer, and hands its lanes over in the background.
func (r *Registry) remove(c *Consumer) {
	r.unfenced.end(c.Caller, c.Group)
	r.departed.Add(digest(c.Group, c.ID), time.Now())
	r.leaving.Go(func() {
		r.roll.end(c)
		ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
		defer cancel()
		_ = c.holder.Close(ctx) // if that fails, the group takes the lanes
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(c.Caller, func(a *alike) { a.consumers = without(a.consumers, c) })
	if key := (consumerKey{c.Group, c.ID}); r.consumers[key] == c {
		delete(r.consumers, key)
	}
}

// Close makes every consumer leave, and waits for that. Join must not be running.
func (r *Registry) Close() {
	r.LeaveAll()
	r.leaving.Wait()
	_ = r.barred.save() // no client was told what rests on an unsaved bar
}

// LeaveAll ends every consumer. Its client learns that at its next heartbeat.
func (r *Registry) LeaveAll() {
	r.mu.RLock()
	all := slices.Collect(maps.Values(r.consumers))
	r.mu.RUnlock()
	for _, c := range all {
		c.Leave()
	}
}
