package execute

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// BenchmarkVoter takes blocks of 10 ms from their manifests to their chapters, and gives each stage's time for a block.
func BenchmarkVoter(b *testing.B) {
	gc.Floor()
	for _, c := range []struct{ lanes, batches, events int }{{512, 400, 10}, {512, 400, 50}, {512, 4000, 1}, {4096, 400, 10}, {4096, 800, 5}, {4096, 800, 40}} {
		b.Run(fmt.Sprintf("lanes=%d/batches=%d/events=%d", c.lanes, c.batches, c.events), func(b *testing.B) {
			log, manifests := manifestsOf(c.lanes, c.batches, c.events)
			l, draft, took := loop.New(), chapter.NewDraft(nil), map[string]time.Duration{}
			defer l.Stop()
			stage := func(name string, work func()) {
				start := time.Now()
				work()
				took[name] += time.Since(start)
			}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for step := uint64(0); b.Loop(); step++ {
				bundles := make([]*batch.Bundle, len(manifests))
				stage("parse", func() {
					for i, m := range manifests {
						bundles[i], _ = batch.ParseManifest(m)
					}
				})
				log.Advance(10 * time.Millisecond)
				var o *state.Outcome
				block := log.Decide(renumber(bundles, step)).Block
				stage("execute", func() { o = log.Machine.ExecuteWith(loop.Spread(l), block, bundles) })
				if len(o.Digests) != c.batches {
					b.Fatalf("%d batches were appended", len(o.Digests))
				}
				stage("index", func() {
					draft.Add(chapter.Block{Height: o.Height, Time: o.Time, Bundles: bundles, Grown: o.Grown, HeightHashed: o.HeightHashed, Digests: o.Digests})
					if o.Checkpoint {
						_, _, _ = draft.Finish(proof.Hash{})
						draft = draft.Next()
					}
				})
				if o.Checkpoint {
					stage("snapshot", func() { log.Machine.Snapshot().Encode() })
				}
			}
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(b.N*c.batches*c.events), "B/event")
			for name, d := range took {
				b.ReportMetric(float64(d.Microseconds())/float64(b.N), "µs/"+name)
			}
		})
	}
}

// manifestsOf has one batch of each producer, in 40 bundles. A few keys are far busier than the rest.
func manifestsOf(lanes, producers, events int) (*statetest.Log, [][]byte) {
	log := statetest.New(identitytest.New(7, 1, func(c *wire.Cluster) {
		c.Topics[0].Lanes, c.Settings.RetentionBytes, c.Settings.CheckpointBytes = uint32(lanes), 1<<40, 256<<20
	}).Cheap())
	lists, value := make([][]*batch.Batch, 40), string(make([]byte, 512))
	keys := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 10, 1e6)
	for i := range producers {
		fields := make([]lane.Fields, events)
		for j := range fields {
			fields[j] = statetest.Event(uint32(keys.Uint64()*2654435761%uint64(lanes)), value)
		}
		lists[i%len(lists)] = append(lists[i%len(lists)], log.OpenProducer(wire.MemberID(i%7), "").Next(fields...))
	}
	var manifests [][]byte
	for _, whole := range log.Bundles(lists...) {
		manifests = append(manifests, whole.Manifest())
	}
	return log, manifests
}

// renumber makes the same bundles those of a later block. Execution checks no hash, so they need not be signed again.
func renumber(bundles []*batch.Bundle, step uint64) (refs []batch.Ref) {
	for _, bundle := range bundles {
		bundle.Number += step * uint64(len(bundles))
		binary.LittleEndian.PutUint64(bundle.Hash[:], bundle.Number)
		for j := range bundle.Batches {
			bundle.Batches[j].Sequence, bundle.Batches[j].Acked = step, max(step, 3)-3
		}
		refs = append(refs, bundle.Ref)
	}
	return refs
}
