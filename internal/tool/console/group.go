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
	Lanes     []lane              `json:"lanes"`
	Workers   []worker            `json:"workers"`
	Penalties []penalty           `json:"penalties"`
	State     tallylog.GroupState `json:"state"`

	id, version uint64
	topics      []string
}

type lane struct {
	Lane         int            `json:"lane"`
	Owner        uint64         `json:"owner"`
	Epoch        uint64         `json:"epoch"`
	Committed    uint64         `json:"committed"`
	Lag          uint64         `json:"lag"`
	Oldest       float64        `json:"oldest"`
	Late         bool           `json:"late"`
	Moving       tallylog.Cause `json:"moving,omitempty"`
	Trouble      string         `json:"trouble,omitempty"`
	Paused       bool           `json:"paused,omitempty"`
	PauseAskedBy []string       `json:"pause_asked_by,omitempty"`
	PausedByVote bool           `json:"paused_by_vote,omitempty"`
	Finished     bool           `json:"finished,omitempty"`
	WaitsFor     *position      `json:"waits_for,omitempty"`
	// TakenFrom is an earlier owner that the cluster took the lane from while its oldest event waited, and TakenFor the cause.
	TakenFrom uint64         `json:"taken_from,omitempty"`
	TakenFor  tallylog.Cause `json:"taken_for,omitempty"`
	// Own is the part of Oldest that its present owner answers for. One that works off a wait from before its time is not OwnLate.
	Own     float64 `json:"own"`
	OwnLate bool    `json:"own_late"`

	// Topics is set in a group of several. Lag is then their sum, and Committed is of Topic, which is failing or else has waited longest.
	Topic  string   `json:"topic,omitempty"`
	Topics []strand `json:"topics,omitempty"`

	done       uint64    // the committed events of all topics
	ownedSince time.Time // zero if that was before the console looked
	stillSince time.Time // when its owner or its commits last changed
}

// strand is one topic's part of a lane.
type strand struct {
	Topic     string  `json:"topic"`
	Committed uint64  `json:"committed"`
	Lag       uint64  `json:"lag"`
	Oldest    float64 `json:"oldest"`
}

type position struct {
	Lane   int    `json:"lane"`
	Offset uint64 `json:"offset"`
}

type worker struct {
	ID      uint64 `json:"id"`
	Member  string `json:"member"`
	Name    string `json:"name"`
	Leaving bool   `json:"leaving,omitempty"`
	Unheard bool   `json:"unheard,omitempty"`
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

func newLane(l tallylog.GroupLane, lateAge time.Duration) lane {
	return lane{
		Lane: l.Lane, Owner: l.Owner, Epoch: l.Epoch, Committed: l.Committed, done: l.Committed, Lag: l.End - l.Committed, Moving: l.Moving, Trouble: l.Trouble,
		Paused: l.Paused, PauseAskedBy: l.PauseAskedBy, PausedByVote: l.PausedByVote, Finished: l.Finished, WaitsFor: (*position)(l.WaitsFor),
		Oldest: l.Lag.Seconds(), Late: l.Late(lateAge), Own: l.Lag.Seconds(), OwnLate: l.Late(lateAge),
	}
}

// lanesOf gives one for each number, whatever the count of topics.
func lanesOf(info *tallylog.GroupInfo, lateAge time.Duration) []lane {
	topics := len(topicsOf(info))
	lanes := make([]lane, len(info.Lanes)/max(topics, 1))
	for number := range lanes {
		whole := info.Lanes[number]
		if topics == 1 {
			lanes[number] = newLane(whole, lateAge)
			continue
		}
		var strands []strand
		var lag, done uint64
		shown := whole
		for place := range topics {
			l := info.Lanes[place*len(lanes)+number]
			if shown.Trouble == "" && (l.Trouble != "" || l.Committed < l.End && (l.Lag > shown.Lag || shown.Committed == shown.End)) {
				shown = l
			}
			whole.Lag, whole.Finished, whole.WaitsFor = max(whole.Lag, l.Lag), whole.Finished && l.Finished, cmp.Or(whole.WaitsFor, l.WaitsFor)
			strands, lag, done = append(strands, strand{l.Topic, l.Committed, l.End - l.Committed, l.Lag.Seconds()}), lag+l.End-l.Committed, done+l.Committed
		}
		l := newLane(whole, lateAge)
		l.Topic, l.Committed, l.Trouble, l.Topics, l.Lag, l.done = shown.Topic, shown.Committed, shown.Trouble, strands, lag, done
		lanes[number] = l
	}
	return lanes
}

func topicsOf(info *tallylog.GroupInfo) (topics []string) {
	for i, l := range info.Lanes {
		if i == 0 || l.Topic != info.Lanes[i-1].Topic {
			topics = append(topics, l.Topic)
		}
	}
	return topics
}

// follow finds its owner's part of a lane's wait, by how it looked the last time.
func (l *lane) follow(old lane, lateAge time.Duration) {
	l.ownedSince, l.stillSince = old.ownedSince, old.stillSince
	if l.Owner != old.Owner {
		l.ownedSince = time.Now()
	}
	if l.Owner != old.Owner || l.done != old.done {
		l.stillSince = time.Now()
	}
	if held := time.Since(l.ownedSince).Seconds(); held < l.Oldest {
		l.Own, l.OwnLate = held, l.Late && time.Since(l.stillSince) >= lateAge
	}
}

// faults are the causes of a move by which the cluster finds its previous owner wanting.
var faults = []tallylog.Cause{tallylog.CauseStall, tallylog.CauseDeadline, tallylog.CauseSilence}

// withTakings returns the assignment with the owners that its late lanes were taken from. It goes by the
// group's recorded moves, since to have held a late lane is not to have made it so. The time is the brokers'.
func (a assignment) withTakings(moves []tallylog.LaneMove, described time.Time) *assignment {
	a.Lanes = slices.Clone(a.Lanes)
	for _, m := range moves {
		if m.Lane >= len(a.Lanes) || !slices.Contains(faults, m.Cause) {
			continue
		}
		if l := &a.Lanes[m.Lane]; l.Late && m.Epoch <= l.Epoch && described.Sub(m.Time).Seconds() < l.Oldest {
			l.TakenFrom, l.TakenFor = m.Previous, m.Cause
		}
	}
	return &a
}

// newAssignment lists the present workers, and then those of the old one that have gone, latest first.
func newAssignment(info *tallylog.GroupInfo, old *assignment, lateAge time.Duration) *assignment {
	a := &assignment{Workers: []worker{}, Penalties: []penalty{}, State: info.State(), id: info.ID, version: info.Version}
	a.Lanes, a.topics = lanesOf(info, lateAge), topicsOf(info)
	for i := 0; old != nil && i < min(len(a.Lanes), len(old.Lanes)); i++ {
		a.Lanes[i].follow(old.Lanes[i], lateAge)
	}
	for _, p := range info.Penalties {
		a.Penalties = append(a.Penalties, penalty{p.Member, p.Strikes, p.Reason})
	}
	present := map[uint64]bool{}
	for _, w := range info.Workers {
		a.Workers, present[w.ID] = append(a.Workers, worker{ID: w.ID, Member: w.Member, Name: w.Name, Leaving: w.Leaving, Unheard: w.Unheard}), true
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

// movesOf looks in one topic, since each has them all.
func (c *Console) movesOf(g group) history[tallylog.LaneMove] {
	h := history[tallylog.LaneMove]{g.Name, c.client.Moves, moveTime}
	if a := g.Lanes.Value; a != nil && len(a.topics) > 1 {
		return h.in(a.topics[0])
	}
	return h
}

func (c *Console) rejectedOf(g group) history[tallylog.RejectedEvent] {
	h := history[tallylog.RejectedEvent]{g.Name, c.client.Rejected, rejectionTime}
	if a := g.Lanes.Value; a != nil && len(a.topics) > 1 {
		return h.across(a.topics)
	}
	return h
}

func (c *Console) askHistory(ctx context.Context, g *group) {
	known, now := c.snapshot(g)
	if known.Lanes.Value == nil {
		return // it could not tell if the group were made again meanwhile
	}
	moves, rejected := known.moves.update(ctx, c.movesOf(known), now), known.rejected.update(ctx, c.rejectedOf(known), now)
	c.mu.Lock()
	defer c.mu.Unlock()
	g.moves, g.rejected = moves, rejected
}

// searchPatience bounds one search. It reads every commit on its way, so on a busy topic the longer ones do not finish.
const searchPatience = time.Minute

// reaches are how far back successive searches go, before a last one through all that is kept.
var reaches = []time.Duration{window, 2 * time.Hour, 24 * time.Hour}

// older is what searches have found of the time before a recent list began.
type older[T any] struct {
	found    recent[T]
	searches int // that have finished
	// After a search has failed, the next waits ever longer.
	wait    time.Duration
	retryAt time.Time
}

// meets reports whether no entry can lie between these and the recent ones.
func (o older[T]) meets(r recent[T]) bool { return o.searches > 0 && !o.found.since.Before(r.from) }

// search looks further back than the last one did, if that is due.
func (o older[T]) search(ctx context.Context, h history[T], r recent[T], now time.Time) older[T] {
	if !o.meets(r) {
		o.found, o.searches = recent[T]{}, 0
	}
	if r.since.IsZero() || r.problem != "" || r.cut || o.found.cut || o.searches > len(reaches) || now.Before(o.retryAt) {
		return o
	}
	var from time.Time
	if o.searches < len(reaches) {
		from = now.Add(-reaches[o.searches])
	}
	ctx, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	if found := (recent[T]{from: from, since: from}).readOn(ctx, h, now); found.problem == "" {
		return older[T]{found: found, searches: o.searches + 1}
	}
	if o.wait = 4 * max(o.wait, period); ctx.Err() != nil {
		o.wait = max(o.wait, 24*time.Hour) // it cost the brokers all that time, and would again
	}
	o.retryAt = now.Add(o.wait)
	return o
}

// before returns r with these entries ahead of its own.
func (o older[T]) before(r recent[T], timeOf func(T) time.Time) recent[T] {
	if !o.meets(r) || r.cut {
		return r
	}
	r.entries = slices.Concat(o.found.entries[:countBefore(o.found.entries, r.from, timeOf)], r.entries[countBefore(r.entries, r.from, timeOf):])
	r.from, r.cut = o.found.from, o.found.cut
	return r
}

// askOlder makes one search at a time, so as to cost the brokers no more than one command does.
func (c *Console) askOlder(ctx context.Context) {
	for _, g := range c.watchedGroups() {
		known, now := c.snapshot(g)
		rejected := known.olderRejected.search(ctx, c.rejectedOf(known), known.rejected, now)
		moves := known.olderMoves.search(ctx, c.movesOf(known), known.moves, now)
		c.mu.Lock()
		g.olderMoves, g.olderRejected = moves, rejected
		c.mu.Unlock()
	}
}
