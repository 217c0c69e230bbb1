package fair

import (
	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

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
