package appender

import (
	"context"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/kafka/records"
)

// reach notes that an owner writes to a lane, which ends its earlier epochs there. Other lanes
// keep theirs, since Java finishes each partition's batches in the epoch that they began in.
// The appender must be locked.
func (a *Appender) reach(o owner, lane int) *course {
	key := courseKey{o.producer, o.topic, lane}
	c, ok := a.courses.Get(key)
	if !ok {
		c = &course{}
		a.courses.Add(key, c)
	}
	c.reach(o.epoch)
	return c
}

// outwaitEarlierEpochs returns the cursors of the producer's earlier epochs in a batch's stripe, once
// nothing of those is on its way. Each epoch has a session of its own, and sessions keep no order among them.
func (a *Appender) outwaitEarlierEpochs(ctx context.Context, b records.Batch) (ended []cursor, err error) {
	for o := ownerOf(b); o.epoch > 0; {
		o.epoch--
		c, err := a.lastCursor(ctx, o)
		if err != nil {
			return nil, err
		}
		if !c.vacant() {
			ended = append(ended, c)
		}
	}
	return ended, nil
}

// lastCursor outwaits an owner's sends. The cursor is vacant if none is known.
func (a *Appender) lastCursor(ctx context.Context, o owner) (last cursor, err error) {
	consider := func(c *cursor) {
		if c.owner == o && c.after(&last) {
			last = *c
		}
	}
	a.mu.Lock()
	s := a.owners[o]
	if s != nil {
		s.users++
		defer a.done(s)
	}
	a.mu.Unlock()
	if s != nil {
		if err := s.turn.Acquire(ctx, 1); err != nil {
			return last, err
		}
		defer s.turn.Release(1)
		if err := a.outwait(ctx, s); err != nil {
			return last, err
		}
		if s.session != nil {
			consider(&s.session.cursor)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if s != nil {
		consider(&s.found)
	}
	if c, ok := a.memory.retired.Peek(o); ok {
		consider(&c)
	}
	return last, nil
}

// outwait waits for the outcome of a name's sends, and fences those whose outcome it cannot learn. It needs the slot's turn.
func (a *Appender) outwait(ctx context.Context, s *slot) error {
	if s.session != nil && s.session.sent {
		if _, err := s.session.last.Wait(ctx); err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
	} else if s.session != nil || !s.listedOpen.Load() {
		return nil
	}
	a.close(s.session)
	p, err := a.openName(ctx, s)
	if err != nil {
		return err
	}
	s.session = &session{producer: p}
	a.close(s.session)
	a.mu.Lock()
	defer a.mu.Unlock()
	s.found, _ = parseCursor(p.Cursor(), s.listed.Load())
	return nil
}

// openName fences whatever was sent under a slot's name.
func (a *Appender) openName(ctx context.Context, s *slot) (*tallylog.Producer, error) {
	p, err := a.clients.Next().OpenProducer(ctx, s.name)
	if err == nil {
		s.opened.Store(p.Session())
	}
	return p, err
}
