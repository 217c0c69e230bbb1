package order_test

import (
	"testing"
	"time"
)

// BenchmarkWait reports, in simulated time, the wait from a request's arrival at seven
// brokers to its decision, and the blocks and syncs that 500 requests a second take.
func BenchmarkWait(b *testing.B) {
	for _, layout := range []struct {
		name  string
		apply func(*cluster)
	}{
		{"one site", func(*cluster) {}},
		{"four sites", spread},
		{"four sites, far leader", func(c *cluster) {
			spread(c)
			c.brokers[0].Latency, c.brokers[3].Latency = c.brokers[3].Latency, c.brokers[0].Latency
		}},
	} {
		b.Run(layout.name, func(b *testing.B) {
			const length = 10 * time.Second
			for b.Loop() {
				c := newCluster(b, 7, 1)
				layout.apply(c)
				c.start(c.brokers...)
				c.awaitProgress(3*time.Second, c.brokers...)
				c.load(2 * time.Millisecond)
				c.RunFor(time.Second)
				c.measure()
				blocks, syncs := len(c.chain), c.brokers[1].Disk.Syncs()
				c.RunFor(length)
				c.wantTerm(c.brokers[1], 0)
				reportWaits(b, c.waits)
				b.ReportMetric(float64(len(c.chain)-blocks)/length.Seconds(), "blocks/s")
				b.ReportMetric(float64(c.brokers[1].Disk.Syncs()-syncs)/length.Seconds(), "syncs/s")
			}
		})
	}
}

func reportWaits(b *testing.B, waits []time.Duration) {
	b.ReportMetric(percentile(waits, 50).Seconds()*1000, "p50-ms")
	b.ReportMetric(percentile(waits, 99).Seconds()*1000, "p99-ms")
}
