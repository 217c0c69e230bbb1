package appender

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// reach notes that an owner writes to a lane, which ends its earlier epochs there. Other lanes
// keep theirs, since Java finishes each partition's batches in the epoch that they began in.
// The appender must be locked.
func (a *Appender) reach(o owner, lane int) *course {
	key := courseKey{o.producer, o.topic, lane}
	c, ok := a.courses.Get(key)
	if !ok {
		where := laneKey{o.topic, lane}
		if a.abandoned[where] == nil {
			a.abandoned[where] = &abandoned{}
		}
		c = &course{lane: a.abandoned[where]}
		a.courses.Add(key, c)
	}
	c.reach(o.epoch)
	return c
}

// loseTrack is for a stripe in which the log does not hold just what this process has sent. The appender must be locked.
func (a *Appender) loseTrack(o owner) {
	for i := range stripeLanes {
		if c, ok := a.courses.Peek(courseKey{o.producer, o.topic, int(o.stripe)*stripeLanes + i}); ok {
			c.loseTrack()
		}
	}
}

// giveUp closes a session whose name is about to be opened again. Courses have counted on all its sends.
func (a *Appender) giveUp(s *session) {
	if a.close(s); s != nil && (!s.settled() || s.lastFailed() || a.outdated(s)) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.loseTrack(s.cursor.owner)
	}
}

// outwaitEarlierEpochs returns the cursors of the producer's earlier epochs in a batch's stripe, once
// nothing of those is on its way. Each epoch has a session of its own, and sessions keep no order among them.
// The batch's own session must be open, so that other processes are excluded.
func (a *Appender) outwaitEarlierEpochs(ctx context.Context, b records.Batch) ([]cursor, error) {
	present, last := ownerOf(b), map[int16]cursor{}
	consider := func(c *cursor) {
		if !c.owner.sameButForEpoch(present) || c.owner.epoch >= present.epoch {
			return
		}
		if known := last[c.owner.epoch]; c.after(&known) {
			last[c.owner.epoch] = *c
		}
	}
	for o := present; o.epoch > 0; {
		o.epoch--
		c, err := a.ownCursor(ctx, o)
		if err != nil {
			return nil, err
		}
		consider(&c)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.named() {
		consider(&s.found)
	}
	for o := present; o.epoch > 0; {
		o.epoch--
		if c, ok := a.memory.retired.Peek(o); ok {
			consider(&c)
		}
	}
	return slices.SortedFunc(maps.Values(last), func(a, b cursor) int { return cmp.Compare(b.owner.epoch, a.owner.epoch) }), nil
}

// ownCursor outwaits this process's sends under an owner's name, and returns the cursor that they led to, if any.
func (a *Appender) ownCursor(ctx context.Context, o owner) (cursor, error) {
	a.mu.Lock()
	s := a.owners[o]
	if s == nil {
		a.mu.Unlock()
		return cursor{}, nil
	}
	s.users++
	a.mu.Unlock()
	defer a.done(s)
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return cursor{}, err
	}
	defer s.turn.Release(1)
	if err := a.outwait(ctx, s); err != nil || s.session == nil {
		return cursor{}, err
	}
	return s.session.cursor, nil
}

// outwait waits for the outcome of this process's sends under a name, and fences those whose outcome it cannot learn. It needs the slot's turn.
func (a *Appender) outwait(ctx context.Context, s *slot) error {
	if s.session == nil || !s.session.sent {
		return nil
	}
	if _, err := s.session.last.Wait(ctx); err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	a.giveUp(s.session)
	err := a.fence(ctx, []*slot{s})
	if err == nil {
		s.session = nil
	}
	return err
}
