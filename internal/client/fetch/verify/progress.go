package verify

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/proof"
)

// These show how far a copy has come, for choosing sources. They change nothing.

// From is the offset at which the copy began.
func (c *Copy) From() uint64 { return c.from }

// Known is how far the broker's signed heads are backed by events.
func (c *Copy) Known() uint64 { return c.known }

// Ahead is the cost of what the broker has sent or claimed past the verified end.
func (c *Copy) Ahead() uint64 { return c.ahead }

// Shown is zero for a copy that has no receipt.
func (c *Copy) Shown() Shown { return c.shown }

// Receipt is for the events from From up to Known. So is Shown, once there are any.
func (c *Copy) Receipt() proof.Hash { return c.receipt.Sum() }

// Pending returns the first head that is not yet verified, or nil.
func (c *Copy) Pending() *Claim {
	if c.claimed.End <= c.lane.verified.End {
		return nil
	}
	for i := range c.claims {
		if c.claims[i].head.End > c.lane.verified.End {
			return &c.claims[i]
		}
	}
	return nil
}

// LastAtBlock reports whether the broker's last head is that of a block, and not below the verified end.
func (c *Copy) LastAtBlock() bool { return len(c.claims) > 0 && c.claims[len(c.claims)-1].Latest }

// Agrees reports whether the copy has reached the verified end, by the verified events.
func (c *Copy) Agrees() bool {
	return c.known >= c.lane.verified.End && c.base == c.lane.verified.Chain
}

// EndsAtBlock reports whether the broker's last head is the verified one, and is that of a block.
func (c *Copy) EndsAtBlock() bool {
	return c.claimed.End == c.lane.verified.End && c.LastAtBlock()
}

// Span is the block time that the copy's unverified events cover.
func (c *Copy) Span() time.Duration {
	if len(c.entries) == 0 {
		return 0
	}
	return time.Duration(c.entries[len(c.entries)-1].origin.Time - c.entries[0].origin.Time)
}
