package appender

import (
	"context"

	"github.com/tallyway/tallylog"
)

// Recovered closes the sessions that producers share, since a recovery may have ended them for what only
// one had sent. One with sends on their way is left to fail by itself, so that none is overtaken.
func (a *Appender) Recovered() {
	a.closeIf(func(s *slot) bool { return s.name == "" && s.quiet() })
}

// outdated reports whether a session's cursor and receipts may be of a history that was given up.
func (a *Appender) outdated(s *session) bool { return s.term < a.clients.Recovery() }

// outwaitRecovery ends a session from before a recovery in good order, so that its sends have outcomes and the cluster
// says whether it kept them. Opening its name would leave them in doubt, which only reading can settle. It may be nil.
func (a *Appender) outwaitRecovery(ctx context.Context, s *session) error {
	if !s.working() || !a.outdated(s) {
		return nil
	}
	if _, err := s.last.Wait(ctx); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil || s.producer.Close(ctx) != nil {
		s.failed.Store(true)
	}
	return nil
}

// continues reports whether a closed session's batches are where its receipts say, given that s's history has them all.
func (s *session) continues(old *session) bool {
	return old.term == s.term
}

// kept reports whether repeated records are still in the log, given the offset that their batch got.
// It reads an event's lane if a recovery has come since.
func (s *session) kept(ctx context.Context, e *tallylog.Event, r repeat, first int64) (bool, error) {
	receipt := r.batch.receipt
	if receipt.term >= s.term {
		return true, nil
	} else if first < 0 {
		return false, errUnsure
	}
	lane, offset := *e.Lane, uint64(first)+uint64(r.from)
	lanes, err := s.client.DescribeTopic(ctx, e.Topic)
	switch {
	case err != nil:
		return false, err
	case lane >= len(lanes):
		return false, errRemade
	case offset >= lanes[lane].End:
		return false, nil
	}
	span := tallylog.Span{Topic: e.Topic, Lanes: []int{lane}, From: map[int]uint64{lane: offset}, To: map[int]uint64{lane: offset + 1}}
	for found, err := range s.client.Read(ctx, span) {
		if err != nil && !isUnreadable(err) {
			return false, err
		}
		// A batch that was sent whole is stored whole, by its own session.
		if err == nil && found.Offset == offset && receipt.earlier == nil {
			return found.Session == receipt.session.producer.Session(), nil
		}
		break
	}
	return false, errUnsure
}
