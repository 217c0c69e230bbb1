// Package consumer makes each Kafka consumer one Tallylog worker. To its client, a
// consumer is alone in its group; the cluster decides its lanes.
//
// A lane is released only once the client has shown that it let go, and a commit never
// passes what was served under the lane's epoch. Everything is safe for concurrent use.
package consumer

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
)

const (
	maxConsumers = 1024
	leaveTimeout = 5 * time.Second
)

// Caller is all that a fetch says about who sent it.
type Caller struct {
	// Origin is the remote host and, with TLS, its certificate.
	Origin   string
	ClientID string
}

type place struct {
	caller Caller
	topic  string
	lane   int
}

type consumerKey struct{ group, id string }

// Registry holds a gateway's consumers.
type Registry struct {
	clients *pool.Pool
	leaving sync.WaitGroup

	mu        sync.RWMutex
	consumers map[consumerKey]*Consumer
	joining   int
	grants    map[place][]*Grant // the slices are immutable
}

// NewRegistry returns an empty registry.
func NewRegistry(clients *pool.Pool) *Registry {
	return &Registry{clients: clients, consumers: map[consumerKey]*Consumer{}, grants: map[place][]*Grant{}}
}

// Spec describes a consumer.
type Spec struct {
	Caller
	Group, Topic string
	// ID is the member id. Join makes one up if it is empty.
	ID string
	// Timeout is how long it may be silent.
	Timeout time.Duration
}

// Join adds a consumer, once the cluster has let its worker in.
func (r *Registry) Join(ctx context.Context, spec Spec) (*Consumer, error) {
	if !r.reserve() {
		return nil, fmt.Errorf("a gateway takes %d consumers: %w", maxConsumers, kerr.GroupMaxSizeReached)
	}
	if spec.ID == "" {
		spec.ID = rand.Text()
	}
	c := &Consumer{Spec: spec, registry: r, beat: usualBeat}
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
	}
	r.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if replaced != nil {
		replaced.Leave()
	}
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

// Find returns a consumer that is still in its group.
func (r *Registry) Find(group, id string) (*Consumer, error) {
	r.mu.RLock()
	c := r.consumers[consumerKey{group, id}]
	r.mu.RUnlock()
	if c == nil {
		return nil, kerr.UnknownMemberID
	}
	if c.holder.Err() != nil {
		c.Leave() // joining again will tell the client why
		return nil, kerr.UnknownMemberID
	}
	return c, nil
}

// Grants returns the grants of a lane to the consumers that a fetch may be from. There
// are several only if consumers share a client id.
func (r *Registry) Grants(caller Caller, topic string, lane int) []*Grant {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.grants[place{caller, topic, lane}]
}

func (r *Registry) addGrant(g *Grant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grants[g.place] = append(slices.Clip(r.grants[g.place]), g)
}

func (r *Registry) removeGrant(g *Grant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grants[g.place] = slices.DeleteFunc(slices.Clone(r.grants[g.place]), func(other *Grant) bool { return other == g })
	if len(r.grants[g.place]) == 0 {
		delete(r.grants, g.place)
	}
}

// remove forgets a consumer, and hands its lanes over in the background.
func (r *Registry) remove(c *Consumer) {
	r.leaving.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
		defer cancel()
		_ = c.holder.Close(ctx) // if that fails, the group takes the lanes
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if key := (consumerKey{c.Group, c.ID}); r.consumers[key] == c {
		delete(r.consumers, key)
	}
}

// Close makes every consumer leave, and waits for that. Join must not be running.
func (r *Registry) Close() {
	r.mu.RLock()
	all := slices.Collect(maps.Values(r.consumers))
	r.mu.RUnlock()
	for _, c := range all {
		c.Leave()
	}
	r.leaving.Wait()
}
