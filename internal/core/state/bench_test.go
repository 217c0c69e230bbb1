package state_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// load is blocks as they come at 400,000 events a second: every 5 ms, with ten
// requests each.
type load struct {
	*statetest.Log
	author  *identity.Credential
	bundles []*batch.Bundle
	spread  state.Spread
}

func newLoad(lanes, producers, eventsPerBatch int) *load {
	l := &load{Log: newLog(func(c *wire.Cluster) { c.Topics[0].Lanes = uint32(lanes) })}
	l.author = l.Keys.Credential(0, identity.Reader)
	l.spread = loop.Spread(nil)
	random, value := rand.New(rand.NewPCG(1, 1)), string(make([]byte, 1000))
	lists := make([][]*batch.Batch, max(20, producers/200))
	for i := range producers {
		events := make([]lane.Fields, eventsPerBatch)
		for j := range events {
			events[j] = statetest.Event(uint32(random.IntN(lanes)), value)
		}
		p := l.OpenProducer(wire.MemberID(i)%l.Keys.Cluster.Members(), fmt.Sprint("p", i))
		p.Cursor = make([]byte, 8)
		lists[i%len(lists)] = append(lists[i%len(lists)], p.Next(events...))
	}
	l.bundles = l.Bundles(lists...)
	for i, whole := range l.bundles { // as a voter with stores has them
		l.bundles[i], _ = batch.ParseManifest(whole.Manifest())
	}
	l.Execute(l.bundles)
	return l
}

// step executes the same events again under the next numbers, and returns the time
// that Execute took. Execution checks no hash, so they need not be signed again.
func (l *load) step() time.Duration {
	refs := make([]batch.Ref, len(l.bundles))
	for i, bundle := range l.bundles {
		bundle.Number += uint64(len(l.bundles))
		binary.LittleEndian.PutUint64(bundle.Hash[:], bundle.Number)
		refs[i] = bundle.Ref
		for j := range bundle.Batches {
			b := &bundle.Batches[j]
			b.Sequence, b.Acked = b.Sequence+1, max(b.Sequence, 3)-3
		}
	}
	l.Advance(5 * time.Millisecond)
	requests := make([]*identity.Request, 10)
	for i := range requests {
		requests[i] = l.Ping(l.author)
	}
	block := l.Decide(refs, requests...).Block
	start := time.Now()
	outcome := l.Machine.ExecuteWith(l.spread, block, l.bundles)
	took := time.Since(start)
	if head, _ := outcome.Lanes.Head(outcome.Grown[0].Lane); head.End == 0 {
		panic("nothing was appended")
	}
	return took
}

func BenchmarkExecute(b *testing.B) {
	gc.Floor()
	for _, c := range []struct{ lanes, producers, events int }{{512, 200, 10}, {512, 200, 40}, {512, 20, 100}, {512, 1250, 3}, {512, 100, 160}, {512, 2400, 7}, {4096, 200, 10}, {4096, 1, 1}} {
		b.Run(fmt.Sprintf("lanes=%d/batches=%d/events=%d", c.lanes, c.producers, c.events), func(b *testing.B) {
			l := newLoad(c.lanes, c.producers, c.events)
			l.spread = spreadOf(b)
			var total time.Duration
			for b.Loop() {
				total += l.step()
			}
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
			b.ReportMetric(float64(total)/float64(b.N*c.producers*c.events), "ns/event")
		})
	}
}

// BenchmarkNewSecond times the block that begins a second, in which all sessions are looked over.
func BenchmarkNewSecond(b *testing.B) {
	const producers = 20_000
	l := newLog(func(c *wire.Cluster) { c.Settings.MaxProducers = producers })
	for i := range wire.MemberID(producers) {
		l.OpenProducer(i%l.Keys.Cluster.Members(), "")
	}
	for b.Loop() {
		l.Advance(time.Second)
		l.Execute(nil)
	}
}

func BenchmarkSnapshot(b *testing.B) {
	for _, c := range []struct{ lanes, producers int }{{512, 210}, {4096, 5000}} {
		l := newLoad(c.lanes, c.producers, 1)
		for range 2000 { // fills the set of used request ids
			l.step()
		}
		b.Run(fmt.Sprintf("take/lanes=%d/producers=%d", c.lanes, c.producers), func(b *testing.B) {
			for b.Loop() {
				l.Machine.Snapshot()
			}
		})
		b.Run(fmt.Sprintf("encode/lanes=%d/producers=%d", c.lanes, c.producers), func(b *testing.B) {
			snapshot := l.Machine.Snapshot()
			for b.Loop() {
				b.StopTimer()
				runtime.GC() // which empties pools, as it does between checkpoints
				runtime.GC()
				b.StartTimer()
				b.ReportMetric(float64(len(snapshot.Encode())), "bytes")
			}
		})
	}
}

func spreadOf(t testing.TB) state.Spread {
	l := loop.New()
	t.Cleanup(l.Stop)
	return loop.Spread(l)
}

func TestSpreadingChangesNoOutcome(t *testing.T) {
	outcome := func(spread state.Spread) *state.Outcome {
		l := newLoad(512, 20, 1)
		events := make([]lane.Fields, 5000)
		for i := range events {
			events[i] = statetest.Event(uint32(i*i%509), "x")
		}
		var batches []*batch.Batch
		p := l.OpenProducer(0, "")
		for some := range slices.Chunk(events, 25) {
			batches = append(batches, p.Next(some...))
		}
		bundles := l.Bundles(batches)
		return l.Machine.ExecuteWith(spread, l.Decide([]batch.Ref{bundles[0].Ref}).Block, bundles)
	}
	a, b := outcome(loop.Spread(nil)), outcome(spreadOf(t))
	if len(a.Runs()) < 200 || !reflect.DeepEqual(a.Runs(), b.Runs()) || !reflect.DeepEqual(a.Root.Tree, b.Root.Tree) {
		t.Errorf("%d runs and the root %x became %d and %x", len(a.Runs()), a.Root.Tree, len(b.Runs()), b.Root.Tree)
	}
}

// Each member has several sessions, whose batches follow each other and come again within one block.
func TestMembersThatAreAnsweredSideBySideGetTheSameResults(t *testing.T) {
	outcomes := func(spread state.Spread) (all []any) {
		l, random := newLog(), rand.New(rand.NewPCG(1, 1))
		var producers []*statetest.Producer
		for i := range wire.MemberID(20) {
			producers = append(producers, l.OpenProducer(i%l.Keys.Cluster.Members(), fmt.Sprint("p", i)))
		}
		var sent []*batch.Batch
		for range 2 {
			from := len(sent)
			for i := range 600 {
				p := producers[random.IntN(len(producers))]
				p.Acked, p.Cursor = p.Sequence/2, fmt.Append(nil, i)
				if sent = append(sent, p.Next(statetest.Event(uint32(i%2), "x"))); i%10 == 0 && i < 300 {
					sent = append(sent, sent[random.IntN(len(sent))])
				}
			}
			bundles := l.Bundles(slices.Collect(slices.Chunk(sent[from:], 100))...)
			var refs []batch.Ref
			for _, b := range bundles {
				refs = append(refs, b.Ref)
			}
			out, appended := l.Machine.ExecuteWith(spread, l.Decide(refs).Block, bundles), 0
			for _, run := range out.Runs() {
				appended += len(run.Entries)
			}
			if all = append(all, out.Results, out.Runs(), out.Root.Tree); appended != 600 {
				t.Fatalf("%d batches were appended", appended)
			}
		}
		return all
	}
	allAtOnce := func(n int, piece func(int)) {
		var pieces sync.WaitGroup
		for i := range n {
			pieces.Go(func() { piece(n - 1 - i) })
		}
		pieces.Wait()
	}
	if !reflect.DeepEqual(outcomes(loop.Spread(nil)), outcomes(allAtOnce)) {
		t.Error("the outcomes differ")
	}
}
