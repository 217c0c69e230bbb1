package measure

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// Each kind of change is logged so many times at once, and from then on once in each period.
const (
	linesAtOnce = 5
	linePeriod  = 10 * time.Second
)

// Action is something that a client or a voter does about its place in the cluster.
type Action string

// An action is also the message of its line in the log.
const (
	LeftRelay     Action = "the producer left its relay"
	AddedSource   Action = "the consumer added a source"
	DroppedSource Action = "the consumer dropped a source"
	Rejoined      Action = "the worker is joining its group again"
	Stalled       Action = "a lane of the worker has stalled"
	MovedWorker   Action = "the voter is moving a worker to another store"
	MovedStream   Action = "the voter is moving a stream to another store"
)

// Change is an action and the reason for it.
type Change struct {
	Action Action
	// Reason is one of a few fixed phrases, since each is counted apart.
	Reason string
}

type changeLog struct {
	count, unlogged uint64
	lines           *rate.Limiter
}

// LogTo has changes logged at the level Info, and stalls at Warn. Until then they are only counted.
func (s *Set) LogTo(log *slog.Logger) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log = log
}

// Changed counts a change and logs it with its details, unless many like it were logged
// lately. The next line then says how many were left out.
func (s *Set) Changed(now time.Time, action Action, reason string, details ...any) {
	log, unlogged := s.count(now, Change{action, reason})
	if log == nil {
		return
	}
	if unlogged > 0 {
		details = append(details, "unlogged", unlogged)
	}
	level := slog.LevelInfo
	if action == Stalled {
		level = slog.LevelWarn
	}
	log.With("reason", reason).Log(context.Background(), level, string(action), details...)
}

// count returns a logger if the change is to have a line.
func (s *Set) count(now time.Time, change Change) (log *slog.Logger, unlogged uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.changes[change]
	if c == nil {
		c = &changeLog{lines: rate.NewLimiter(rate.Every(linePeriod), linesAtOnce)}
		put(&s.changes, change, c)
	}
	if c.count++; !c.lines.AllowN(now, 1) {
		c.unlogged++
		return nil, 0
	}
	unlogged, c.unlogged = c.unlogged, 0
	return s.log, unlogged
}
