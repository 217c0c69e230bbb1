package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/grow"
)

// Promise names one check.
type Promise string

// The promises, in the order that the documentation gives them.
const (
	// NothingLost: every acknowledged event reaches every group, or still waits for it.
	NothingLost Promise = "nothing-lost"
	// OneOrder: all consumers see one sequence in a lane, with each producer's
	// events in their order and none stored twice. Several topics' events come in the order of their blocks.
	OneOrder Promise = "one-order"
	// TrueContent: the event delivered at a position is the one acknowledged there.
	TrueContent Promise = "true-content"
	// OneOwner: a lane has one owner an epoch, and epochs never fall.
	OneOwner Promise = "one-owner"
	// SafeCommits: a committed offset never moves back or passes an undelivered event.
	SafeCommits Promise = "safe-commits"
	// FewestMoves: a lane moves only for a join, a departure or a worker that is
	// behind, and an orderly handoff delivers nothing twice.
	FewestMoves Promise = "fewest-moves"
	// RefusedIsFinal: an event that was refused is never delivered.
	RefusedIsFinal Promise = "refused-is-final"
	// EmittedOnce: each event that a group commits has its result once, in order.
	EmittedOnce Promise = "emitted-once"
)

// Promises lists every check.
var Promises = []Promise{NothingLost, OneOrder, TrueContent, OneOwner, SafeCommits, FewestMoves, RefusedIsFinal, EmittedOnce}

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

func (v Violation) String() string { return string(v.Promise) + ": " + v.Detail }

// Rules says what may be expected of a run.
type Rules struct {
	// Drained lists the groups that must have got every acknowledged event that is not
	// in their backlogs. All groups must have started at offset 0.
	Drained []string
	// Downstream lists the groups that take another's results. Those are copies of the events,
	// with the same lanes, so they are right only if each has the same offset too.
	Downstream []string
	// MoveWindow is how long after a worker begins to join a lane may move to it.
	// Zero asks for no cause, for runs whose faults may rightly expire workers.
	MoveWindow time.Duration
	// Faulty is how many members may be hostile.
	Faulty int
	// LanesEach is set if the groups have several topics, to the lanes of one.
	LanesEach int
}

// Verdict is the judgement of a run.
type Verdict struct {
	Violations []Violation
	// NotJudged has, for each promise, the first doubt that a read which was cut short might have cleared.
	NotJudged []Violation
	// Acknowledged counts events for each lane, and Matched those of all lanes whose
	// content was compared with a delivery.
	Acknowledged []uint64
	Matched      uint64
	Groups       map[string]*GroupVerdict
	// Unheard has the seizures that explain a move, and that no owner could report as a lost lane.
	Unheard []Seizure
	// Penalised counts the moves that nothing explains but a penalty on a member that was not seen to misbehave.
	Penalised int
}

// GroupVerdict is what one group got.
type GroupVerdict struct {
	// Delivered counts distinct events for each lane.
	Delivered []uint64
	// Redelivered counts events that a later owner got again.
	Redelivered uint64
	// Late counts acknowledged events that it never got, but that were read back from its backlog.
	Late  uint64
	Moves []Move
}

// Move is a change of a lane's owner.
type Move struct {
	Old, New *Tenure
	// Departed is the old owner's stay if it had ended by then, or else nil. One that was cut off counts as frozen.
	Departed *Stay
	// Silenced is set if either owner's site had fallen silent before.
	Silenced bool
}

// Judge checks the histories of all clients of one run. There must be at least one.
func Judge(rules Rules, histories ...*History) *Verdict {
	j := &judge{rules: rules, all: merge(histories), verdict: &Verdict{Groups: map[string]*GroupVerdict{}}}
	j.broken, j.spent, j.regained, j.drawn = map[Promise][]Violation{}, map[*Tenure]bool{}, map[string]int{}, map[*Stay]int{}
	for _, v := range j.all.Broken {
		j.violate(v.Promise, "%s", v.Detail)
	}
	j.stays = map[string]*Stay{}
	for _, s := range j.all.Stays {
		j.stays[s.Worker] = s
	}
	j.byLane = j.tenuresByLane()
	for _, group := range rules.Drained {
		j.group(group)
	}
	for lane, tenures := range j.byLane {
		j.judgeContent(uint32(lane), tenures)
		j.judgeOwners(uint32(lane), tenures)
	}
	j.judgeInterleaving()
	j.judgeStrays()
	for _, h := range histories {
		j.judgeCommits(h.Commits)
	}
	for _, p := range Promises {
		j.verdict.Violations = append(j.verdict.Violations, j.broken[p]...)
	}
	return j.verdict
}

type judge struct {
	rules    Rules
	all      *History
	stays    map[string]*Stay
	byLane   [][]*Tenure
	strays   uint64           // delivered events that were not acknowledged, and not yet explained
	spent    map[*Tenure]bool // overdue lanes that have explained a move
	regained map[string]int   // lanes that each worker took because it had been unheard
	drawn    map[*Stay]int    // lanes that were on their way to each worker when it went
	broken   map[Promise][]Violation
	verdict  *Verdict
}

func (j *judge) violate(p Promise, format string, args ...any) {
	j.broken[p] = note(j.broken[p], p, format, args...)
}

// suspect is violate, unless the read that could clear a group's lane was cut short.
func (j *judge) suspect(p Promise, group string, lane uint32, format string, args ...any) {
	if slices.ContainsFunc(j.all.CutShort, func(u Unread) bool { return u.Promise == p && u.Group == group && slices.Contains(u.Lanes, lane) }) {
		if !slices.ContainsFunc(j.verdict.NotJudged, func(v Violation) bool { return v.Promise == p }) {
			j.verdict.NotJudged = note(j.verdict.NotJudged, p, format, args...)
		}
		return
	}
	j.violate(p, format, args...)
}

func (j *judge) group(name string) *GroupVerdict {
	if j.verdict.Groups[name] == nil {
		j.verdict.Groups[name] = &GroupVerdict{Delivered: make([]uint64, len(j.all.Acknowledged))}
	}
	return j.verdict.Groups[name]
}

func (j *judge) groupNames() []string { return slices.Sorted(maps.Keys(j.verdict.Groups)) }

// tenuresByLane sorts each lane's tenures by epoch, and gives every lane an entry in Acknowledged.
func (j *judge) tenuresByLane() [][]*Tenure {
	byLane := make([][]*Tenure, len(j.all.Acknowledged))
	for _, t := range j.all.Tenures {
		if t.To > t.From {
			grow.At(&j.all.Acknowledged, t.Lane)
			lane := grow.At(&byLane, t.Lane)
			*lane = append(*lane, t)
		}
	}
	for _, tenures := range byLane {
		slices.SortStableFunc(tenures, func(a, b *Tenure) int {
			return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.FirstCall, b.FirstCall))
		})
		for _, t := range tenures {
			if t.Group != "" {
				j.group(t.Group)
			}
		}
	}
	return byLane
}

func merge(histories []*History) *History {
	all := New(histories[0].Block)
	for _, h := range histories {
		for lane, acks := range h.Acknowledged {
			sum := grow.At(&all.Acknowledged, lane)
			sum.End = max(sum.End, acks.End)
			for block := range acks.Counts {
				*grow.At(&sum.Counts, block) += acks.Counts[block]
				*grow.At(&sum.Sums, block) += acks.Sums[block]
			}
		}
		all.Unknown.merge(h.Unknown)
		all.Refused.merge(h.Refused)
		all.Tenures = append(all.Tenures, h.Tenures...)
		all.Stays = append(all.Stays, h.Stays...)
		all.Seizures = append(all.Seizures, h.Seizures...)
		all.Penalties = append(all.Penalties, h.Penalties...)
		all.CutShort = append(all.CutShort, h.CutShort...)
		for worker, times := range h.UnheardAt {
			all.SeenUnheard(worker, times...)
		}
		all.Broken = append(all.Broken, h.Broken...)
		for _, t := range h.Tenures {
			all.Broken = append(all.Broken, t.Broken...)
		}
	}
	return all
}
