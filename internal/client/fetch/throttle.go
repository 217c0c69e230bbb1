package fetch

import "time"

// Brokers ration old events, and each tells the consumer its share. A lane that advances at half
// that pace is not held up, however far ahead one source is: a spare would be rationed too.

// timeFor is how long a source may take to send old events of that cost on each lane that is behind.
func (f *Fetcher) timeFor(cost uint64) time.Duration {
	const longest = time.Hour // only against overflow
	seconds := 2 * float64(cost) * float64(max(f.choice.lanesBehind, 1)) / float64(f.choice.share)
	return time.Duration(min(seconds, longest.Seconds()) * float64(time.Second))
}

// excuse accounts for the time that old events of that cost took, which had waited since then.
// Time is never saved up, so a source that stops is noticed as soon as an unthrottled one.
func (c *cursor) excuse(cost uint64, since, now time.Time) {
	c.excusedUntil = since.Add(min(c.fetcher.timeFor(cost), now.Sub(since)))
}

// waitedSince is how much of the time since then is not excused.
func (c *cursor) waitedSince(since, now time.Time) time.Duration {
	return now.Sub(c.fetcher.unexcused(later(since, c.excusedUntil)))
}
