package control

import "time"

// Spend is the rate limit of replicated state. Each action costs some elapsed time, and
// its author may owe up to credit. The whole state is the instant at which the debt will
// be paid. Spend reports whether there was credit for one more.
func Spend(paidAt *int64, elapsed int64, cost, credit time.Duration) bool {
	next := max(*paidAt, elapsed) + int64(cost)
	if next > elapsed+int64(credit) {
		return false
	}
	*paidAt = next
	return true
}
