package kafka

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/singleflight"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/kafka/stamps"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// configMaxAge is how stale the configuration may be for an append or a fetch. Clients learn
// of topics from Metadata, which asks the cluster every time.
const configMaxAge = time.Second

// topic is what never changes of a topic between two recoveries, and what is known of its lanes.
type topic struct {
	name   string
	id     [16]byte
	counts atomic.Pointer[[]uint32] // of lanes: the present one, and then all that it may have had
	ranges cached[[]tallylog.LaneRange]
	fences cached[[]*fence]
	stamps stamps.Index
}

func (t *topic) lanes() int32 { return int32((*t.counts.Load())[0]) }

// rangeOf is empty for a lane that a split has made since the ranges were described.
func rangeOf[N int | int32](ranges []tallylog.LaneRange, lane N) tallylog.LaneRange {
	if int(lane) >= len(ranges) {
		return tallylog.LaneRange{}
	}
	return ranges[lane]
}

// view is the cluster's configuration at one time. It is never changed.
type view struct {
	*tallylog.ClusterInfo
	member   string // the gateway's
	recovery string // the last one
	topics   map[string]*topic
	allowed  map[string]int32 // the profile's operations on each
}

// catalog keeps the latest view. It is safe for concurrent use.
type catalog struct {
	clients       *pool.Pool
	client        *tallylog.Client
	log           *slog.Logger
	afterRecovery string
	info          cached[*view]
	voted         *sync.Map // its keys are all the names that any user's catalog has seen groups have by vote
	making        singleflight.Group
	meant         sync.Map // by each name that a consumer has given alone, the meaning that it first had
}

func newCatalog(config Config, voted *sync.Map) *catalog {
	c := &catalog{clients: config.Clients, client: config.Clients.Next(), log: config.Log, afterRecovery: config.AfterRecovery, voted: voted}
	c.info.ask, c.info.timeout = c.describe, config.Timeout
	return c
}

// describe runs once at a time.
func (c *catalog) describe(ctx context.Context) (*view, error) {
	v, _, err := blocking.InOneHistory(ctx, blocking.Of(c.client), func(ctx context.Context) (*view, error) {
		info, err := c.client.DescribeCluster(ctx)
		return &view{info, c.client.Member(), pool.RecoveryOf(c.client), map[string]*topic{}, map[string]int32{}}, err
	})
	if err != nil {
		return nil, err
	}
	last := c.info.peek()
	if last == nil || last.recovery != v.recovery {
		if last = new(view); v.recovery != c.afterRecovery {
			c.log.Error("refusing all producing, fetching and joining", "error", c.unaccepted(v))
		}
	}
	for _, config := range v.Topics {
		t, counts := last.topics[config.Name], countsOf(config, blocking.Of(c.client).Cluster())
		if t == nil {
			t = c.newTopic(v, config)
		}
		t.counts.Store(&counts)
		v.topics[config.Name], v.allowed[config.Name] = t, c.operations(identity.KindTopic, config.Name)
	}
	for _, g := range v.Groups {
		if identity.OwnerOf(g.Name) == "" {
			c.voted.LoadOrStore(g.Name, nil)
		}
	}
	return v, c.clients.CatchUp(ctx, v.recovery)
}

// countsOf allows for a topic that has been deleted since it was described.
func countsOf(described tallylog.TopicConfig, now *identity.Cluster) []uint32 {
	if counts := lane.Counts(now.TopicNamed(described.Name)); counts != nil {
		return counts
	}
	return []uint32{described.Lanes}
}

func (c *catalog) newTopic(v *view, config tallylog.TopicConfig) *topic {
	id := sha256.Sum256([]byte(v.Fingerprint + config.Name))
	t := &topic{name: config.Name, id: [16]byte(id[:])}
	t.ranges.timeout, t.fences.timeout = c.info.timeout, c.info.timeout
	t.fences.ask = func(ctx context.Context) ([]*fence, error) { return c.fences(ctx, t.name) }
	t.ranges.ask = func(ctx context.Context) ([]tallylog.LaneRange, error) {
		ranges, err := c.client.DescribeTopic(ctx, t.name)
		if err == nil && pool.RecoveryOf(c.client) != c.afterRecovery {
			return nil, errRecovering
		}
		return ranges, err
	}
	return t
}

// cluster returns the configuration in force. It waits out an outage, since an older one may lack topics, lanes and groups.
func (c *catalog) cluster(ctx context.Context) (*view, error) { return c.info.since(ctx, time.Now()) }

// known returns a topic that the catalog has heard of, or nil.
func (c *catalog) known(name string) *topic {
	if v := c.info.peek(); v != nil {
		return v.topics[name]
	}
	return nil
}

// lane returns the topic of a lane, if there is such a lane in the accepted history.
func (c *catalog) lane(ctx context.Context, name string, number int32) (*topic, error) {
	if err := c.follow(ctx); err != nil {
		return nil, err
	}
	t := c.known(name)
	if t == nil || number >= t.lanes() {
		v, err := c.info.since(ctx, time.Now().Add(-configMaxAge))
		if err != nil {
			return nil, err
		}
		t = v.topics[name]
	}
	if t == nil || number < 0 || number >= t.lanes() {
		return nil, fmt.Errorf("there is no lane %d of a topic %.64q: %w", number, name, kerr.UnknownTopicOrPartition)
	}
	return t, c.accepted()
}

// allowsSkips answers from what is known, and asks the cluster for next time.
func (c *catalog) allowsSkips(group string) bool {
	v, _ := c.info.latest(time.Now().Add(-configMaxAge))
	return v != nil && slices.ContainsFunc(v.Groups, func(g tallylog.GroupConfig) bool { return g.Name == group && g.AllowSkips })
}

// mayWork reports whether the profile may have consumers in a group.
func (c *catalog) mayWork(group string) bool {
	own := blocking.Of(c.client)
	cluster, peer := own.Cluster(), own.Core.Credential.Peer
	return cluster.MayWork(own.Core.Credential.Member, group) && peer.Roles.Has(identity.Worker) &&
		peer.Denial(identity.KindGroup, group) == nil && cluster.TopicDenial(peer, lane.TopicsOf(cluster.Group(group))...) == nil
}
