package fair

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Spend takes cost from an allowance, even more than its burst, and returns how long
// it is until the debt is paid.
func Spend(allowance *rate.Limiter, now time.Time, cost int) (wait time.Duration) {
	for burst := allowance.Burst(); cost > 0; cost -= burst {
		wait = allowance.ReserveN(now, min(cost, burst)).DelayFrom(now)
	}
	return wait
}

// Meter is a Valve with one allowance of its own.
type Meter struct {
	*Valve
	allowance *rate.Limiter
	price     func(cost int) int
}

// NewMeter returns an open valve that allows so much a second, and a burst.
func NewMeter(l loop.Loop, perSecond rate.Limit, burst int) Meter {
	return Meter{NewValve(l), rate.NewLimiter(perSecond, burst), func(cost int) int { return cost }}
}

// Charge is Valve.Charge for the meter's allowance.
func (m Meter) Charge(cost int) { m.Valve.Charge(m.allowance, m.price(cost)) }

// Crowd makes the meters of one kind of work. Participants have one member's rate in common, first come first served.
// Past that, each pays so much more that all together get identity.CrowdShares, however many they are.
type Crowd struct {
	loop  loop.Loop
	trust *identity.Trust
	spare *rate.Limiter
}

// NewCrowd takes what one member with a broker is allowed.
func NewCrowd(l loop.Loop, trust *identity.Trust, perSecond rate.Limit, burst int) *Crowd {
	return &Crowd{l, trust, rate.NewLimiter(perSecond, burst)}
}

// Meter returns a new one for a member.
func (c *Crowd) Meter(member wire.MemberID) Meter {
	m := NewMeter(c.loop, c.spare.Limit(), c.spare.Burst())
	if c.trust.Cluster().Participant(member) {
		m.price = func(cost int) int {
			if c.spare.AllowN(c.loop.Now(), cost) {
				return cost
			}
			return cost * c.trust.Cluster().Dilution(member)
		}
	}
	return m
}

// Meters returns a function that gives each member a Meter of its own. It belongs to the loop.
func Meters(l loop.Loop, trust *identity.Trust, perSecond rate.Limit, burst int) func(wire.MemberID) Meter {
	var meters wire.PerMember[Meter]
	crowd := NewCrowd(l, trust, perSecond, burst)
	return func(member wire.MemberID) Meter {
		return *meters.OrNew(member, func() *Meter { return new(crowd.Meter(member)) })
	}
}

// Level returns the most that one member may have when budget is split max-min
// fairly: those that ask for less get what they ask, and the rest share what is left.
func Level(budget float64, demands []float64) float64 {
	for i, demand := range slices.Sorted(slices.Values(demands)) {
		share := budget / float64(len(demands)-i)
		if demand >= share || i == len(demands)-1 {
			return share
		}
		budget -= demand
	}
	return budget
}
