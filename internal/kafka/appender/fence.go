package appender

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
)

// exclude makes a session that has just been opened for an owner the only way into the log for its producer's stripe,
// in any epoch, but for this process's other sessions. It fences those of other processes, and learns how far they got.
//
// Every gateway does so between opening and sending. Of two that open, the later finds the earlier. So
// a send is stored only if no other gateway has stored anything in that stripe that this one does not know of.
func (a *Appender) exclude(ctx context.Context, session uint64, o owner) error {
	a.mu.Lock()
	a.youngest = max(a.youngest, session)
	a.mu.Unlock()
	if err := a.list(ctx, time.Now()); err != nil {
		return err
	}
	a.mu.Lock()
	rivals := slices.DeleteFunc(a.named(), func(s *slot) bool { return !s.openElsewhere || !s.found.owner.sameButForEpoch(o) })
	a.mu.Unlock()
	return a.fence(ctx, rivals)
}

// fencedAtOnce waits for a session's first send if the member has other gateways, and reports whether one fenced it.
// They fence every session that has stored nothing, which must not use up a client's retries.
func (a *Appender) fencedAtOnce(ctx context.Context, r Receipt) bool {
	a.mu.Lock()
	alone := len(a.borrowed) == 0
	a.mu.Unlock()
	if alone || !r.opening {
		return false
	}
	r.Push()
	_, err := r.place(ctx)
	return errors.Is(err, tallylog.ErrFenced)
}

// checkHeld closes a slot's session if a later one has stored events under the name, as another
// gateway's has if the client has been there. Only a send would show that otherwise. It needs the slot's turn.
func (a *Appender) checkHeld(ctx context.Context, s *slot) error {
	if err := a.list(ctx, time.Now()); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.found.sessions[0] <= s.session.producer.Session() {
		return nil
	}
	a.close(s.session)
	return errClaimLost
}

// fence ends the sessions under some names.
func (a *Appender) fence(ctx context.Context, names []*slot) error {
	var fencing errgroup.Group
	fencing.SetLimit(openAtOnce)
	for _, s := range names {
		fencing.Go(func() error {
			opened, _, err := a.openName(ctx, s)
			if err == nil {
				a.close(opened)
			}
			return err
		})
	}
	return fencing.Wait()
}

// openName fences whatever was sent under a slot's name, and returns the cursor that it left.
func (a *Appender) openName(ctx context.Context, s *slot) (*session, cursor, error) {
	if err := s.opening.Acquire(ctx, 1); err != nil {
		return nil, cursor{}, err
	}
	defer s.opening.Release(1)
	next, err := a.openSession(ctx, s.name)
	if err != nil {
		return nil, cursor{}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.note(s, next.producer.Cursor(), false)
	s.opened = next.producer.Session()
	return next, s.found, nil
}
