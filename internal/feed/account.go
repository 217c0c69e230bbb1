package feed

import (
	"cmp"
	"slices"
)

const (
	// maxSubscriptions bounds the lanes that one member has open at one broker.
	maxSubscriptions = 1 << 16
	// maxHeld bounds the bytes that wait for one member's consumers to read them.
	maxHeld = 128 << 20
)

// account is what one member's consumers use of the broker.
type account struct {
	subscriptions int
}

func (c *consumer) held() int { return c.conn.Queued() + c.stored*readBytes }

// shed closes the slowest connections of a member for which too much is waiting.
func (f *Feed) shed() {
	type holding struct {
		consumer *consumer
		bytes    int
	}
	var holdings []holding
	for _, c := range f.consumers {
		if bytes := c.held(); bytes > 0 {
			holdings = append(holdings, holding{c, bytes})
		}
	}
	slices.SortStableFunc(holdings, func(a, b holding) int { return cmp.Compare(a.bytes, b.bytes) })
	held := make([]int, len(f.accounts))
	for _, h := range holdings {
		if held[h.consumer.member] += h.bytes; held[h.consumer.member] > maxHeld {
			h.consumer.conn.Close()
		}
	}
}
