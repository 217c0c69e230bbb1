package consumer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

const (
	leaveTimeout = 5 * time.Second
	passedReason = "a Kafka consumer sought past it; it may have handled it before"
	// crawlCommits is how many commits of a single event, amid a backlog, earn a warning.
	crawlCommits = 100
)

// Consumer is one member of a Kafka group.
type Consumer struct {
	Spec
	registry   *Registry
	bell       bell
	stopWorker func()

	mu           sync.Mutex
	state        *groups.Consumer
	holder       *tallylog.Holder // nil until the cluster has let it in
	refusal      error            // why it has not
	subscription Subscription
	held         map[int32]*tallylog.HeldLane // by strand, as the state last heard
	stops        map[int32]uint64             // where each lane's last epoch had to stop
	portion      portion
	expiry       *time.Timer
	waiting      int // requests, behind which its heartbeats may be queued
	singles      int // commits of one event that left others waiting, since the last of more
	left         bool
}

// work runs the worker until ctx ends.
func (c *Consumer) work(ctx context.Context, client *tallylog.Client) {
	holder, err := c.hold(ctx, client)
	if err == nil {
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
			defer cancel()
			_ = holder.Close(ctx) // if that fails, the group takes the lanes
		}()
		err = c.Admit(ctx) // again, since the group may have been made anew meanwhile
	} else if errors.Is(err, tallylog.ErrLimit) {
		err = fmt.Errorf("%w: %w", err, kerr.GroupMaxSizeReached)
	}
	c.mu.Lock()
	if c.refusal = err; err == nil {
		c.holder = holder
	}
	c.mu.Unlock()
	if c.follow(); err == nil {
		<-ctx.Done()
	}
}

func (c *Consumer) hold(ctx context.Context, client *tallylog.Client) (*tallylog.Holder, error) {
	if err := c.Admit(ctx); err != nil {
		return nil, err
	}
	var tracing sync.WaitGroup
	for _, topic := range c.Topics {
		tracing.Go(func() { keepTrace(ctx, client, topicTrace(topic, c.ClientID)) })
	}
	tracing.Wait()
	name := strings.ToValidUTF8(c.ClientID[:min(len(c.ClientID), tallylog.MaxWorkerName)], "?")
	return client.Hold(ctx, tallylog.HolderConfig{Group: c.GroupName, Topics: c.Topics, Name: name, Memory: c.registry.memory, OnChange: c.follow, OnEvents: c.bell.ring})
}

// follow tells the state what the worker now holds.
func (c *Consumer) follow() {
	defer c.bell.ring()
	c.Do(func(state *groups.Consumer, _ time.Time) {
		if c.holder == nil {
			return
		}
		lanes := make([]groups.Held, 0, len(c.held))
		clear(c.held)
		for topic, held := range c.holder.LanesByTopic() {
			for number, l := range held {
				strand, _ := Strand(c.Topics, topic, int32(number))
				c.held[strand], c.stops[strand] = l, l.Left(0)
				lanes = append(lanes, groups.Held{Lane: strand, Epoch: l.Epoch, Committed: l.Committed(), Wanted: l.Wanted()})
			}
		}
		state.Hold(lanes)
	})
}

// Do gives the state an event, and acts on what follows from it.
func (c *Consumer) Do(event func(state *groups.Consumer, now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	behind := c.state.Behind()
	if event(c.state, time.Now()); c.state.Behind() && !behind {
		c.bell.ring()
	}
	for _, number := range c.state.Releases() {
		c.held[number].Release()
	}
	if !c.left {
		c.expiry.Reset(time.Until(c.state.Deadline()))
	}
}

// Subscription returns the last that was accepted.
func (c *Consumer) Subscription() Subscription {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.subscription
}

// Subscribe takes one that comes to the same topics.
func (c *Consumer) Subscribe(s Subscription) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.subscription = s
}

// Attend keeps the consumer alive during a request that came on a connection, until the function that it returns is called.
func (c *Consumer) Attend(connection uint64) (done func()) {
	count := func(change int) {
		c.Do(func(state *groups.Consumer, now time.Time) {
			c.waiting += change
			state.Heard(now, connection)
		})
	}
	count(1)
	return func() { count(-1) }
}

func (c *Consumer) hasHungUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.HasHungUp()
}

// Unsynced reports whether the client has been let in, and has yet to ask for its first assignment.
func (c *Consumer) Unsynced() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.Unsynced()
}

func (c *Consumer) expire() {
	c.mu.Lock()
	over := c.waiting == 0 && time.Until(c.state.Deadline()) <= 0
	c.mu.Unlock()
	if over {
		c.Leave()
	}
}

// Leave ends the consumer. Its lanes move on from their committed offsets.
func (c *Consumer) Leave() {
	c.mu.Lock()
	c.left = true
	c.expiry.Stop()
	c.mu.Unlock()
	c.registry.remove(c)
	c.stopWorker()
	c.bell.ring()
}

// failure says why the consumer has no worker, unless that is still joining.
func (c *Consumer) failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left && c.registry.fenced.Contains(c.Key) {
		return errFenced
	} else if c.left || c.holder != nil && c.holder.Err() != nil {
		return kerr.UnknownMemberID // joining again will tell the client why
	}
	return c.refusal
}

func (c *Consumer) await(ctx context.Context, holds func() bool) error {
	return c.bell.await(ctx, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.left || holds()
	})
}

// AwaitWorker returns nil once the cluster has let the worker in.
func (c *Consumer) AwaitWorker(ctx context.Context) error {
	if err := c.await(ctx, func() bool { return c.holder != nil || c.refusal != nil }); err != nil {
		return err
	}
	return c.failure()
}

// AwaitFirstLanes gives the group until ctx ends to grant a newcomer something, which
// saves a classic client from waiting a whole heartbeat for it.
func (c *Consumer) AwaitFirstLanes(ctx context.Context) { _ = c.await(ctx, c.state.Started) }

// Committed returns the group's offsets for some strands, if the consumer owns them all.
func (c *Consumer) Committed(lanes []int32) (offsets map[int32]uint64, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	offsets = map[int32]uint64{}
	for _, number := range lanes {
		l := c.held[number]
		if l == nil || !l.Leased() {
			return nil, false
		}
		offsets[number] = l.Committed()
	}
	return offsets, !c.left
}

// Commit is one that the worker has begun to make.
type Commit struct {
	groups.Order
	consumer *Consumer
	lane     *tallylog.HeldLane
	rejected []tallylog.Gap
}

// Commit starts to commit a strand's offset.
func (c *Consumer) Commit(generation, number int32, offset uint64, allowSkips bool) (*Commit, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	order, err := c.state.Commit(time.Now(), generation, number, offset, allowSkips)
	switch {
	case errors.Is(err, groups.ErrNotOwner), errors.Is(err, groups.ErrSentBack):
		return nil, fmt.Errorf("%w: %w", err, c.Lost)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", err, kerr.PolicyViolation)
	}
	commit := &Commit{Order: order, consumer: c, lane: c.held[number]}
	for _, span := range order.Rejected {
		commit.rejected = append(commit.rejected, tallylog.Gap(span))
	}
	if next := commit.lane.Committed() + 1; offset > next {
		c.singles = 0
	} else if offset == next && c.state.Follows(number, next+1) {
		c.singles++
	}
	commit.over()
	return commit, nil
}

// over pushes the commit on, and reports whether its outcome is known.
func (c *Commit) over() bool {
	if c.lane.Committed() >= c.Offset || c.lane.Lost() {
		return true
	}
	// If the client was served from elsewhere, the worker's own stream has to catch up.
	_, _ = c.lane.Peek(c.Offset)
	c.lane.CommitPast(c.Offset, c.rejected, passedReason)
	return false
}

// Wait returns nil once the group has accepted the offset, or a higher one.
func (c *Commit) Wait(ctx context.Context) error {
	if err := c.consumer.bell.await(ctx, c.over); err != nil || c.lane.Committed() >= c.Offset {
		return err
	}
	return fmt.Errorf("%w: %w", groups.ErrNotOwner, c.consumer.Lost)
}

// Crawls reports whether the client has lately committed a backlog one event at a time, and starts to count anew.
func (c *Consumer) Crawls() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	crawls := c.singles >= crawlCommits
	if crawls {
		c.singles = 0
	}
	return crawls
}
