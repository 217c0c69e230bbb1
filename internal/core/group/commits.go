package group

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Commits is where a group would go on in each lane of one of its topics.
type Commits struct {
	Group string
	Topic wire.TopicID
	// From has math.MaxUint64 for a lane that the group has finished. It leaves out events that only archives have.
	From []uint64
	// Idle is set while it has no worker, and so will be late with whatever comes.
	Idle bool
	// Interval is the time between one worker's commits.
	Interval time.Duration
	// Short has the brokers that keep workers of several members waiting.
	Short []wire.Seat
	// Served leaves out a lane that has no owner, or whose next event is in no broker's history. Nor has it
	// participants', since any number of those may be hostile, and f+1 members here can have appends rationed.
	Served []ServedLane
}

// ServedLane is one whose events brokers should be sending to a member's worker.
type ServedLane struct {
	Number uint32
	Member wire.MemberID
	// Awaited has the brokers that owe what the worker needs next, and not only what it reads ahead.
	Awaited []wire.Seat
}

// Commits returns those of every group that retention waits for.
func (gs *Groups) Commits(env Env) (all []Commits) {
	for _, g := range gs.groups {
		for place, topic := range g.topics {
			if g.own() || env.Cluster.Topic(topic).GetDeleted() {
				continue
			}
			c := Commits{Group: g.Name, Topic: topic, From: make([]uint64, len(g.Lanes)), Idle: len(g.Workers) == 0, Short: shortBrokers(g, env)}
			c.Interval = time.Duration(g.commitInterval(env))
			for number := range g.Lanes {
				s := strandAt(g, place, number)
				if c.From[number] = max(s.Committed, env.Lanes.Start(s.id)); s.finished() {
					c.From[number] = math.MaxUint64
				} else if s.whole.Owner != 0 && c.From[number] == s.Committed && env.Cluster.Votes(wire.MemberID(s.whole.Member)) {
					c.Served = append(c.Served, ServedLane{s.id.Number, wire.MemberID(s.whole.Member), standing(g, env, s.whole.OwedUntil)})
				}
			}
			all = append(all, c)
		}
	}
	return all
}

// Ends is where every lane ended at some time.
type Ends interface{ End(lane.ID) uint64 }

// Late reports whether the group has yet to commit an event that a lane had some seconds before, or has no worker.
func (c *Commits) Late(number uint32, before Ends) bool {
	return c.Idle || c.From[number] < before.End(lane.ID{Topic: c.Topic, Number: number})
}

// Rivalled returns, in order, the groups whose backlogs must give way to others. It goes by voted groups' commits.
//
//   - A group whose lanes only f members have may be hostile as a whole, so it gives way to any other that has workers.
//   - Any group gives way to one of more members that is mostly on time. Counts of events cannot decide that, since anyone can append tiny ones.
//   - It also gives way to the rest, if they are on time with over an eighth as many events.
func Rivalled(all []Commits, now, before Ends, faulty int) (names []string) {
	const rivalParts = 8
	groups := arrivalsOf(all, now, before)
	for name, own := range groups {
		var onTime uint64
		found := false
		for other, f := range groups {
			if other != name && f.working {
				found = found || len(own.members) <= faulty || len(f.members) > faulty && 2*f.onTime > f.all
				onTime += f.onTime
			}
		}
		if found || rivalParts*onTime > own.all {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// arrivals is the events that have lately come to one group's lanes, and the members that own those.
type arrivals struct {
	all, onTime uint64
	working     bool
	members     map[wire.MemberID]bool
}

func arrivalsOf(all []Commits, now, before Ends) map[string]*arrivals {
	groups := map[string]*arrivals{}
	for _, c := range all {
		if groups[c.Group] == nil {
			groups[c.Group] = &arrivals{working: !c.Idle, members: map[wire.MemberID]bool{}}
		}
		f := groups[c.Group]
		for _, served := range c.Served {
			f.members[served.Member] = true
		}
		for number, from := range c.From {
			if from == math.MaxUint64 {
				continue
			}
			id := lane.ID{Topic: c.Topic, Number: uint32(number)}
			arrived := now.End(id) - min(before.End(id), now.End(id))
			if f.all += arrived; !c.Late(id.Number, before) {
				f.onTime += arrived
			}
		}
	}
	return groups
}

func shortBrokers(g *group, env Env) (seats []wire.Seat) {
	for seat, until := range g.ShortUntil {
		if until > env.Steady {
			seats = append(seats, wire.Seat(seat))
		}
	}
	return seats
}
