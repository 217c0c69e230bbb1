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

// BenchmarkBlock takes 10 ms of 400,000 events a second in 4,096 lanes, of which each of six homes gathers one in ten.
func BenchmarkBlock(b *testing.B) {
	const lanes, events = 4096, 4000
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
	previous, v := execute(), &Homes{latest: execute(), ownedIn: lane.Table[uint64]{}}
	for range 6 {
		v.homes = append(v.homes, &served{ends: lane.Table[uint64]{}})
	}
	for n := range uint32(lanes) {
		id := lane.ID{Topic: identitytest.TopicID, Number: n}
		if i := random.IntN(10); i < len(v.homes) {
			v.homes[i].owned, v.homes[i].near = append(v.homes[i].owned, id), append(v.homes[i].near, id)
		}
	}
	v.stale = true
	v.route()

	var f transport.Frame
	b.Run("changes", func(b *testing.B) {
		for b.Loop() {
			f.Body = encodeChanges(v.latest, nil, previous.Lanes, previous.Workers)
		}
		b.ReportMetric(float64(len(f.Body)), "bytes")
	})
	b.Run("rows", func(b *testing.B) {
		for b.Loop() {
			v.names = make([][]byte, len(v.latest.Bundles))
			for _, h := range v.homes {
				f.Head = wire.Marshal(v.blockFor(h))
			}
		}
		b.ReportMetric(float64(len(f.Head)), "bytes")
	})
	b.Run("route", func(b *testing.B) { // while every lane is late
		for n := range uint32(lanes) {
			v.kept = append(v.kept, lane.ID{Topic: identitytest.TopicID, Number: n})
		}
		for b.Loop() {
			v.stale = true
			v.route()
		}
	})
}
