package broker_test

import (
	"cmp"
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

var (
	voterSpan    = flag.Duration("voter.for", 2*time.Second, "how long BenchmarkFullSize measures, in simulated time")
	voterCores   = flag.Int("voter.cores", 0, "the cores of each voter in BenchmarkFullSize, or 0 for free ones")
	voterSlower  = flag.Float64("voter.slower", 1, "how many times slower than this machine's those cores are")
	voterWorkers = flag.Int("voter.workers", 880, "the workers in BenchmarkFullSize, who take most of its time")
	voterOutage  = flag.Duration("voter.outage", 0, "how long three members are frozen before BenchmarkFullSize measures")
)

// fullSize is the cluster and the load of scenarios/worst.toml, with no liar.
type fullSize struct {
	*brokertest.Cluster
	producers                []*producer.Producer
	offered, acked, received int
	events                   map[*producer.Batch]int
	took                     map[string]time.Duration // in all voters, by loop
}

const fullLanes, fullProducers, fullRelays, fullRate = 4096, 5000, 28, 400_000

// BenchmarkFullSize plays the whole cluster on the simulated host, and takes the real time of every step of its voters.
// It gives one voter's ms for each second, but for TLS, sockets, signatures and the collector. It counts frames and checks instead.
// All its processes share the caches, so steps take longer than in a real voter. A profile has them under the label "voter".
// A simulated second takes over a minute, and a run needs GOMEMLIMIT=30GiB.
func BenchmarkFullSize(b *testing.B) {
	const step = time.Second / 4
	c := startFullSize(b)
	c.offer(step * 2)
	if *voterOutage > 0 {
		c.eachServerOfThree((*simhost.Process).Freeze)
		c.offer(*voterOutage)
		c.eachServerOfThree((*simhost.Process).Thaw)
	}
	before, acked, seconds := c.counts(), c.acked, 0.0
	c.timeVoters()
	for b.Loop() {
		for range *voterSpan / step {
			was := c.acked
			c.offer(step)
			seconds += step.Seconds()
			b.Logf("%.2f s: %d events/s acknowledged, %d not yet, and %d not handled", seconds, int(float64(c.acked-was)/step.Seconds()), c.offered-c.acked, c.offered-c.received)
		}
	}
	var all time.Duration
	each := seconds * float64(len(c.Nodes))
	for name, took := range c.took {
		if all += took; took.Seconds()/each >= 0.002 {
			b.ReportMetric(1000*took.Seconds()/each, "ms/"+name)
		}
	}
	b.ReportMetric(1000*all.Seconds()/each, "ms/all")
	b.ReportMetric(float64(c.acked-acked)/seconds, "events/s")
	after := c.counts()
	for _, name := range slices.Sorted(maps.Keys(after)) {
		b.ReportMetric(float64(after[name]-before[name])/each, name+"/s")
	}
}

func startFullSize(b *testing.B) *fullSize {
	keys := identitytest.New(7, 1, identitytest.Stores(6), func(c *wire.Cluster) {
		c.Topics[0].Lanes, c.Settings.BatchesPerSecond = fullLanes, 80_000
		c.Settings.RetentionBytes, c.Settings.CheckpointBytes = 2<<30, 256<<20
		if *voterWorkers == 0 {
			c.Groups = nil
		}
	})
	c := &fullSize{Cluster: brokertest.StartCounted(b, keys, 1), events: map[*producer.Batch]int{}, took: map[string]time.Duration{}}
	for seat, node := range c.Nodes {
		for k, store := range node.Stores {
			store.Kill()
			c.RestartStore(wire.Seat(seat), k, func(c *broker.Config) { c.CacheBytes = 64 << 20 })
		}
	}
	c.RunFor(3 * time.Second)
	for i := range wire.MemberID(fullRelays) {
		c.Relay(i % 7)
	}
	for i := range wire.MemberID(*voterWorkers) {
		core, _ := c.Client(i%7, identity.Worker)
		worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 500, func(call worker.Call, done func(error)) func(wire.Cause) {
			c.received += len(call.Events)
			core.Loop.Post(func() { done(nil) })
			return nil
		})
	}
	for i := range wire.MemberID(fullProducers) {
		core, _ := c.Client(i%7, identity.Producer)
		producer.Open(producer.Config{Client: core, Resolved: c.resolved}, time.Minute, func(p *producer.Producer, err error) {
			if err != nil {
				b.Fatal(err)
			}
			c.producers = append(c.producers, p)
		})
		c.RunFor(time.Millisecond / 2)
	}
	c.Await("the producers are open", time.Minute, func() bool { return len(c.producers) == fullProducers })
	c.RunFor(2 * time.Second)
	return c
}

func (c *fullSize) resolved(b *producer.Batch) {
	c.acked += c.events[b]
	delete(c.events, b)
}

// offer sends the load for a time. A few keys are far busier than the rest.
func (c *fullSize) offer(span time.Duration) {
	keys, value := rand.NewZipf(c.Rand(), 1.01, 10, 1e6), make([]byte, 1536)
	for range span / time.Millisecond {
		for range fullRate / 1000 {
			event := lane.Fields{Lane: lane.ID{Topic: 1, Number: uint32(keys.Uint64() * 2654435761 >> 8 % fullLanes)}, Value: value[:512+c.Rand().IntN(1024)]}
			if ticket, _, err := c.producers[c.Rand().IntN(fullProducers)].Add(nil, []lane.Fields{event}); err == nil {
				c.offered++
				c.events[ticket.Batch]++
			}
		}
		c.RunFor(time.Millisecond)
	}
}

func (c *fullSize) eachServerOfThree(do func(*simhost.Process)) {
	for _, node := range c.Nodes[:3] {
		do(node.Process)
		for _, store := range node.Stores {
			do(store)
		}
	}
}

func (c *fullSize) timeVoters() {
	voters, labels := map[*simhost.Process]bool{}, map[string]context.Context{}
	for _, node := range c.Nodes {
		if voters[node.Process] = true; *voterCores > 0 {
			costs := simhost.Costs{Wake: 2 * time.Microsecond, Frame: 8 * time.Microsecond, SentKiB: 400, ReadKiB: 400, Sign: 16 * time.Microsecond, Check: 16 * time.Microsecond}
			node.Machine.Cores = &simhost.Cores{Count: *voterCores, Costs: costs}
		}
	}
	c.Timer = func(s simhost.Step, run func()) time.Duration {
		if !voters[s.Process] {
			run()
			return 0
		}
		name := cmp.Or(s.Loop, "readers")
		if !s.OnLoop && s.Loop != "" {
			name = "beside-" + s.Loop
		}
		if labels[name] == nil {
			labels[name] = pprof.WithLabels(context.Background(), pprof.Labels("voter", name))
		}
		pprof.SetGoroutineLabels(labels[name])
		start := time.Now()
		run()
		took := time.Since(start)
		pprof.SetGoroutineLabels(context.Background())
		c.took[name] += took
		return time.Duration(float64(took) * *voterSlower)
	}
}

// counts are those of all voters together.
func (c *fullSize) counts() map[string]int {
	counts := map[string]int{}
	for _, node := range c.Nodes {
		counts["blocks"] += int(node.Broker.Status().Executed)
		counts["checks-on-loops"] += node.Usage.ChecksOnLoops
		counts["checks-beside"] += node.Usage.ChecksOffLoops
		for _, t := range node.Usage.All() {
			counts["frames-read"] += t.Frames
			counts["KB-read"] += t.Read >> 10
			counts["KB-sent"] += t.Sent >> 10
		}
	}
	return counts
}
