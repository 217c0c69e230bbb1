package fair

import (
	"time"

	"golang.org/x/time/rate"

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
