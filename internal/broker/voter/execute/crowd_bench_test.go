package execute

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// A crowd's block has 10 ms of 400,000 events a second. Its manifests were parsed so long before that they have left the processor's own caches.
const crowdBatches, crowdEvents, crowdBundles, parsedAhead = 800, 5, 32, 8

// crowd is thousands of named producers that take turns, so that no session stays in the cache.
type crowd struct {
	*statetest.Log
	manifests [][][]byte // by turn
	parsed    [][]*batch.Bundle
	step      uint64
}

// BenchmarkCrowd gives the µs that a block costs, with its part of a checkpoint's snapshot.
func BenchmarkCrowd(b *testing.B) {
	gc.Floor()
	for _, c := range []struct{ lanes, producers int }{{512, 20_000}, {4096, 4800}} {
		b.Run(fmt.Sprintf("lanes=%d/producers=%d", c.lanes, c.producers), func(b *testing.B) {
			c, l, took := newCrowd(c.lanes, c.producers), loop.New(), map[string]time.Duration{}
			defer l.Stop()
			stage := func(name string, work func()) {
				start := time.Now()
				work()
				took[name] += time.Since(start)
			}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for b.Loop() {
				bundles, refs := c.next()
				block := c.Decide(refs).Block
				var o *state.Outcome
				stage("execute", func() { o = c.Machine.ExecuteWith(loop.Spread(l), block, bundles) })
				if len(o.Digests) != crowdBatches {
					b.Fatalf("%d batches were appended", len(o.Digests))
				}
				if o.Checkpoint {
					var snapshot *state.Snapshot
					stage("take", func() { snapshot = c.Machine.Snapshot() })
					stage("encode", func() { snapshot.Encode() })
				}
			}
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(b.N)/1024, "KB/block")
			for name, d := range took {
				b.ReportMetric(float64(d.Microseconds())/float64(b.N), "µs/"+name)
			}
		})
	}
}

func newCrowd(lanes, producers int) *crowd {
	c := &crowd{Log: statetest.New(identitytest.New(7, 1, func(c *wire.Cluster) {
		c.Topics[0].Lanes, c.Settings.RetentionBytes, c.Settings.CheckpointBytes, c.Settings.MaxProducers = uint32(lanes), 1<<40, 256<<20, 8192
	}).Cheap())}
	random, value := rand.New(rand.NewPCG(1, 1)), string(make([]byte, 1000))
	keys := rand.NewZipf(random, 1.01, 10, 1e6)
	var byMember [7][]*statetest.Producer
	for i := range producers + len(byMember)*crowdBatches/crowdBundles {
		p := c.OpenProducer(wire.MemberID(i%7), fmt.Sprint("producer-", i))
		p.Cursor = make([]byte, 8)
		byMember[i%7] = slices.Insert(byMember[i%7], random.IntN(len(byMember[i%7])+1), p)
	}
	for turn := range producers / crowdBatches {
		lists := make([][]*batch.Batch, crowdBundles)
		for i := range crowdBatches {
			fields := make([]lane.Fields, crowdEvents)
			for j := range fields {
				fields[j] = statetest.Event(uint32(keys.Uint64()*2654435761%uint64(lanes)), value)
			}
			waiting := &byMember[(turn*crowdBundles+i%crowdBundles)%7]
			lists[i%crowdBundles], *waiting = append(lists[i%crowdBundles], (*waiting)[0].Next(fields...)), (*waiting)[1:]
		}
		c.manifests = append(c.manifests, nil)
		for _, whole := range c.Bundles(lists...) {
			c.manifests[turn] = append(c.manifests[turn], whole.Manifest())
		}
	}
	return c
}

// next returns a block's bundles. Execution checks no hash, so they need not be signed again.
func (c *crowd) next() (bundles []*batch.Bundle, refs []batch.Ref) {
	for turns := uint64(len(c.manifests)); len(c.parsed) < parsedAhead; c.step++ {
		var ahead []*batch.Bundle
		for _, m := range c.manifests[c.step%turns] {
			bundle, _ := batch.ParseManifest(slices.Clone(m))
			bundle.Number += c.step * crowdBundles
			binary.LittleEndian.PutUint64(bundle.Hash[:], bundle.Number)
			for j := range bundle.Batches {
				bundle.Batches[j].Sequence, bundle.Batches[j].Acked = c.step/turns, c.step/turns
			}
			ahead = append(ahead, bundle)
		}
		c.parsed = append(c.parsed, ahead)
	}
	bundles, c.parsed = c.parsed[0], c.parsed[1:]
	for _, bundle := range bundles {
		refs = append(refs, bundle.Ref)
	}
	c.Advance(10 * time.Millisecond)
	return bundles, refs
}
