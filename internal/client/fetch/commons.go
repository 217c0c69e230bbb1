package fetch

import "sync/atomic"

const (
	// commonPool is what the busy lanes of all who share a Commons may have beyond their bases.
	commonPool = 2 * budget
	// commonLoans is what all their lenders of one kind may have out.
	commonLoans = budget
)

// Commons bounds the memory of any number of fetchers together, which may be on different loops. All their
// lanes divide one even part and one pool, and each fetcher has fewer loans as events grow. It always has one, so that it goes on.
type Commons struct {
	fetchers, lanes, busyLanes, reserved atomic.Int64
}

// AtOnce returns how many events of a cost each fetcher may have on loan from a lender. A nil Commons allows the most.
func (c *Commons) AtOnce(cost uint64) int {
	if c == nil {
		return maxLoans
	}
	return int(min(max(commonLoans/uint64(max(c.fetchers.Load(), 1))/max(cost, 1), 1), maxLoans))
}

// stake is what a fetcher counts for in its Commons.
type stake struct{ fetchers, lanes, busyLanes, reserved int64 }

// follow comes after each change to a fetcher's stake.
func (c *Commons) follow(f *Fetcher) {
	if c == nil {
		return
	}
	var now stake
	if len(f.cursors) > 0 {
		now = stake{1, int64(len(f.cursors)), int64(f.busyLanes), int64(f.reserved)}
	}
	c.fetchers.Add(now.fetchers - f.stake.fetchers)
	c.lanes.Add(now.lanes - f.stake.lanes)
	c.busyLanes.Add(now.busyLanes - f.stake.busyLanes)
	c.reserved.Add(now.reserved - f.stake.reserved)
	f.stake = now
}
