package homes

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// BenchmarkBlock takes 8 ms of 2 million events a second in 512 lanes, of which a home gathers one in 14.
func BenchmarkBlock(b *testing.B) {
	const lanes, events = 512, 16000
	log := statetest.New(identitytest.New(7, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes }).Cheap())
	p, random := log.OpenProducer(0, ""), rand.New(rand.NewPCG(1, 1))
	execute := func() *state.Executed {
		bundles := make([][]*batch.Batch, 50)
		for i := range bundles {
			fields := make([]lane.Fields, events/len(bundles))
			for j := range fields {
				fields[j] = statetest.Event(random.Uint32N(lanes), strings.Repeat("x", 512))
			}
			bundles[i] = []*batch.Batch{p.Next(fields...)}
		}
		manifests := log.Bundles(bundles...)
		for i, whole := range manifests {
			manifests[i], _ = batch.ParseManifest(whole.Manifest())
		}
		return log.Signed(0, log.Execute(manifests))
	}
	previous, v, h := execute(), &Homes{latest: execute(), names: make([][]byte, 50)}, &served{ends: lane.Table[uint64]{}}
	for n := uint32(0); n < lanes; n += 14 {
		h.lanes = append(h.lanes, lane.ID{Topic: identitytest.TopicID, Number: n})
	}

	var f transport.Frame
	b.Run("changes", func(b *testing.B) {
		for b.Loop() {
			f.Body = encodeChanges(v.latest, nil, previous.Lanes, previous.Workers)
		}
		b.ReportMetric(float64(len(f.Body)), "bytes")
	})
	b.Run("rows", func(b *testing.B) {
		for b.Loop() {
			f.Head = wire.Marshal(v.blockFor(h))
		}
		b.ReportMetric(float64(len(f.Head)), "bytes")
	})
}
