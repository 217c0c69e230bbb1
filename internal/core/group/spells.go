package group

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group/stall"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A group remembers how each late lane's clock has run, so that a stall can be explained. Execution never reads that,
// and no snapshot has it.

// keptReviews is about twice the default stall age.
const keptReviews = 20

// Stall is a lane that was asked back for being late. No root covers it.
type Stall struct {
	// Queued says that it has not stalled, and has only waited long behind its worker's other lanes.
	Queued         bool
	Group, Worker  string
	Member         wire.MemberID
	Lane           uint32
	Epoch          uint64
	Committed, End uint64
	// Readings are of the latest reviews at which it was late, oldest first.
	Readings []Reading
}

// Reading is a late lane at one review.
type Reading struct {
	Age, Clock time.Duration
	Committed  uint64
	Offer      stall.Offer
	// Debts has what brokers stated of the lane since the review before, and Short those that kept honest members waiting.
	Debts []StatedDebt
	Short []wire.Seat
}

// StatedDebt is one broker's word that it has yet to send an offset.
type StatedDebt struct {
	Seat    wire.Seat
	Offset  uint64
	Counted bool
}

// spell is what is remembered of one lane.
type spell struct {
	readings []Reading
	debts    []StatedDebt
}

// spells has those of a group's lanes that are late or owed, by number.
type spells map[uint32]spell

func (all spells) noteDebt(number uint32, debt StatedDebt) {
	s := all[number]
	s.debts = append(slices.DeleteFunc(s.debts, func(old StatedDebt) bool { return old.Seat == debt.Seat }), debt)
	all[number] = s
}

// noteReview follows the judging of a group's lanes.
func (all spells) noteReview(g *group, env Env, lanes []stall.Lane) {
	short := standing(g, env, g.ShortUntil)
	for i := range lanes {
		l, number := &lanes[i], uint32(i)
		if l.Clock == nil {
			delete(all, number)
			continue
		}
		s := all[number]
		reading := Reading{time.Duration(l.Age), time.Duration(l.Clock.Run), g.Lanes[i].Committed, l.Offer, s.debts, short}
		all[number] = spell{readings: append(s.readings[max(0, len(s.readings)+1-keptReviews):], reading)}
	}
}

// explain reports a lane that is being asked back.
func (all spells) explain(g *group, number int, found stall.Finding) {
	l := g.Lanes[number]
	g.all.stalls = append(g.all.stalls, Stall{
		Queued: found == stall.Queued, Group: g.Name, Worker: g.session(l.Owner).Name, Member: wire.MemberID(l.Member), Lane: uint32(number), Epoch: l.Epoch,
		Committed: l.Committed, End: l.ReviewedEnd, Readings: slices.Clone(all[uint32(number)].readings),
	})
}
