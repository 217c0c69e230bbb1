package group

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A habit decides what a worker does with one lane in one block: the offset that it
// commits, and whether it releases the lane if asked.
type habit func(lane uint32, committed, end uint64) (offset uint64, obeys bool)

func honest(_ uint32, _, end uint64) (uint64, bool)        { return end, true }
func idle(_ uint32, committed, _ uint64) (uint64, bool)    { return committed, false }
func drips(_ uint32, committed, end uint64) (uint64, bool) { return min(committed+1, end), false }

type actor struct {
	*client
	habit   habit
	leaving bool
	pace    []byte // that it states
}

// crowd is a group of modelled workers, under a steady flow of events.
type crowd struct {
	*fixture
	actors []*actor
	rates  []uint64 // events a block, for each lane

	brokersTrail time.Duration // in execution, when they state debts
}

const usualRate = 80

// newCrowd has honest workers spread over the first members, and settled.
func newCrowd(f *fixture, workers, members int) *crowd {
	c := &crowd{fixture: f, rates: slices.Repeat([]uint64{usualRate}, len(f.ends))}
	for i := range workers {
		c.add(wire.MemberID(i%members), honest)
	}
	c.run(time.Second)
	return c
}

// add returns nil if the join is refused.
func (c *crowd) add(member wire.MemberID, h habit) *actor {
	client, refusal := c.tryJoin(c.peer(member))
	if refusal != nil {
		return nil
	}
	c.actors = append(c.actors, &actor{client: client, habit: h})
	return c.actors[len(c.actors)-1]
}

func (c *crowd) step() {
	for i, rate := range c.rates {
		c.ends[i] += rate
	}
	c.actors = slices.DeleteFunc(c.actors, func(a *actor) bool { return c.view.Ended(wire.WorkerID(a.id)) != nil })
	for _, a := range c.actors {
		// Like real workers, they commit in every other block but release at once.
		c.act(a, (a.id+c.env.Height)%2 == 0)
	}
	c.block()
	c.records = slices.DeleteFunc(c.records, func(r *wire.GroupRecord) bool { return r.Kind != wire.GroupRecord_MOVE })
}

func (c *crowd) act(a *actor, due bool) {
	var lanes []*wire.LaneCommit
	for _, grant := range c.grants(a.client) {
		committed := c.lanes()[grant.Lane].Committed
		offset, obeys := a.habit(grant.Lane, committed, c.ends[grant.Lane])
		if release := obeys && (a.leaving || grant.GiveUp != wire.Cause_CAUSE_NONE); release || due && offset > committed {
			lanes = append(lanes, &wire.LaneCommit{Lane: grant.Lane, Epoch: grant.Epoch, Offset: offset, Release: release})
		}
	}
	if len(lanes) > 0 || a.leaving {
		commit := c.vouched(a.client, lanes...)
		commit.Leaving, commit.Pace = a.leaving, a.pace
		c.commit(a.client, commit)
	}
}

func (c *crowd) run(d time.Duration) {
	for range d / blockPeriod {
		c.step()
	}
}

// timely is the share of lanes with under a second's events waiting.
func (c *crowd) timely() float64 {
	timely := 0
	for number, l := range c.lanes() {
		if c.ends[number]-l.Committed < c.rates[number]*uint64(time.Second/blockPeriod) {
			timely++
		}
	}
	return float64(timely) / float64(len(c.ends))
}

// held counts the lanes of some members.
func (c *crowd) held(members ...uint32) int {
	return quorum.Count(c.lanes(), func(l *wire.GroupLaneState) bool { return l.Owner != 0 && slices.Contains(members, l.Member) })
}

// of lists the workers of some members.
func (c *crowd) of(members ...wire.MemberID) []*actor {
	return slices.DeleteFunc(slices.Clone(c.actors), func(a *actor) bool { return !slices.Contains(members, a.peer.Member) })
}

// replace starts a new worker for each of the old, and has that leave, as in a deploy.
func (c *crowd) replace(old []*actor) {
	for _, a := range old {
		c.add(a.peer.Member, honest)
		a.leaving = true
		c.step()
	}
}

func (c *crowd) setHabit(h habit) {
	for _, a := range c.actors {
		a.habit = h
	}
}
