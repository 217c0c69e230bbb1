package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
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

// BenchmarkAppendAcrossSites reports, in simulated time, how long whole brokers in four
// sites take to acknowledge the events of a producer at each member's site.
func BenchmarkAppendAcrossSites(b *testing.B) {
	for name, shift := range map[string]int{"near leader": 0, "far leader": 3} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c := brokertest.Start(b, identitytest.New(7, 1).Cheap(), 1)
				for i, n := range c.Nodes {
					n.Machine.Latency = sites[(i+shift)%len(sites)]
				}
				var waits []time.Duration
				for member := range c.Nodes {
					produce(b, c, wire.MemberID(member), &waits)
				}
				c.RunFor(2 * time.Second)
				waits = nil
				c.RunFor(10 * time.Second)
				reportWaits(b, waits)
			}
		})
	}
}

// produce sends an event each 7 ms, and notes the wait for each.
func produce(b *testing.B, c *brokertest.Cluster, member wire.MemberID, waits *[]time.Duration) {
	core, _ := c.Client(member, identity.Producer)
	sent := map[*producer.Batch][]time.Duration{}
	resolved := func(batch *producer.Batch) {
		for _, at := range sent[batch] {
			*waits = append(*waits, c.Elapsed()-at)
		}
	}
	producer.Open(producer.Config{Client: core, Resolved: resolved}, 5*time.Second, func(p *producer.Producer, err error) {
		if err != nil {
			b.Fatal(err)
		}
		loop.Every(core.Loop, 7*time.Millisecond, func() {
			ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: identitytest.TopicID}}})
			if err != nil {
				b.Fatal(err)
			}
			sent[ticket.Batch] = append(sent[ticket.Batch], c.Elapsed())
		})
	})
}

func reportWaits(b *testing.B, waits []time.Duration) {
	b.ReportMetric(percentile(waits, 50).Seconds()*1000, "p50-ms")
	b.ReportMetric(percentile(waits, 99).Seconds()*1000, "p99-ms")
}
