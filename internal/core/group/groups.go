// Package group is the replicated state of consumer groups: who works in each,
// which worker owns each lane in which epoch, and how far each lane is committed.
// It is a pure core, with no I/O, clock or dependence on map order.
//
// For each block, the caller passes every authentic group request to Execute, once
// and in order, and then calls EndBlock, all with that block's Env. Execute checks
// roles and access lists itself.
//
// Who gets which lane is in package assign, ceiling.go and shed.go, when a lane is taken in judge.go,
// who has it next in turns.go and silence.go, and what that costs its member in penalty.go. Which lanes go to nobody is in waiting.go,
// and how several topics share one table of lanes in strands.go.
package group

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Env is what groups may know of the block in hand.
type Env struct {
	Cluster *identity.Cluster
	// Before is the configuration that the block began with. It may be nil if that is Cluster.
	Before *identity.Cluster
	Height uint64
	// These are the clocks of control.Decided. Time may step, so it only dates records.
	Time, Settled, Elapsed, Steady int64
	Lanes                          Lanes
	// Checkpoints lists those that a topic's retention remembers, and other moments at which it noted the lanes' ends, oldest first.
	Checkpoints func(wire.TopicID) []*wire.RetentionMark
	// Splits may be nil if no topic has had any.
	Splits func(wire.TopicID) lane.Splits
	// Approvers returns those of the last change that made something true of the configuration.
	Approvers func(holds func(*wire.Cluster) bool) []uint32
	// OwnLedgersFull, if set, reports whether a topic has no room for more records of members' own groups.
	OwnLedgersFull func(*identity.Cluster, wire.TopicID) bool
	// Accounts, if set, takes its place from the sixth rules.
	Accounts Accounts
	// Room is that of the block.
	Room wire.Room
	// Reserve is nil unless the disks are known to be down to it, under the fourth rules.
	Reserve *Reserve
	// IDFloor is that of the latest recovery. New worker ids, epochs and versions are above it.
	IDFloor uint64
}

func (env Env) thirdRules() bool { return env.Cluster.Rules() >= identity.ThirdRules }

func (env Env) fourthRules() bool { return env.Cluster.Rules() >= identity.FourthRules }

func (env Env) fifthRules() bool { return env.Cluster.Rules() >= identity.FifthRules }

func (env Env) sixthRules() bool { return env.Cluster.Rules() >= identity.SixthRules }

func (env Env) seventhRules() bool { return env.Cluster.Rules() >= identity.SeventhRules }

func (env Env) eighthRules() bool { return env.Cluster.Rules() >= identity.EighthRules }

// Lanes gives each lane's oldest kept offset and its end.
type Lanes interface {
	Start(lane.ID) uint64
	End(lane.ID) uint64
}

// Changes is what one block did to the groups. It is immutable.
type Changes struct {
	Records []*wire.GroupRecord
	Workers Workers
	Stalls  []Stall
}

// Groups is the state of all groups.
type Groups struct {
	state *wire.GroupsSnapshot

	// The rest follows from state, or lasts for one block.
	groups    []*group // as in state.Groups
	sessions  map[wire.WorkerID]*session
	perMember map[wire.MemberID]int // number of sessions
	view      Workers
	records   []*wire.GroupRecord
	stalls    []Stall
}

// group is one group's state, with its indexes.
type group struct {
	*wire.GroupState
	participants map[uint32]bool // those with workers, or nil if the workers have changed

	all    *Groups
	topics lane.Topics
	// open has the lanes that do not wait, which are all that the assignor shares out. unborn has those that wait for a parent.
	open, unborn []*wire.GroupLaneState

	spells spells

	unsettled bool                              // workers, owners or standings changed in this block
	changed   bool                              // the version must rise
	moves     map[wire.Strand]*wire.GroupRecord // by strand, of the lanes that lost their owner in this block
	touched   map[wire.WorkerID]bool            // workers whose assignment changed in this block
	traffic   *traffic                          // set from a review until the lanes are planned, if loads may move any
}

// New returns the state of a new cluster.
func New() *Groups {
	return &Groups{
		state:     &wire.GroupsSnapshot{},
		sessions:  map[wire.WorkerID]*session{},
		perMember: map[wire.MemberID]int{},
	}
}

// Snapshot returns a copy of the state. Call it between blocks. Marks never change, and
// are most of a group that lags, so they are set aside and shared, not cloned.
func (gs *Groups) Snapshot() *wire.GroupsSnapshot {
	var marks [][]*wire.GroupLaneMark
	for _, g := range gs.groups {
		for s := range strands(g) {
			marks, s.Marks = append(marks, s.Marks), nil
		}
	}
	snapshot := proto.CloneOf(gs.state)
	for i, g := range gs.groups {
		for s := range strands(g) {
			s.Marks, partAt(snapshot.Groups[i].Lanes[s.id.Number], lane.PlaceOf(s.name)).Marks = marks[0], slices.Clone(marks[0])
			marks = marks[1:]
		}
	}
	return snapshot
}

// Restore returns the state that a snapshot was taken of.
func Restore(snapshot *wire.GroupsSnapshot) (*Groups, error) {
	gs := New()
	proto.Merge(gs.state, snapshot)
	for _, state := range gs.state.Groups {
		g := gs.index(state)
		for _, w := range state.Workers {
			g.touched[gs.addSession(g, w).id()] = true
		}
		for _, l := range state.Lanes {
			if l.Owner != 0 && g.session(l.Owner) == nil {
				return nil, errors.New("group: the snapshot has a lane whose owner is missing")
			} else if len(l.More) != len(g.topics)-1 {
				return nil, errors.New("group: the snapshot has a lane without one strand for each topic")
			}
		}
	}
	gs.publish()
	return gs, nil
}

func (gs *Groups) index(state *wire.GroupState) *group {
	g := &group{GroupState: state, all: gs, topics: lane.TopicsOf(state), moves: map[wire.Strand]*wire.GroupRecord{}, touched: map[wire.WorkerID]bool{}, spells: spells{}}
	gs.groups = append(gs.groups, g)
	g.sortLanes()
	return g
}

// Execute runs one request. A refused one changes nothing.
func (gs *Groups) Execute(env Env, request *identity.Request) (*wire.GroupResult, *wire.Refusal) {
	gs.configure(env)
	switch op := request.Body.GetGroup().GetOp().(type) {
	case *wire.GroupRequest_Join:
		return gs.join(env, request.Peer, op.Join)
	case *wire.GroupRequest_Commit:
		return gs.commit(env, request, op.Commit)
	case *wire.GroupRequest_Silence:
		return gs.silence(env, request.Peer, op.Silence)
	case *wire.GroupRequest_Describe:
		return gs.describe(env, request.Peer, op.Describe)
	case *wire.GroupRequest_Pause:
		return gs.pause(env, request.Peer, op.Pause)
	default:
		return nil, wire.Refuse(wire.Refusal_INVALID, "unknown group request")
	}
}

// EndBlock moves the lanes that must move, and returns the block's changes.
func (gs *Groups) EndBlock(env Env) Changes {
	gs.configure(env)
	gs.keepReserve(env)
	for place, g := range gs.groups {
		if len(g.config(env).GetBounds()) > 0 {
			g.reviewBounds(env)
		}
		g.openChildren(env)
		if gs.reviewDue(env, place) && len(g.Lanes) > 0 {
			if g.unsettled && env.thirdRules() { // or an owner could escape each review by letting go just before it
				g.settle(env)
			}
			if len(g.Workers) > 0 && g.overtaken(env) != nil {
				g.endAll(env, wire.Cause_CAUSE_DENIED) // their next joins learn why
			}
			if len(g.Workers) > 0 && g.own() && g.overdrawn(env, g.owner(env), 2) {
				g.endAll(env, wire.Cause_CAUSE_FULL) // or its lanes would go on moving
			}
			g.review(env)
		}
		if g.unsettled {
			g.settle(env)
		}
	}
	gs.publish()
	changes := Changes{Records: gs.records, Workers: gs.view, Stalls: gs.stalls}
	gs.records, gs.stalls = nil, nil
	return changes
}

func (gs *Groups) named(name string) *group {
	if i := slices.IndexFunc(gs.groups, func(g *group) bool { return g.Name == name }); i >= 0 {
		return gs.groups[i]
	}
	return nil
}

// record adds an entry to a topic's history in this block.
func (g *group) record(env Env, topic wire.TopicID, r *wire.GroupRecord) *wire.GroupRecord {
	r.Group, r.Height, r.Time = g.Name, env.Height, env.Time
	if !env.firstRules() {
		r.GroupId, r.Topic = g.Identity.GetId(), uint32(topic)
	}
	r.Topics = g.topics.IfSeveral()
	g.all.records = append(g.all.records, r)
	return r
}
