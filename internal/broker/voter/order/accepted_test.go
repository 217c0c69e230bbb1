package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

func TestAQuorumOwnUpToEachBlockOnceAnyoneHasDecidedIt(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.load(5 * time.Millisecond)
	last := len(c.chain) + 100
	c.await(time.Minute, "a hundred blocks", func() bool {
		decided := uint64(len(c.chain))
		if below := quorum.Count(c.brokers, func(b *broker) bool { height, known := b.order.Accepted(); return known && height < decided }); below > 2 {
			t.Fatalf("%d brokers say that they have not accepted block %d", below, decided)
		}
		return len(c.chain) >= last
	})
	for _, b := range c.brokers {
		if height, known := b.order.Accepted(); !known || height > uint64(len(c.chain))+2 {
			t.Errorf("at block %d, a broker would wait for %d, and known is %v", len(c.chain), height, known)
		}
	}
}
