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

// outwaitEarlierEpochs returns once nothing that the producer sent to a batch's stripe in an earlier
// epoch is on its way. Each epoch has a session of its own, and sessions keep no order among them.
func (a *Appender) outwaitEarlierEpochs(ctx context.Context, b records.Batch) error {
	var earlier []*slot
	this := ownerOf(b)
	a.mu.Lock()
	for o, s := range a.owners {
		if o.epoch < this.epoch && o == (owner{this.producer, o.epoch, this.topic, this.stripe}) {
			s.users++
			earlier = append(earlier, s)
			defer a.done(s)
		}
	}
	a.mu.Unlock()
	for _, s := range earlier {
		if err := a.outwait(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// outwait waits for the outcome of a name's sends, and fences those whose outcome it cannot learn.
func (a *Appender) outwait(ctx context.Context, s *slot) error {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turn.Release(1)
	if s.session != nil && s.session.sent {
		if _, err := s.session.last.Wait(ctx); err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
	} else if s.session != nil || !s.listedOpen.Load() {
		return nil
	}
	a.close(s.session)
	p, err := a.openName(ctx, s)
	if err == nil {
		s.session = &session{producer: p}
		a.close(s.session)
	}
	return err
}

// openName fences whatever was sent under a slot's name.
func (a *Appender) openName(ctx context.Context, s *slot) (*tallylog.Producer, error) {
	p, err := a.clients.Next().OpenProducer(ctx, s.name)
	if err == nil {
		s.opened.Store(p.Session())
	}
	return p, err
}
