package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// BenchmarkSplittingRelay reports the longest time with no block in the ten seconds after a
// relay has given three brokers one bundle, and four another under the same number.
func BenchmarkSplittingRelay(b *testing.B) {
	for b.Loop() {
		c := running(b, 7, 1)
		c.openStream()
		c.measure()
		c.hold(0, c.brokers[:3]...)
		other := proof.Hash{1}
		for _, broker := range c.brokers[3:] {
			broker.order.Hold([]*wire.Holding{{Stream: 1, Hashes: other[:]}})
		}
		c.RunFor(10 * time.Second)
		b.ReportMetric(c.stall().Seconds()*1000, "stall-ms")
		b.ReportMetric(float64(c.brokers[3].term()), "terms")
	}
}
