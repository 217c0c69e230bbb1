// Package consumer runs the state machine of package groups for each of a gateway's Kafka consumers,
// beside the Tallylog worker that stands for it. All of it is safe for concurrent use.
package consumer

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/account"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/pool"
)

const maxConsumers = 1024

var errFenced = fmt.Errorf("another consumer has joined with this one's group.instance.id: %w", kerr.FencedInstanceID)

// Caller is all that a fetch shows of who sent it.
type Caller struct {
	Origin   string // a host, with any certificate
	Process  account.Process
	ClientID string
}

// Key names a consumer. A member id is known only from the caller that joined, since another's fetches would not count for it.
type Key struct {
	Caller
	Group, ID string
}

// Spec describes a consumer. Join makes up its ID, if that is empty.
type Spec struct {
	Key
	groups.Timeouts
	// Instance is a static member's name, which one consumer of a group has at a time.
	Instance *string
	// GroupName is the cluster's name for the client's Group.
	GroupName string
	Topics    []string
	// Admit says whether Group may stand for the group that has that name now.
	Admit func(context.Context) error
	// Lost is the answer to a commit of a lane that is not its own, which differs by protocol.
	Lost *kerr.Error
}

// Subscription is what a client has asked for. Only under KIP-848 does it leave a pattern to the gateway.
type Subscription struct {
	Names   []string
	Pattern *regexp.Regexp
}

// Strand returns the name that the state of a consumer of some topics has for a partition. If it can have none, that is -1.
func Strand(topics []string, topic string, partition int32) (_ int32, ok bool) {
	place := slices.Index(topics, topic)
	if place < 0 || partition < 0 || partition >= identity.MaxLanes {
		return -1, false
	}
	return int32(lane.Strand(place, uint32(partition))), true
}

type reading struct {
	Caller
	topic string
}

// Registry holds a gateway's consumers.
type Registry struct {
	clients *pool.Pool
	memory  *tallylog.HolderMemory
	workers sync.WaitGroup
	joining sync.Mutex

	mu        sync.RWMutex
	consumers map[Key]*Consumer
	alike     map[reading]Alike // these are replaced, never changed
	fenced    *lru.Cache[Key, struct{}]
}

// NewRegistry returns an empty registry.
func NewRegistry(clients *pool.Pool, memory *tallylog.HolderMemory) *Registry {
	fenced, _ := lru.New[Key, struct{}](maxConsumers) // it fails only for no size
	return &Registry{clients: clients, memory: memory, fenced: fenced, consumers: map[Key]*Consumer{}, alike: map[reading]Alike{}}
}

// Join adds a consumer, in place of any with its key. It does not wait for the cluster to let its worker in.
func (r *Registry) Join(spec Spec, subscription Subscription) (*Consumer, error) {
	if spec.ID == "" {
		spec.ID = rand.Text()
	}
	r.joining.Lock()
	defer r.joining.Unlock()
	if r.fenced.Contains(spec.Key) {
		return nil, errFenced
	}
	for _, topic := range spec.Topics {
		if err := r.checkGroup(spec, topic); err != nil {
			return nil, err
		}
	}
	r.fenceTwins(spec)
	ctx, cancel := context.WithCancel(context.Background())
	c := &Consumer{Spec: spec, registry: r, stopWorker: cancel, held: map[int32]*tallylog.HeldLane{}, stops: map[int32]uint64{}, subscription: subscription}
	c.Static = spec.Instance != nil
	c.state = groups.New(time.Now(), c.Timeouts, len(spec.Topics))
	c.portion = portion{turn: spec.Patience / TurnsInPatience, most: firstPortion, depth: depth{records: 1}}
	c.mu.Lock()
	c.expiry = time.AfterFunc(spec.Session, c.expire)
	c.mu.Unlock()

	r.mu.Lock()
	replaced, full := r.consumers[spec.Key], len(r.consumers) >= maxConsumers
	r.consumers[spec.Key] = c
	for _, topic := range spec.Topics {
		of := reading{spec.Caller, topic}
		r.alike[of] = append(slices.Clip(r.alike[of]), ofTopic{c, topic})
	}
	r.mu.Unlock()
	if replaced != nil {
		replaced.Leave()
	} else if full {
		c.Leave()
		return nil, fmt.Errorf("a gateway takes %d consumers: %w", maxConsumers, kerr.GroupMaxSizeReached)
	}
	r.workers.Go(func() { c.work(ctx, r.clients.Next()) })
	return c, nil
}

// fenceTwins ends the consumer that a static member replaces. It is never told to join again, or the two would take turns.
func (r *Registry) fenceTwins(spec Spec) {
	if spec.Instance == nil {
		return
	}
	for _, other := range r.All() {
		if other.Group == spec.Group && other.Key != spec.Key && other.Instance != nil && *other.Instance == *spec.Instance {
			r.fenced.Add(other.Key, struct{}{})
			other.Leave()
		}
	}
}

// checkGroup keeps a caller to one group of a topic, since a fetch does not say which it is for.
func (r *Registry) checkGroup(spec Spec, topic string) (err error) {
	for _, other := range r.Of(spec.Caller, topic) {
		switch {
		case other.GroupName == spec.GroupName:
		case other.failure() != nil:
			other.Leave()
		case other.hasHungUp():
			err = fmt.Errorf("a consumer of group %s with this client.id has hung up, and may yet come back: %w", other.GroupName, kerr.CoordinatorLoadInProgress)
		default:
			return fmt.Errorf("give this consumer a client.id of its own: one of group %s also reads topic %s as %q from this host, and their fetches cannot be told apart: %w",
				other.GroupName, topic, spec.ClientID, kerr.GroupAuthorizationFailed)
		}
	}
	return err
}

func (r *Registry) remove(c *Consumer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.consumers[c.Key] == c {
		delete(r.consumers, c.Key)
	}
	for _, topic := range c.Topics {
		of := reading{c.Caller, topic}
		if r.alike[of] = slices.DeleteFunc(slices.Clone(r.alike[of]), func(other ofTopic) bool { return other.Consumer == c }); len(r.alike[of]) == 0 {
			delete(r.alike, of)
		}
	}
}

// Find returns a consumer that is still in its group.
func (r *Registry) Find(key Key) (*Consumer, error) {
	r.mu.RLock()
	c := r.consumers[key]
	r.mu.RUnlock()
	if c == nil && r.fenced.Contains(key) {
		return nil, errFenced
	} else if c == nil {
		return nil, kerr.UnknownMemberID
	}
	if err := c.failure(); err != nil {
		c.Leave()
		return nil, err
	}
	return c, nil
}

// Of returns a caller's consumers of a topic.
func (r *Registry) Of(caller Caller, topic string) Alike {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.alike[reading{caller, topic}]
}

// All returns the consumers.
func (r *Registry) All() []*Consumer {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Collect(maps.Values(r.consumers))
}

// LeaveAll ends every consumer. Its client learns that at its next heartbeat.
func (r *Registry) LeaveAll() {
	for _, c := range r.All() {
		c.Leave()
	}
}

// Close makes every consumer leave, and waits for that. Join must not be running.
func (r *Registry) Close() {
	r.LeaveAll()
	r.workers.Wait()
}
