package consumer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// catchUpPause parts the looks at whether a worker has the events that its client was sent from elsewhere.
const catchUpPause = 10 * time.Millisecond

var (
	errTwoConsumers = errors.New("a transaction may have the offsets of only one consumer, in one group")
	errStaked       = errors.New("another open transaction has an offset of the lane")
	errTransacts    = fmt.Errorf("the consumer commits in transactions, so this would commit events without their results: turn automatic commits off: %w", kerr.PolicyViolation)
)

// Stake is the offsets that a transaction is to commit. Each is fixed to the epoch and the group's offset under which it was given.
type Stake struct {
	consumer *Consumer
	began    time.Time
	lanes    map[int32]staked // by strand. It has only those that move
}

type staked struct {
	*tallylog.HeldLane
	from, to uint64
}

// Named returns the consumer that has a member id, whoever asks. A transaction's producer has a client id of its own.
func (r *Registry) Named(group, id string) (*Consumer, error) {
	named := slices.DeleteFunc(r.All(), func(c *Consumer) bool { return c.Group != group || c.ID != id })
	if len(named) != 1 {
		return nil, errors.New("the offsets are not those of a consumer that is in its group through this gateway, and as this user")
	}
	return r.Find(named[0].Key)
}

// Unstable reports whether a transaction may yet move one of a group's offsets.
func (r *Registry) Unstable(group, topic string, partition int32) bool {
	by, is := r.staked.Load(stakedLane{group, topic, partition})
	return is && !by.(staker).lane.Lost()
}

// staker is the last stake to have been made in a lane. One of an earlier epoch can no longer commit.
type staker struct {
	stake *Stake
	lane  *tallylog.HeldLane
}

type stakedLane struct {
	group, topic string
	partition    int32
}

func (s *Stake) name(l *tallylog.HeldLane) stakedLane {
	return stakedLane{s.consumer.Group, l.Topic, int32(l.Lane)}
}

// Stake adds offsets to those that a transaction has, which may be nil. The caller must drop the result, or after an error, the earlier.
func (c *Consumer) Stake(earlier *Stake, began time.Time, generation int32, offsets []groups.Offset) (s *Stake, err error) {
	if s = earlier; s == nil {
		s = &Stake{c, began, map[int32]staked{}}
	} else if s.consumer != c {
		return nil, errTwoConsumers
	}
	c.Do(func(state *groups.Consumer, now time.Time) {
		c.transacts, err = true, state.Stake(now, began, generation, offsets)
		for i := 0; i < len(offsets) && err == nil; i++ {
			err = s.add(offsets[i])
		}
	})
	if c.AwaitCommit()(); err != nil && earlier == nil {
		s.Drop()
	}
	return s, err
}

func (s *Stake) add(o groups.Offset) error {
	l, known := s.lanes[o.Lane]
	if !known {
		l.HeldLane = s.consumer.held[o.Lane]
		l.from = l.Committed()
	}
	switch l.to = o.Offset; {
	case l.to < l.from, known && l.to == l.from:
		return groups.ErrRewind
	case l.to == l.from:
		return nil
	}
	all := &s.consumer.registry.staked
	if by, is := all.Load(s.name(l.HeldLane)); is && !known && by.(staker).lane.Epoch >= l.Epoch && !by.(staker).lane.Lost() {
		return errStaked
	}
	all.Store(s.name(l.HeldLane), staker{s, l.HeldLane})
	s.lanes[o.Lane] = l
	return nil
}

// Move reports whether any is above the group's.
func (s *Stake) Move() bool { return len(s.lanes) > 0 }

// Group is the cluster's name for the consumer's.
func (s *Stake) Group() string { return s.consumer.GroupName }

// Drop ends the stake.
func (s *Stake) Drop() {
	for _, l := range s.lanes {
		s.consumer.registry.staked.CompareAndDelete(s.name(l.HeldLane), staker{s, l.HeldLane})
	}
}

// Pledge is a stake's signed commit.
type Pledge struct {
	*worker.Pledge
	consumer *Consumer
	answered func()
}

// Pledge signs the commit for a batch of so many results in a producer's session. Unless it fails, the caller must conclude it.
func (s *Stake) Pledge(ctx context.Context, session wire.SessionID, results int) (p Pledge, err error) {
	c := s.consumer
	p.consumer = c
	signed := make(chan error, 1)
	for {
		if c.Do(func(state *groups.Consumer, _ time.Time) { err = state.Steady(s.began) }); err == nil {
			p.Pledge, err = blocking.AwaitOutcome(context.Background(), c.conn, func(done func(*worker.Pledge, error)) func() {
				done(s.start(session, results, signed))
				return nil
			})
		}
		if !errors.Is(err, worker.ErrNotTaken) || ctx.Err() != nil {
			break
		}
		for _, l := range s.lanes {
			_, _ = l.Peek(l.to) // which has its stream catch up
		}
		time.Sleep(catchUpPause)
	}
	if err != nil {
		return p, err
	}
	p.answered = c.AwaitCommit()
	select {
	case err = <-signed:
	case <-c.conn.Done():
		err = tallylog.ErrClosed
	case <-ctx.Done():
		err = fmt.Errorf("too few brokers have vouched for the consumer's events: %w", ctx.Err())
	}
	if err != nil {
		p.Conclude(false)
	}
	return p, err
}

// start runs on the worker's loop.
func (s *Stake) start(session wire.SessionID, results int, signed chan<- error) (*worker.Pledge, error) {
	var advances []worker.Advance
	for l := range maps.Values(s.lanes) {
		a, err := blocking.AdvanceOf(l.HeldLane, l.from, l.to)
		if err != nil {
			return nil, err
		}
		advances = append(advances, a)
	}
	return worker.StartPledge(advances, session, results, func(err error) { signed <- err })
}

// Conclude returns once the consumer knows whether the batch was appended.
func (p Pledge) Conclude(accepted bool) {
	// It fails only if the worker has stopped.
	_, _ = blocking.AwaitOutcome(context.Background(), p.consumer.conn, func(done func(struct{}, error)) func() {
		p.Pledge.Conclude(accepted)
		done(struct{}{}, nil)
		return nil
	})
	p.answered()
	p.consumer.follow()
}

// Abandon is for a batch whose outcome is unknown. The consumer leaves, since only a new epoch can tell its lanes' offsets.
func (p Pledge) Abandon() {
	p.consumer.Leave()
	p.Conclude(false)
}
