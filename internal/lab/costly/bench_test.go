package costly_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/costly"
)

// hostile is member 6 of seven, in a cluster with a topic of the most lanes.
type hostile struct {
	*statetest.Log
	costly.Author
	client, broker *identity.Credential
}

// newHostile gives the member about half the producers and workers that it may have.
func newHostile() *hostile { return newHostileUnder(identity.NewestRules, identity.MaxLanes) }

func newHostileUnder(rules identity.Rules, lanes uint32) *hostile {
	keys := identitytest.New(7, 1, func(c *wire.Cluster) { c.Rules, c.Topics[0].Lanes = uint32(rules), lanes })
	h := &hostile{Log: statetest.New(keys), client: keys.Credential(6, identity.Clients|identity.Relay), broker: keys.Credential(6, identity.Broker)}
	h.Author = costly.Author{Cluster: keys.Cluster, Peer: h.client.Peer, Notary: keys.Notary(6), Rand: rand.New(rand.NewPCG(1, 1)), Group: identitytest.Group}
	events := make([]lane.Fields, lanes)
	for i := range events {
		events[i] = statetest.Event(uint32(i), "")
	}
	h.Append(events...)
	for _, op := range slices.Concat(slices.Repeat([]string{"open_producer", "join"}, 16), []string{"describe", "propose"}) {
		h.run(op)
	}
	return h
}

func (h *hostile) authorOf(op string) *identity.Credential {
	if op == "rejoin" || op == "silence" {
		return h.broker
	}
	return h.client
}

// run executes a block with the member's whole share of one operation, and says what that took.
func (h *hostile) run(op string) (outcome *state.Outcome, took time.Duration) {
	h.Advance(100 * time.Millisecond)
	h.Now = h.Chain.Now
	var requests []*identity.Request
	for reports := h.Reports(); h.State.Check(h.Block(reports, requests...)) == nil; {
		request, err := h.Cluster.OpenRequest(h.Sign(h.authorOf(op), h.Requests()[op]()).Signed)
		if err != nil {
			panic(err)
		}
		requests = append(requests, request)
	}
	block := h.Decide(nil, requests[:len(requests)-1]...).Block
	began := time.Now()
	outcome = h.Machine.Execute(block, nil)
	took = time.Since(began)
	for i := range outcome.Answers {
		h.Learn(statetest.Result(outcome, i))
	}
	return outcome, took
}

// BenchmarkShare reports the quickest run, since a busy machine can only add to it.
func BenchmarkShare(b *testing.B) {
	for _, op := range slices.Sorted(maps.Keys(new(costly.Author).Requests())) {
		b.Run(op, func(b *testing.B) {
			h, least := newHostile(), time.Hour
			var outcome *state.Outcome
			for b.Loop() {
				var took time.Duration
				outcome, took = h.run(op)
				least = min(least, took)
			}
			bytes, refused := 0, 0
			for i, answer := range outcome.Answers {
				if bytes += len(answer.Leaf); statetest.Result(outcome, i).Refusal != nil {
					refused++
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(least.Seconds()*1000, "ms/block")
			b.ReportMetric(float64(len(outcome.Answers)), "requests")
			b.ReportMetric(float64(refused), "refused")
			b.ReportMetric(float64(bytes>>10), "KiB-answered")
			b.ReportMetric(float64(len(h.Machine.Snapshot().Encode())>>10), "KiB-snapshot")
		})
	}
}

func BenchmarkBundle(b *testing.B) {
	keys := identitytest.New(7, 1)
	credential := keys.Credential(6, identity.Producer|identity.Relay)
	for _, c := range []struct {
		name                  string
		batches, events, size int
	}{
		{"most-signatures", batch.MaxBatches, 1, 0},
		{"most-events", batch.MaxEventBytes / (batch.MaxEvents * lane.EventOverhead), batch.MaxEvents, 0},
		{"most-bytes", 1, 4, 1_000_000},
	} {
		event := statetest.Event(0, string(make([]byte, c.size)))
		one := batchtest.Batch(keys.Cluster, credential, batch.Terms{}, slices.Repeat([]lane.Fields{event}, c.events)...)
		bytes := batchtest.Bundle(keys.Cluster, credential, 1, 0, slices.Repeat([]*batch.Batch{one}, c.batches)...).Bytes
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if bundle, err := batch.ParseBundle(bytes); err != nil || !bundle.Verify(keys.Cluster) {
					b.Fatal("the bundle is not valid: ", err)
				}
			}
			b.ReportMetric(float64(len(bytes)>>10), "KiB")
		})
	}
}
