package kafka

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// configMaxAge is how stale the configuration may be for an append or a fetch. Clients learn
// of topics from Metadata, which asks the cluster every time.
const configMaxAge = time.Second

// topic is what never changes of a topic between two recoveries, and what is known of its lanes.
type topic struct {
	name     string
	id       [16]byte
	number   uint32 // the cluster's id for it
	lanes    int
	recovery uint64      // the term of the last one before it was described
	given    *given      // shared by all topics that have had the name
	used     atomic.Bool // clients may be told its offsets
	ranges   cached[[]tallylog.LaneRange]
	pending  cached[pending]
	stamps   stamps
}

// catalog is the cluster's configuration.
type catalog struct {
	clients *pool.Pool
	client  *tallylog.Client
	log     *slog.Logger
	// recovered is called after a recovery, before any topic of the new history is known.
	recovered func()
	// survey is called before that, with the topics and the term of the new history.
	survey   func(context.Context, map[string]*topic, uint64) error
	usage    *usage
	info     cached[*tallylog.ClusterInfo]
	topics   sync.Map      // of *topic, by name; one that a recovery gave up stays until it is replaced
	recovery atomic.Uint64 // the term of the last one that topics has been through
	coming   atomic.Pointer[moment]
	awaited  chan struct{} // has a signal while something rests on a moment with no height
}

func newCatalog(config Config, recovered func()) *catalog {
	c := &catalog{clients: config.Clients, client: config.Clients.Next(), log: config.Log, recovered: recovered, awaited: make(chan struct{}, 1)}
	c.coming.Store(&moment{})
	c.info.ask, c.info.timeout = c.describe, config.Timeout
	return c
}

// describe runs once at a time.
func (c *catalog) describe(ctx context.Context) (*tallylog.ClusterInfo, error) {
	var topics map[string]*topic
	info, basis, err := blocking.InOneHistory(ctx, blocking.Of(c.client), func(ctx context.Context) (*tallylog.ClusterInfo, error) {
		info, err := c.client.DescribeCluster(ctx)
		if err != nil {
			return nil, err
		}
		topics = map[string]*topic{}
		for _, config := range info.Topics {
			topics[config.Name] = c.newTopic(info, config)
		}
		for _, found := range c.topics.Range {
			if t := found.(*topic); !t.same(topics[t.name]) {
				if err := c.settle(ctx, t, topics[t.name]); err != nil {
					return nil, err
				}
			}
		}
		if term := blocking.Of(c.client).Recovery(); term != c.recovery.Load() {
			return info, c.survey(ctx, topics, term)
		}
		return info, nil
	})
	if err != nil {
		return nil, err
	}
	if basis.Term != c.recovery.Load() {
		c.recovered()
	}
	c.settleUsage(basis.Term)
	for name, t := range topics {
		if !t.same(c.last(name)) {
			c.topics.Store(name, t)
		}
	}
	c.recovery.Store(basis.Term)
	return info, nil
}

func (c *catalog) newTopic(info *tallylog.ClusterInfo, config tallylog.TopicConfig) *topic {
	conn, id := blocking.Of(c.client), sha256.Sum256([]byte(info.Fingerprint+config.Name))
	t := &topic{
		name: config.Name, id: [16]byte(id[:]), number: conn.Cluster().TopicNamed(config.Name).GetId(), lanes: int(config.Lanes),
		recovery: conn.Recovery(), given: &given{},
	}
	if last := c.last(t.name); last != nil {
		t.given = last.given
	}
	t.ranges.timeout = c.info.timeout
	t.ranges.ask = func(ctx context.Context) ([]tallylog.LaneRange, error) {
		ranges, err := c.client.DescribeTopic(ctx, t.name)
		if err == nil && (conn.Recovery() != t.recovery || len(ranges) != t.lanes) {
			return nil, errRecovering
		}
		return ranges, err
	}
	t.pending.timeout = c.info.timeout
	t.pending.ask = func(ctx context.Context) (pending, error) { return c.describePending(ctx, t.name) }
	return t
}

// same compares more than the recovery, which brokers of earlier builds do not name. The other may be nil.
func (t *topic) same(other *topic) bool {
	return other != nil && t.recovery == other.recovery && t.number == other.number && t.lanes == other.lanes
}

// follow returns once the topics are those of the latest history that the gateway has heard of.
func (c *catalog) follow(ctx context.Context) error {
	for c.recovery.Load() < c.clients.Recovery() {
		if _, err := c.info.since(ctx, time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// cluster returns the configuration in force or, during an outage, the last one known.
func (c *catalog) cluster(ctx context.Context) (*tallylog.ClusterInfo, error) {
	const patience = time.Second
	now := time.Now()
	if known, _ := c.info.latest(now); known == nil || c.recovery.Load() < c.clients.Recovery() {
		return c.info.since(ctx, now)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	info, _ := c.info.since(ctx, now)
	return info, nil
}

// last returns the latest topic that had a name, or nil if none has.
func (c *catalog) last(name string) *topic {
	found, _ := c.topics.Load(name)
	t, _ := found.(*topic)
	return t
}

// known returns a topic that the catalog has heard of since the last recovery, or nil.
func (c *catalog) known(name string) *topic {
	if t := c.last(name); t != nil && t.recovery >= c.recovery.Load() {
		return t
	}
	return nil
}

// lane returns the topic of a lane, if there is such a lane.
func (c *catalog) lane(ctx context.Context, name string, number int32) (*topic, error) {
	if err := c.follow(ctx); err != nil {
		return nil, err
	}
	if c.known(name) == nil {
		if _, err := c.info.since(ctx, time.Now().Add(-configMaxAge)); err != nil {
			return nil, err
		}
	}
	t := c.known(name)
	if t == nil || number < 0 || int(number) >= t.lanes {
		return nil, fmt.Errorf("there is no lane %d of a topic %.64q: %w", number, name, kerr.UnknownTopicOrPartition)
	}
	return t, nil
}

// topicOf returns a group's topic.
func (c *catalog) topicOf(ctx context.Context, group string) (*topic, error) {
	info, err := c.cluster(ctx)
	if err != nil {
		return nil, err
	}
	return c.topicIn(ctx, info, group)
}

// topicIn is topicOf, given what may be only the last configuration known. Clients
// stop at a group that is not found, so that is said only of a recent one.
func (c *catalog) topicIn(ctx context.Context, info *tallylog.ClusterInfo, group string) (*topic, error) {
	t, err := c.lookUp(info, group)
	if !errors.Is(err, tallylog.ErrNotFound) {
		return t, err
	}
	if info, err = c.info.since(ctx, time.Now().Add(-configMaxAge)); err != nil {
		return nil, err
	}
	return c.lookUp(info, group)
}

func (c *catalog) lookUp(info *tallylog.ClusterInfo, group string) (*topic, error) {
	i := slices.IndexFunc(info.Groups, func(g tallylog.GroupConfig) bool { return g.Name == group })
	if i < 0 {
		return nil, fmt.Errorf("group %.64q %w: groups are made with 'tallylog group create'", group, tallylog.ErrNotFound)
	}
	return c.last(info.Groups[i].Topic), nil
}

// allowsSkips answers from what is known, and asks the cluster for next time.
func (c *catalog) allowsSkips(group string) bool {
	info, _ := c.info.latest(time.Now().Add(-configMaxAge))
	return info != nil && slices.ContainsFunc(info.Groups, func(g tallylog.GroupConfig) bool { return g.Name == group && g.AllowSkips })
}
