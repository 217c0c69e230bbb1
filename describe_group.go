package tallylog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// GroupInfo is a group as of one block.
type GroupInfo struct {
	// ID tells the group from any that had its name before. It is 0 for those of the cluster file.
	ID uint64
	// Version rises whenever the workers change, or a lane's Owner, Epoch or Moving.
	// Under the first rules it may miss a change.
	Version uint64
	// Lanes has one for each topic and lane: all those of the group's first topic, then those of the second, and so on.
	Lanes     []GroupLane
	Workers   []GroupWorker
	Penalties []Penalty
	// ArrivalRate and CommitRate are in events a second, over about the last four seconds.
	// They are 0 before version 5 of the rules.
	ArrivalRate, CommitRate float64
	// Overtaken says that retention has removed events which a member's own group had not committed. It cannot go on.
	Overtaken bool
}

// In returns the description with only the lanes of one topic, so that their numbers index them.
func (g *GroupInfo) In(topic string) *GroupInfo {
	in := *g
	in.Lanes = slices.DeleteFunc(slices.Clone(g.Lanes), func(l GroupLane) bool { return l.Topic != topic })
	return &in
}

// GroupState says what keeps a group from handling events, if anything does.
type GroupState string

// A group is in the first of these that holds.
const (
	GroupOvertaken  GroupState = "overtaken"  // as in GroupInfo
	GroupFinished   GroupState = "finished"   // every lane has reached the group's end
	GroupUnattended GroupState = "unattended" // it has events to handle, and no workers
	GroupPaused     GroupState = "paused"     // some or all of its unfinished lanes are
	GroupActive     GroupState = "active"
)

// State is the verdict that the commands and the console show.
func (g *GroupInfo) State() GroupState {
	some := func(test func(GroupLane) bool) bool { return slices.ContainsFunc(g.Lanes, test) }
	switch {
	case g.Overtaken:
		return GroupOvertaken
	case len(g.Lanes) > 0 && !some(func(l GroupLane) bool { return !l.Finished }):
		return GroupFinished
	case len(g.Workers) == 0 && some(func(l GroupLane) bool { return l.Committed < l.End && !l.Paused && l.WaitsFor == nil }):
		return GroupUnattended
	case some(func(l GroupLane) bool { return l.Paused && !l.Finished }):
		return GroupPaused
	}
	return GroupActive
}

// CatchesUpIn is how long the group would need for its uncommitted events at its present rates.
// It reports false if the group is not gaining.
func (g *GroupInfo) CatchesUpIn() (time.Duration, bool) {
	var lag uint64
	for _, l := range g.Lanes {
		lag += l.End - l.Committed
	}
	if gain := g.CommitRate - g.ArrivalRate; gain > 0 {
		return time.Duration(min(float64(lag)/gain*float64(time.Second), 1<<62)), true
	}
	return 0, false
}

// GroupLane is one lane as a group sees it.
type GroupLane struct {
	Topic string
	Lane  int
	Owner uint64 // a worker's ID, or 0 for none
	Epoch uint64
	// Committed is the next offset to deliver, so End-Committed is the lag in events.
	Committed, End uint64
	// Lag is how long the oldest uncommitted event has waited, less up to half a second.
	Lag time.Duration
	// Moving says why the owner has been asked for the lane, if it has.
	Moving Cause
	// Trouble is the error that the owner's handler gives at Committed. The owner chose this text.
	Trouble string
	// WaitsFor is set while a lane that a split made waits for the group to commit its parent up to there, and to begin on that.
	WaitsFor *Position
	// Paused says that the lane is granted to nobody, by vote or since enough members ask. PauseAskedBy names those that do.
	Paused       bool
	PauseAskedBy []string
	// PausedByVote says that only another vote resumes it.
	PausedByVote bool
	// Finished says that it has reached the end of a group that has one.
	Finished bool
}

// Late reports whether an event has waited so long in a lane that is neither paused nor waiting for its parent.
func (l GroupLane) Late(age time.Duration) bool {
	return l.Lag >= age && !l.Paused && l.WaitsFor == nil
}

// GroupWorker is one session in a group.
type GroupWorker struct {
	ID      uint64
	Member  string
	Name    string // as the worker chose it
	Leaving bool
	// Unheard says that its heartbeats have lately failed to come, so lanes go to other workers first.
	Unheard bool
}

// Penalty says that a member is held back: it gains no lane past a limit, which rises with time.
type Penalty struct {
	Member string
	Lanes  int           // its limit now
	Wait   time.Duration // until the penalty ends
	Reason string
	// Strikes is set only in a cluster that has not been upgraded from the first rules.
	// Lanes is then 0, and Wait is until the member's next lane.
	Strikes int
}

// DescribeGroup returns a group's lanes, workers and penalties. The answer is ordered
// with all other requests, so it shows every commit accepted before the call.
func (c *Client) DescribeGroup(ctx context.Context, name string) (*GroupInfo, error) {
	info, _, err := blocking.InOneHistory(ctx, c.conn, func(ctx context.Context) (*GroupInfo, error) { return c.groupInfo(ctx, name) })
	return info, err
}

func (c *Client) groupInfo(ctx context.Context, name string) (*GroupInfo, error) {
	result, err := c.describeGroup(ctx, name)
	if err != nil {
		return nil, err
	}
	info := result.GetGroup().GetInfo()
	var unnamed error
	memberName := func(id uint32) string {
		if unnamed == nil {
			_, unnamed = c.knowing(ctx, wire.MemberID(id))
		}
		return c.conn.Cluster().Member(wire.MemberID(id)).GetName()
	}
	g := &GroupInfo{ID: info.GetIdentity().GetId(), Version: info.GetVersion(), Overtaken: info.GetOvertaken()}
	g.ArrivalRate, g.CommitRate = float64(info.GetArrivalRate())/group.RatePeriod.Seconds(), float64(info.GetCommitRate())/group.RatePeriod.Seconds()
	cluster := c.conn.Cluster()
	config := cluster.Group(name)
	topics, until, voted := lane.TopicsOf(config), identity.BoundsOf(config).Until, lane.Set(config.GetPaused())
	if !slices.Equal(topics.IfSeveral(), info.GetTopics()) {
		return nil, remadeMeanwhile(name)
	}
	lanes, ends := len(info.GetLanes())/len(topics), len(until)/len(topics)
	for i, l := range info.GetLanes() {
		place, number := i/lanes, i%lanes
		row := GroupLane{
			Topic: cluster.Topic(topics[place]).GetName(), Lane: number, Owner: l.Owner, Epoch: l.Epoch, Committed: l.Committed, End: l.End, Moving: causeOf(l.Moving),
			Trouble: l.Trouble, Paused: l.Paused, PausedByVote: l.Paused && voted.Has(number), Finished: ends > 0 && l.Committed >= lane.At(until[place*ends:][:ends], number),
		}
		if l.Committed < l.End { // or the age is that of an event past the group's end
			row.Lag = time.Duration(l.Lag)
		}
		for _, member := range l.Pausers {
			row.PauseAskedBy = append(row.PauseAskedBy, memberName(member))
		}
		if b := l.Birth; b != nil {
			row.WaitsFor = &Position{int(b.Parent), b.Offset}
		}
		g.Lanes = append(g.Lanes, row)
	}
	for place := 0; len(info.GetWorkers()) == 0 && place < len(topics); place++ {
		g.Overtaken = g.Overtaken || c.outlivedArchives(ctx, name, topics[place], g.Lanes[place*lanes:][:lanes])
	}
	workers, err := c.allWorkers(ctx, name, info)
	if err != nil {
		return nil, err
	}
	for _, w := range workers {
		g.Workers = append(g.Workers, GroupWorker{ID: w.Id, Member: memberName(w.Member), Name: w.Name, Leaving: w.Leaving, Unheard: w.Unheard})
	}
	for _, p := range info.GetPenalties() {
		g.Penalties = append(g.Penalties, Penalty{
			Member: memberName(p.Member), Lanes: int(p.Lanes), Strikes: int(p.Strikes), Wait: time.Duration(p.Wait), Reason: cmp.Or(offences[p.Offence], p.Reason),
		})
	}
	if unnamed != nil {
		return nil, unnamed
	}
	return g, nil
}

var offences = map[wire.Offence]string{
	wire.Offence_OFFENCE_BEHIND:    "it let lanes fall behind",
	wire.Offence_OFFENCE_LOST_LANE: "a lane that was late with it is going to another member",
	wire.Offence_OFFENCE_FLAPPING:  "its workers keep ending soon after they join",
}

func (c *Client) describeGroup(ctx context.Context, name string) (*wire.Result, error) {
	if _, err := c.conn.Group(ctx, name); err != nil {
		return nil, err
	}
	result, err := c.submitDescribe(ctx, &wire.DescribeGroup{Group: name})
	if err != nil {
		return nil, err
	}
	// The answers named their configuration. But only its member's workers are told when an own group is made again.
	own := c.conn.Cluster().OwnGroup(name)
	if c.conn.Stale(ctx) || own != nil && own.Id != result.GetGroup().GetInfo().GetIdentity().GetId() {
		_, err = c.conn.Describe(ctx)
	}
	return result, err
}

func (c *Client) submitDescribe(ctx context.Context, op *wire.DescribeGroup) (*wire.Result, error) {
	return c.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: op}}}})
}

// allWorkers adds to a description's workers those on later pages, which owned no lane in it.
func (c *Client) allWorkers(ctx context.Context, name string, first *wire.GroupInfo) ([]*wire.GroupWorkerInfo, error) {
	workers := first.GetWorkers()
	for page := first; page.GetMoreWorkersFrom() > 0; {
		result, err := c.submitDescribe(ctx, &wire.DescribeGroup{Group: name, WorkersFrom: page.GetMoreWorkersFrom()})
		if err != nil {
			return nil, err
		}
		if page = result.GetGroup().GetInfo(); page.GetIdentity().GetId() != first.GetIdentity().GetId() {
			return nil, remadeMeanwhile(name)
		}
		workers = append(workers, page.GetWorkers()...)
	}
	slices.SortStableFunc(workers, func(a, b *wire.GroupWorkerInfo) int { return cmp.Compare(a.Id, b.Id) })
	return slices.CompactFunc(workers, func(a, b *wire.GroupWorkerInfo) bool { return a.Id == b.Id }), nil
}

func remadeMeanwhile(name string) error {
	return fmt.Errorf("%w: %w: group %q was made again while it was being described", ErrRefused, ErrConflict, name)
}

func (c *Client) expectedTopics(ctx context.Context, names []string) (ids lane.Topics, _ error) {
	for _, name := range names {
		topic, err := c.conn.Topic(ctx, name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, wire.TopicID(topic.Id))
	}
	return ids, nil
}

// archivesPatience keeps a description from waiting long for archives that cannot be read.
const archivesPatience = 2 * time.Second

// outlivedArchives reports whether an own group is known to need events that have expired from the archives.
// The cluster cannot tell if the group began among them, since it has none of their dates.
func (c *Client) outlivedArchives(ctx context.Context, name string, id wire.TopicID, lanes []GroupLane) bool {
	if identity.OwnerOf(name) != "" && c.conn.Cluster().Group(name) == nil {
		_, _ = c.conn.Describe(ctx)
	}
	cluster := c.conn.Cluster()
	topic := cluster.Topic(cmp.Or(id, wire.TopicID(cluster.Group(name).GetTopic())))
	if identity.OwnerOf(name) == "" || topic.GetArchiveAge() == 0 || len(cluster.Group(name).GetStart()) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, archivesPatience)
	defer cancel()
	needed := make([]uint64, len(lanes))
	for number, l := range lanes {
		needed[number] = l.Committed
	}
	o, err := c.conn.CurrentOutline(ctx, topic.Name)
	return err == nil && c.lowerStarts(ctx, o, needed) == nil && slices.ContainsFunc(lanes, func(l GroupLane) bool {
		return l.Committed < min(l.End, lane.At(o.Lanes.GetTopic().GetStarts(), l.Lane))
	})
}
