package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// window is how far back charts and lists go.
const window = 10 * time.Minute

// group is what is known of one consumer group.
type group struct {
	Name     string                         `json:"name"`
	Lanes    answer[assignment]             `json:"assignment"`
	Samples  []sample                       `json:"samples"`
	Moves    recent[tallylog.LaneMove]      `json:"moves"`
	Rejected recent[tallylog.RejectedEvent] `json:"rejected"`
	// Members has the member of each worker that is known, since a move names only its new owner's.
	Members map[uint64]string `json:"worker_members"`
}

type assignment struct {
	Lanes     []lane    `json:"lanes"`
	Workers   []worker  `json:"workers"`
	Penalties []penalty `json:"penalties"`
}

type lane struct {
	Lane    int            `json:"lane"`
	Owner   uint64         `json:"owner"`
	Epoch   uint64         `json:"epoch"`
	Lag     uint64         `json:"lag"`
	Oldest  float64        `json:"oldest"`
	Moving  tallylog.Cause `json:"moving,omitempty"`
	Trouble string         `json:"trouble,omitempty"`
}

type worker struct {
	ID      uint64 `json:"id"`
	Member  string `json:"member"`
	Name    string `json:"name"`
	Leaving bool   `json:"leaving"`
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
	info, err := c.client.DescribeGroup(ctx, g.Name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		g.Lanes.set(nil, err)
		return
	}
	g.Lanes.set(newAssignment(info), nil)
	g.Samples = withSample(g.Samples, info, g.Lanes.At)
}

func newAssignment(info *tallylog.GroupInfo) *assignment {
	a := &assignment{Workers: []worker{}, Penalties: []penalty{}}
	for _, l := range info.Lanes {
		a.Lanes = append(a.Lanes, lane{l.Lane, l.Owner, l.Epoch, l.End - l.Committed, l.Lag.Seconds(), l.Moving, l.Trouble})
	}
	for _, w := range info.Workers {
		a.Workers = append(a.Workers, worker(w))
	}
	for _, p := range info.Penalties {
		a.Penalties = append(a.Penalties, penalty{p.Member, p.Strikes, p.Reason})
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

func (c *Console) askHistory(ctx context.Context, g *group) {
	c.mu.Lock()
	moves, rejected, present, now := g.Moves, g.Rejected, g.Lanes.Value, time.Now()
	if status := c.status.Value; status != nil {
		now = now.Add(status.ClockAhead()) // entries bear the brokers' time
	}
	c.mu.Unlock()
	moves = moves.update(ctx, g.Name, now, c.client.Moves, func(m tallylog.LaneMove) time.Time { return m.Time })
	rejected = rejected.update(ctx, g.Name, now, c.client.Rejected, func(r tallylog.RejectedEvent) time.Time { return r.Time })
	c.mu.Lock()
	defer c.mu.Unlock()
	g.Moves, g.Rejected, g.Members = moves, rejected, workersMembers(g.Members, present, moves.Entries)
}

// workersMembers remembers a worker that has gone for as long as a listed move names it.
func workersMembers(known map[uint64]string, present *assignment, moves []tallylog.LaneMove) map[uint64]string {
	members := map[uint64]string{}
	for _, m := range moves {
		members[m.Previous], members[m.Worker] = cmp.Or(members[m.Previous], known[m.Previous]), m.Member
	}
	for _, w := range cmp.Or(present, &assignment{}).Workers {
		members[w.ID] = w.Member
	}
	return members
}
