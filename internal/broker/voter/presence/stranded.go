package presence

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A worker that is cut off from some brokers can do no work, though too many hear it for its session to end.
// It cannot tell that from an outage, so it only says that it is stranded. Each broker judges for itself
// whether the fault is the worker's, and then takes its heartbeats for silence.

// strandedHalves is how many halves of the timeout a worker may be stranded. With the lease
// before and the silence after, its lanes move within slowTimeouts.
const strandedHalves = 3

// reach is what a worker's heartbeats have said of its links.
type reach struct {
	// Only one of these is set, by the latest heartbeat.
	enoughAt, strandedAt time.Time
	strandedFor          time.Duration // while another could have done its work
	overdue              bool
}

// disregards notes a live session's heartbeat, and reports whether it counts as none.
func (s *silence) disregards(c *caller, now time.Time) bool {
	w := s.watches[c.worker]
	switch c.unanswered.Reach {
	case wire.Heartbeat_STRANDED:
		w.enoughAt, w.strandedAt, s.calmUntil, s.anyStranded = time.Time{}, now, time.Time{}, true
	case wire.Heartbeat_ENOUGH:
		w.reach = reach{enoughAt: now}
	default:
		w.reach = reach{}
	}
	w.slow = w.slow && !w.overdue // it has had its time
	return w.overdue
}

// reviewStranded counts the time since the last review against stranded workers. None counts in or just after an
// outage, or while the broker has no events to give, or while no other worker of the group is better off.
func (s *silence) reviewStranded(cluster *identity.Cluster, workers group.Workers, passed time.Duration) {
	if !s.anyStranded {
		return
	}
	s.anyStranded = false
	half := func(name string) time.Duration { return time.Duration(cluster.Group(name).GetSessionTimeout()) / 2 }
	relief := map[string]bool{}
	for worker := range workers.All() {
		if w := s.watches[worker.ID]; !relief[worker.Group] && w.caller != nil && s.now.Sub(w.enoughAt) < half(worker.Group) {
			relief[worker.Group] = true
		}
	}
	counts := passed <= outage && !s.now.Before(s.settledAt)
	for worker := range workers.All() {
		w := s.watches[worker.ID]
		switch s.anyStranded = s.anyStranded || !w.strandedAt.IsZero(); {
		case w.strandedAt.IsZero():
		case s.storeless || !relief[worker.Group]:
			w.strandedFor, w.overdue = 0, false
		case counts && s.now.Sub(w.strandedAt) < half(worker.Group):
			w.strandedFor += passed
			w.overdue = w.strandedFor >= strandedHalves*half(worker.Group)
		}
	}
}
