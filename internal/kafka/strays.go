package kafka

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// A stray is a consumer that the gateway does not know, after a restart or an expiry. Until its next heartbeat it
// fetches just as a reader does. So whoever may be one must wait that long wherever a group of the member's would stop.
// Only a client id that has left a trace can be one's, but the trace may have lapsed while the gateway was down.

const (
	// redialWait is the longest that stock clients take to dial their coordinator again.
	redialWait = 10 * time.Second
	// strayPoll is how often a fetch that is held back looks again.
	strayPoll = 10 * time.Millisecond
	// maxStarts bounds the lanes whose readers have been told where to start, and have yet to fetch.
	maxStarts = 1 << 16
)

// fence is where one group stops.
type fence struct {
	bounds *wire.GroupBounds
	lanes  []tallylog.GroupLane
	lasts  time.Duration // for a stray of that group
}

// left returns how many events lie between an offset and the fence.
func (f fence) left(number int, offset uint64) uint64 {
	stop := uint64(math.MaxUint64)
	if number < len(f.lanes) && f.lanes[number].Epoch == 0 { // nobody has ever had it
		return stop
	}
	ahead := func(at uint64) {
		if at >= offset {
			stop = min(stop, at)
		}
	}
	if len(f.bounds.Until) > 0 {
		ahead(lane.At(f.bounds.Until, number))
	}
	for _, r := range f.bounds.Rejections {
		if int(r.Lane) == number {
			ahead(r.Offset)
		}
	}
	if number < len(f.lanes) && f.lanes[number].Paused {
		ahead(max(f.lanes[number].Committed, offset))
	}
	return stop - offset
}

// hasPassed reports whether the group has committed an event.
func (f fence) hasPassed(number int, offset uint64) bool {
	return number < len(f.lanes) && offset < f.lanes[number].Committed
}

// boundsOf returns those that a group has in one of its topics.
func (c *catalog) boundsOf(group, topic string) *wire.GroupBounds {
	cluster := blocking.Of(c.client).Cluster()
	return identity.BoundsOf(identity.PartOf(cluster.Group(group), wire.TopicID(cluster.TopicNamed(topic).GetId())))
}

// fences returns those of a topic's groups in which the profile may work.
func (c *catalog) fences(ctx context.Context, topic string) ([]*fence, error) {
	v, err := c.cluster(ctx)
	if err != nil {
		return nil, err
	}
	var fences []*fence
	var asking errgroup.Group
	asking.SetLimit(groupsAtOnce)
	for _, g := range v.Groups {
		if !slices.Contains(g.AllTopics(), topic) || !c.mayWork(g.Name) {
			continue
		}
		f := &fence{bounds: c.boundsOf(g.Name, topic), lasts: redialWait + g.HandoffDeadline.Duration}
		fences = append(fences, f)
		asking.Go(func() error {
			info, err := c.client.DescribeGroup(ctx, g.Name)
			if err == nil {
				f.lanes = info.In(topic).Lanes
			} else if !errors.Is(err, tallylog.ErrNotFound) && !errors.Is(err, tallylog.ErrDenied) {
				return err
			}
			return nil
		})
	}
	return fences, asking.Wait()
}

type topicLane struct {
	topic *topic
	lane  int
}

type callerLane struct {
	consumer.Caller
	topicLane
}

// outing is a connection's fetching of a lane for no known consumer.
type outing struct {
	since time.Time
	// lookedUp says that it began at an offset that it had just looked up.
	lookedUp bool
}

// watchForStray follows each fetch of a lane.
func (c fetching) watchForStray(w wanted, standing groups.Standing, came time.Time) {
	id, outings := topicLane{w.topic, w.lane}, c.fetches.outside
	if _, known := outings[id]; known && standing == groups.Outside {
		return
	}
	start, lookedUp := c.starts.Peek(callerLane{c.caller(), id})
	if lookedUp {
		c.starts.Remove(callerLane{c.caller(), id})
	}
	if standing != groups.Outside {
		delete(outings, id)
	} else if outings[id] = (outing{came, lookedUp && start == w.offset}); !c.isReader(outings[id]) {
		w.topic.fences.latest(came)
		c.traceOf(w.topic).latest(came)
	}
}

// isReader goes by a look-up, except for sarama and for kafka-go, which gives no name. Their consumers make one too.
func (c fetching) isReader(o outing) bool { return o.lookedUp && !c.Has(quirks.ConsumersLookUp) }

// traceOf returns whether the connection's client id may be that of a consumer of a topic.
func (c fetching) traceOf(t *topic) *cached[bool] {
	if c.fetches.traces[t] == nil {
		c.fetches.traces[t] = &cached[bool]{timeout: c.Timeout, ask: func(ctx context.Context) (bool, error) {
			return consumer.MayHaveConsumed(ctx, c.catalog.client, t.name, c.clientID)
		}}
	}
	return c.fetches.traces[t]
}

// explainWait logs, once a minute for a connection, why records wait for it. An answer has no room for that.
func (c fetching) explainWait(why string, details ...any) {
	if time.Since(c.fetches.explained) >= time.Minute {
		c.fetches.explained = time.Now()
		c.warn(why, append([]any{"client", c.clientID, "from", c.origin}, details...)...)
	}
}

// leftToStray returns how many events a fetch that is no known consumer's may have now, and whether it may be a stray's.
func (c fetching) leftToStray(w wanted) (left uint64, maybe bool) {
	o, known := c.fetches.outside[topicLane{w.topic, w.lane}]
	if left = math.MaxUint64; c.isReader(o) {
		return left, false
	}
	if err := cmp.Or(w.topic.fences.failedWithin(failurePause), c.traceOf(w.topic).failedWithin(failurePause)); err != nil {
		c.explainWait("a reader waits, since the gateway cannot learn whether a group must stop it", "topic", w.topic.name, "error", err)
		return 0, true
	}
	fences, asking := w.topic.fences.latest(o.since)
	traced, tracing := c.traceOf(w.topic).latest(o.since)
	if asking != nil || tracing != nil || !known { // in which case its consumer ended as it waited
		return 0, true
	}
	for _, one := range fences {
		if time.Since(o.since) < one.lasts && (traced || !o.lookedUp && o.since.Sub(c.started) < one.lasts) {
			left, maybe = min(left, one.left(w.lane, w.offset)), true
			// It may have been refused before the restart, long ago, and this gateway knows that only from its next join.
			if traced && time.Since(c.started) < one.lasts && one.hasPassed(w.lane, w.offset) {
				left = 0
			}
		}
	}
	return left, maybe
}
