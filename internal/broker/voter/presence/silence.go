package presence

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// hangUpGrace is how long a worker whose connection closed has to dial again.
	hangUpGrace = 400 * time.Millisecond
	// outage is a gap between blocks that counts against no worker:
	// whatever stopped the cluster may have cut the workers off too.
	outage = time.Second
	// slowTimeouts is the most session timeouts that a worker has while it says that it is slow, or
	// while the broker is delayed. Moving its lanes would only add work. A hostile worker gains
	// nothing, since it could keep its session anyway.
	slowTimeouts = 4
	// An outage leaves a backlog, which is taken to last as long again, up to longestBacklog.
	longestBacklog = 10 * time.Second
	// lookEvery spaces out the passes over all workers.
	lookEvery = 25 * time.Millisecond
	// restateEvery is how often a statement is renewed while the silence lasts.
	restateEvery = group.SilenceLifetime / 4
	// maxAccused bounds one statement. The rest go in the next.
	maxAccused = 4096
	// maxUnheard keeps a statement within the size of a request, even with the longest ids.
	maxUnheard = 8 * maxAccused
)

// silence measures how long each worker has gone unheard. Its clock is the local time
// of the latest block, so nobody is judged while none is decided, and no leader can
// hurry it.
type silence struct {
	now, lookedAt time.Time
	listedAt      time.Time // the unheard, which are all listed at once so that overload draws few statements
	calmUntil     time.Time // no pass over the workers can find anything before this
	seatlessAt    time.Time // when the broker last had no vote
	startedAt     time.Time // of the broker's first block
	returnedAt    time.Time // when the latest awaited worker was heard
	steady        int64
	delayedFor    time.Duration // in all
	// The latest outage ended at resumedAt, and its backlog ends at settledAt.
	resumedAt, settledAt time.Time
	watches              map[wire.WorkerID]*watch
	storeless            bool
	anyStranded          bool
	away                 func(wire.MemberID) bool // as in Config
}

type watch struct {
	timeout       time.Duration // of its session
	caller        *caller       // that was last heard
	heardAt       time.Time
	beatAt        time.Time     // likewise, but no outage moves it
	promisedUntil time.Time     // its lease ends before
	slow          bool          // as it said then
	delayedFor    time.Duration // the broker's total then
	grants        []*wire.Grant
	grantedAt     time.Time // of the first lane that it was given since it was last heard, if any
	hungUpAt      time.Time // zero unless that caller's connection has closed
	spared        bool      // it has had a fresh start since it was last heard
	awaited       bool      // its session is from before the broker started, and it has not been heard
	statedAt      time.Time
	accusedUntil  int64 // in steady time
	reach
}

func (s *silence) tick(now time.Time, steady int64, delayed bool) {
	if gap := now.Sub(s.now); gap > outage {
		for _, w := range s.watches {
			s.excuse(w, gap)
		}
		if s.now.IsZero() {
			s.startedAt = now
		} else {
			s.resumedAt, s.settledAt = now, now.Add(min(max(s.settledAt.Sub(s.now), 0)+gap, longestBacklog))
		}
	} else if delayed {
		s.delayedFor += gap
	}
	s.now, s.steady = now, steady
}

// excuse allows for an outage, unless the worker was silent before it. Only the first of
// several gives a fresh start, or a cluster that keeps pausing would end no session.
func (s *silence) excuse(w *watch, gap time.Duration) {
	if w.statedAt.After(w.heardAt) {
		return
	}
	if !w.spared {
		w.heardAt, w.delayedFor, w.spared = s.now, s.delayedFor, true
	}
	w.heardAt, w.hungUpAt, w.grantedAt = w.heardAt.Add(gap), time.Time{}, time.Time{}
	w.slow = w.slow && w.caller != nil // as at a broker that has restarted
}

// follow watches exactly the live sessions.
func (s *silence) follow(cluster *identity.Cluster, workers group.Workers, changed []wire.WorkerID) {
	s.calmUntil = time.Time{}
	for _, id := range changed {
		w, live := workers.Get(id)
		if !live {
			delete(s.watches, id)
			continue
		}
		if s.watches[w.ID] == nil {
			timeout := time.Duration(cluster.Group(w.Group).GetSessionTimeout())
			s.watches[w.ID] = &watch{timeout: timeout, heardAt: s.now, promisedUntil: s.now.Add(timeout), delayedFor: s.delayedFor, awaited: s.now.Equal(s.startedAt)}
		}
		s.watches[w.ID].noteGrants(w.Assignment.Grants, s.now)
	}
}

// noteGrants takes the worker's grants, which come by rising lane.
func (w *watch) noteGrants(grants []*wire.Grant, now time.Time) {
	isNew := func(g *wire.Grant) bool {
		_, held := slices.BinarySearchFunc(w.grants, g, func(a, b *wire.Grant) int { return cmp.Compare(a.Lane, b.Lane) })
		return !held
	}
	if w.grantedAt.IsZero() && slices.ContainsFunc(grants, isNew) {
		w.grantedAt = now
	}
	w.grants = grants
}

// heard notes a live session's heartbeat, and reports whether it may be answered. An
// answer renews a lease, so none is given while this broker's own statement could
// still end the session.
func (s *silence) heard(c *caller, now time.Time) bool {
	w := s.watches[c.worker]
	promise := min(max(cmp.Or(time.Duration(c.unanswered.Promise), w.timeout), w.timeout/2), slowTimeouts*w.timeout)
	if c.unanswered.Promise = int64(promise); now.Add(promise).After(w.promisedUntil) {
		w.promisedUntil = now.Add(promise)
	}
	if w.awaited {
		w.awaited, s.returnedAt = false, now
	}
	w.caller, w.heardAt, w.hungUpAt, w.grantedAt = c, now, time.Time{}, time.Time{}
	w.beatAt, w.slow, w.delayedFor, w.spared = now, c.unanswered.Slow, s.delayedFor, false
	return s.steady >= w.accusedUntil
}

func (s *silence) hungUp(c *caller, now time.Time) {
	if w := s.watches[c.worker]; w != nil && w.caller == c {
		w.caller, w.hungUpAt, s.calmUntil = nil, now, time.Time{}
		w.promisedUntil = w.heardAt.Add(w.timeout) // which counts if an outage erases the hang-up
	}
}

// allowed is how long a worker may go unheard, if no promise lasts longer.
func (s *silence) allowed(w *watch, member wire.MemberID) time.Duration {
	timeout, allowed := w.timeout, slowTimeouts*w.timeout
	switch {
	case w.slow:
	case !w.spared && s.away != nil && s.away(member): // so its site is lost, and it has not merely paused
		allowed = timeout / 2
	default:
		allowed = min(timeout+s.delayedFor-w.delayedFor, allowed)
	}
	if !w.grantedAt.IsZero() {
		// A lane that has just lost one owner must not wait as long again for the next.
		allowed = min(allowed, max(w.grantedAt.Sub(w.heardAt), 0)+timeout)
	}
	// The backlog reaches every machine at once, with the lanes of all who left meanwhile, and before
	// a worker can say that it is slow. One that was there to the end of the outage has time for that.
	if w.caller != nil && s.resumedAt.Sub(w.beatAt) < timeout && w.heardAt.Before(s.settledAt) {
		allowed = max(allowed, min(max(s.settledAt.Sub(w.heardAt), 0)+timeout, slowTimeouts*timeout))
	}
	// All dial a restarted broker at once. While others are still getting in, this one may be next.
	if w.awaited && s.now.Sub(s.returnedAt) < timeout/2 {
		return slowTimeouts * timeout
	}
	return allowed
}

// accuse returns the workers to call silent now, and those to call unheard, by rising id.
func (s *silence) accuse(cluster *identity.Cluster, workers group.Workers) (silent, unheard []uint64) {
	if s.now.Sub(s.lookedAt) < lookEvery {
		return nil, nil
	}
	passed := s.now.Sub(s.lookedAt)
	if s.lookedAt = s.now; s.now.Before(s.calmUntil) {
		return nil, nil
	}
	s.reviewStranded(cluster, workers, passed)
	calm := outage
	listing := !cluster.Rules().Retired() && s.now.Sub(s.listedAt) >= restateEvery
	for worker := range workers.All() {
		w := s.watches[worker.ID]
		if w.beatAt.IsZero() && s.now.Sub(s.seatlessAt) < slowTimeouts*w.timeout {
			continue // its lease may rest on the voter that this one replaced
		}
		gone := !w.hungUpAt.IsZero() && s.now.Sub(w.hungUpAt) >= hangUpGrace
		if (gone || !s.now.Before(w.promisedUntil) && s.now.Sub(w.heardAt) >= s.allowed(w, worker.Member)) && s.now.Sub(w.statedAt) >= restateEvery {
			silent = append(silent, uint64(worker.ID))
		}
		if listing && s.now.Sub(w.heardAt) >= w.timeout/2 {
			unheard, s.listedAt = append(unheard, uint64(worker.ID)), s.now
		}
		if calm = min(calm, w.timeout/2-s.now.Sub(w.heardAt)); !w.hungUpAt.IsZero() || !w.strandedAt.IsZero() {
			calm = 0
		}
	}
	s.calmUntil = s.now.Add(calm)
	slices.Sort(unheard)
	slices.Sort(silent)
	silent = silent[:min(len(silent), maxAccused)]
	for _, id := range silent {
		w := s.watches[wire.WorkerID(id)]
		w.statedAt, w.accusedUntil = s.now, s.steady+int64(group.SilenceLifetime)
	}
	return silent, unheard[:min(len(unheard), maxUnheard)]
}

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
