package fair

import (
	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Meters returns a function that gives each member a Meter of its own. It belongs to the loop.
func Meters(l loop.Loop, perSecond rate.Limit, burst int) func(wire.MemberID) Meter {
	var meters wire.PerMember[Meter]
	return func(member wire.MemberID) Meter {
		return *meters.OrNew(member, func() *Meter { return new(NewMeter(l, perSecond, burst)) })
	}
}
