package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// One seed in seatingEvery founds a cluster whose ids are not its seats.
	seatingEvery = 4
	// Such a cluster has so many members, so that some ids fit in no array of seats.
	seatingMembers = identity.MaxVoters + 9
	// The first of them have no seat, and use the cluster all the same. Most steady clients are member 0's.
	seatless = 2
)

// seating says who has each seat.
type seating struct {
	members []wire.MemberID // by seat
	empty   int             // a doomed broker's seat, which its member has lost from the start; or -1
}

// planSeating draws nothing from the run, so the other seeds are as they would be without it.
func (r *run) planSeating() {
	p := &r.plan
	if r.result.Seed%seatingEvery != 1 || p.rules < identity.FifthRules {
		return
	}
	p.seating = &seating{empty: -1}
	for _, i := range rand.New(rand.NewPCG(1, r.result.Seed)).Perm(seatingMembers - seatless)[:len(p.characters)] {
		p.seating.members = append(p.seating.members, wire.MemberID(seatless+i))
	}
	if p.contest == nil { // in which every seat's member votes
		p.seating.empty = slices.Index(p.characters, doomed)
	}
}

// member returns who has a seat, or had it if it is empty.
func (p *plan) member(seat int) wire.MemberID {
	if p.seating == nil {
		return wire.MemberID(seat)
	}
	return p.seating.members[seat]
}

// configure leaves the other members out of every list.
func (s *seating) configure(c *wire.Cluster) {
	if s == nil {
		return
	}
	seats := slices.Clone(s.members)
	if s.empty >= 0 {
		seats[s.empty] = wire.NoMember
	}
	identitytest.Seated(seats...)(c)
	users := slices.DeleteFunc(c.Groups[0].Members, func(m uint32) bool { return m >= seatless && !slices.Contains(s.members, wire.MemberID(m)) })
	c.Groups[0].Members, c.Topics[0].Writers, c.Topics[0].Readers = users, slices.Clone(users), slices.Clone(users)
}

func (s *seating) String() string {
	if s.empty >= 0 {
		return fmt.Sprint("seats of ", s.members, " with ", s.empty, " empty")
	}
	return fmt.Sprint("seats of ", s.members)
}

// dropSoundBrokers makes the cluster smaller, and keeps its faults.
func (p *plan) dropSoundBrokers(count int) {
	for range count {
		i := slices.Index(p.characters, sound)
		p.characters = slices.Delete(p.characters, i, i+1)
	}
}
