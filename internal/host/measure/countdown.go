package measure

import "time"

// The pace of a Countdown is taken over one to two of these.
const countdownWindow = 30 * time.Second

// Countdown tells when some work will be done at its recent pace. Its zero value is ready.
type Countdown struct{ oldest, older remainder }

type remainder struct {
	at   time.Time
	left uint64
}

// Note is given how much is left now. It returns 0 if that is nothing, or is not falling.
func (c *Countdown) Note(now time.Time, left uint64) time.Duration {
	latest := remainder{now, left}
	if left == 0 || left > c.oldest.left {
		c.oldest, c.older = latest, latest
	} else if now.Sub(c.older.at) >= countdownWindow {
		c.oldest, c.older = c.older, latest
	}
	if left >= c.oldest.left {
		return 0
	}
	const longest = float64(1 << 62)
	return time.Duration(min(float64(now.Sub(c.oldest.at))*float64(left)/float64(c.oldest.left-left), longest))
}
