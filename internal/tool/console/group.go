package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const (
	// window is how far back charts go.
	window = 10 * time.Minute
	// maxGone bounds the workers whose names are kept after they have gone.
	maxGone = 1024
)

// group is what is known of one consumer group.
type group struct {
	Name    string             `json:"name"`
	Lanes   answer[assignment] `json:"assignment"`
	Samples []sample           `json:"samples"`

	recovery      uint64 // the last before all this was learnt
	moves         recent[tallylog.LaneMove]
	rejected      recent[tallylog.RejectedEvent]
	olderMoves    older[tallylog.LaneMove]
	olderRejected older[tallylog.RejectedEvent]
}

type assignment struct {
	Lanes     []lane    `json:"lanes"`
	Workers   []worker  `json:"workers"`
	Penalties []penalty `json:"penalties"`

	id, version uint64
}

type lane struct {
	Lane      int            `json:"lane"`
	Owner     uint64         `json:"owner"`
	Epoch     uint64         `json:"epoch"`
	Committed uint64         `json:"committed"`
	Lag       uint64         `json:"lag"`
	Oldest    float64        `json:"oldest"`
	Late      bool           `json:"late"`
	Moving    tallylog.Cause `json:"moving,omitempty"`
	Trouble   string         `json:"trouble,omitempty"`
	// WaitedWith is the earlier owner with which the oldest event began its wait, if there is one.
	WaitedWith uint64 `json:"waited_with,omitempty"`
	// Own is the part of Oldest that its present owner answers for.
	Own     float64 `json:"own"`
	OwnLate bool    `json:"own_late"`

	ownedSince time.Time // zero if that was before the console looked
}

type worker struct {
	ID      uint64 `json:"id"`
	Member  string `json:"member"`
	Name    string `json:"name"`
	Leaving bool   `json:"leaving,omitempty"`
	Gone    bool   `json:"gone,omitempty"`
}

type penalty struct {
	Member  string `json:"member"`
	Strikes int    `json:"strikes"`
	Reason  string `json:"reason"`
}

// sample sums a group's lanes. The page works out rates from two of them.
type sample struct {
	At        int64   `json:"at"` // Unix milliseconds
	End       uint64  `json:"end"`
	Committed uint64  `json:"committed"`
	Oldest    float64 `json:"oldest"` // seconds
}

func (c *Console) askLanes(ctx context.Context, g *group) {
	info, basis, err := blocking.InOneHistory(ctx, blocking.Of(c.client), func(ctx context.Context) (*tallylog.GroupInfo, error) {
		return c.describe(ctx, g.Name)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		g.Lanes.set(nil, err)
		return
	}
	// A recovery may have given up the moves and rejections at hand, and uses their heights again.
	if recovery := basis.Era.LastRecovery().Serial; g.recovery != recovery {
		g = &group{Name: g.Name, recovery: recovery}
		c.watched.Add(g.Name, g)
	}
	c.takeLanes(g, info)
}

func (c *Console) takeLanes(g *group, info *tallylog.GroupInfo) {
	// Under the first rules a group that is made again has the same id, but its version starts again.
	if old := g.Lanes.Value; old != nil && (info.ID != old.id || info.Version < old.version) {
		g = &group{Name: g.Name, recovery: g.recovery}
		c.watched.Add(g.Name, g)
	}
	g.Lanes.set(newAssignment(info, g.Lanes.Value, c.lateAge(g.Name)), nil)
	g.Samples = withSample(g.Samples, info, g.Lanes.At)
}

// isLate is false for a lane that waits, since no worker may have it.
func isLate(l tallylog.GroupLane, lateAge time.Duration) bool {
	return l.Lag >= lateAge && !l.Paused && l.WaitsFor == nil
}

func newLane(l tallylog.GroupLane, lateAge time.Duration) lane {
	return lane{
		Lane: l.Lane, Owner: l.Owner, Epoch: l.Epoch, Committed: l.Committed, Lag: l.End - l.Committed, Moving: l.Moving, Trouble: l.Trouble,
		Oldest: l.Lag.Seconds(), Late: isLate(l, lateAge), Own: l.Lag.Seconds(), OwnLate: isLate(l, lateAge),
	}
}

// follow charges a lane's wait to whoever had it, by how it looked the last time.
func (l *lane) follow(old lane, lateAge time.Duration) {
	l.ownedSince, l.WaitedWith = old.ownedSince, old.WaitedWith
	if l.Owner != old.Owner {
		l.ownedSince, l.WaitedWith = time.Now(), cmp.Or(old.WaitedWith, old.Owner)
	}
	if held := time.Since(l.ownedSince); held.Seconds() < l.Oldest {
		l.Own, l.OwnLate = held.Seconds(), held >= lateAge
	} else {
		l.WaitedWith = 0
	}
}

// newAssignment lists the present workers, and then those of the old one that have gone, latest first.
func newAssignment(info *tallylog.GroupInfo, old *assignment, lateAge time.Duration) *assignment {
	a := &assignment{Workers: []worker{}, Penalties: []penalty{}, id: info.ID, version: info.Version}
	for i, l := range info.Lanes {
		if a.Lanes = append(a.Lanes, newLane(l, lateAge)); old != nil && i < len(old.Lanes) {
			a.Lanes[i].follow(old.Lanes[i], lateAge)
		}
	}
	for _, p := range info.Penalties {
		a.Penalties = append(a.Penalties, penalty{p.Member, p.Strikes, p.Reason})
	}
	present := map[uint64]bool{}
	for _, w := range info.Workers {
		a.Workers, present[w.ID] = append(a.Workers, worker{ID: w.ID, Member: w.Member, Name: w.Name, Leaving: w.Leaving}), true
	}
	for _, w := range cmp.Or(old, &assignment{}).Workers {
		if !present[w.ID] && len(a.Workers) < len(present)+maxGone {
			a.Workers = append(a.Workers, worker{ID: w.ID, Member: w.Member, Name: w.Name, Gone: true})
		}
	}
	return a
}

// withSample returns a new slice that ends with info's sample, and spans at most the window.
func withSample(samples []sample, info *tallylog.GroupInfo, now time.Time) []sample {
	s := sample{At: now.UnixMilli()}
	for _, l := range info.Lanes {
		s.End, s.Committed, s.Oldest = s.End+l.End, s.Committed+l.Committed, max(s.Oldest, l.Lag.Seconds())
	}
	expired := func(old sample) bool { return s.At-old.At > window.Milliseconds() }
	return append(slices.DeleteFunc(slices.Clone(samples), expired), s)
}

// snapshot returns a copy of g, and the brokers' time, which entries bear.
func (c *Console) snapshot(g *group) (group, time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if status := c.status.Value; status != nil {
		return *g, time.Now().Add(status.ClockAhead())
	}
	return *g, time.Now()
}

func (c *Console) askHistory(ctx context.Context, g *group) {
	known, now := c.snapshot(g)
	if known.Lanes.Value == nil {
		return // it could not tell if the group were made again meanwhile
	}
	moves := known.moves.update(ctx, history[tallylog.LaneMove]{g.Name, c.client.Moves, moveTime}, now)
	rejected := known.rejected.update(ctx, history[tallylog.RejectedEvent]{g.Name, c.client.Rejected, rejectionTime}, now)
	c.mu.Lock()
	defer c.mu.Unlock()
	g.moves, g.rejected = moves, rejected
}
