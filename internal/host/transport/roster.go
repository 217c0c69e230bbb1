package transport

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// FollowSeats calls each for every seat in order: before it returns, and on l after each change of the roster. Changed says
// that the seat is new, has another member, or has begun or ceased to vote, so that all which it said must be forgotten.
func FollowSeats(l loop.Loop, trust *identity.Trust, each func(seat wire.Seat, changed bool)) (stop func()) {
	var before *identity.Roster
	var seats wire.Seat
	stopped := false
	follow := func() {
		now := trust.Cluster().Roster()
		for seat := wire.Seat(0); seat < max(seats, now.Seats()) && !stopped; seat++ {
			each(seat, seat >= seats || now.MemberAt(seat) != before.MemberAt(seat) || now.RunnerAt(seat) != before.RunnerAt(seat))
		}
		before, seats = now, max(seats, now.Seats())
	}
	unwatch := trust.WatchRoster(func() { l.Post(follow) })
	follow()
	return func() {
		stopped = true
		unwatch()
	}
}

// Retarget acts at once on a change of the link's targets.
func (k *Link) Retarget() {
	switch {
	case k.closed || k.choice.stands():
	case k.conn != nil:
		k.conn.Close()
	case k.retry != nil:
		k.retry.Stop()
		k.backoff, k.err = firstBackoff, nil
		k.dial()
	}
}
