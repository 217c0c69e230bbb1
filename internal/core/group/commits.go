package group

import (
	"math"
	"time"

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
					c.Served = append(c.Served, ServedLane{s.id.Number, wire.MemberID(s.whole.Member)})
				}
			}
			all = append(all, c)
		}
	}
	return all
}

func shortBrokers(g *group, env Env) (seats []wire.Seat) {
	for seat, until := range g.ShortUntil {
		if until > env.Steady {
			seats = append(seats, wire.Seat(seat))
		}
	}
	return seats
}
