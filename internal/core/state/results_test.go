package state_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// hoard has member 0 append so many batches of so many events, each in the session that next returns.
func hoard(l *statetest.Log, count, events int, next func() *statetest.Producer) {
	full := l.OpenProducer(0, "").Next(slices.Repeat([]lane.Fields{event(0, "")}, events)...)
	for range count {
		p := next()
		bundles := l.Bundles([]*batch.Batch{p.Next()})
		bundles[0].Batches[0].Events = full.Events // which spares hashing them again
		l.Execute(bundles)
	}
}

func TestLastResultsAreCountedOnceTheFirstRulesEnd(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Rules = 0 })
	author := l.Keys.Credential(0, identity.Producer)
	hoard(l, 800, 4096, func() *statetest.Producer { return l.OpenProducerAs(author, "") })
	latest := l.OpenProducerAs(author, "").Next(event(1, "a"))
	l.Send(latest)
	idle(l, 2*time.Second)
	if size := len(l.Machine.Snapshot().Encode()); size < state.MemberWindowBytes+1<<20 {
		t.Fatalf("the first rules keep every last result, yet the snapshot has %d bytes", size)
	}
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })...)
	restart(t, l)
	idle(l, 2*time.Second)
	if size := len(l.Machine.Snapshot().Encode()); size > state.MemberWindowBytes {
		t.Errorf("the snapshot still has %d bytes", size)
	}
	wantStatuses(t, l.Send(latest), appended)
}

func TestTheLongestBatchesResultsStayWithinTheWindowUnderAllRules(t *testing.T) {
	for _, rules := range []uint32{0, uint32(identity.NewestRules)} {
		l := newLog(func(c *wire.Cluster) { c.Rules = rules })
		author := l.Keys.Credential(0, identity.Producer)
		hoard(l, 60, batch.MaxEvents, func() *statetest.Producer { return l.OpenProducerAs(author, "") })
		if size := len(l.Machine.Snapshot().Encode()); size > state.MemberWindowBytes+100<<10 {
			t.Errorf("under rules %d the snapshot has %d bytes", rules, size)
		}
	}
}

func TestABusySessionDoesNotCostAQuietOneItsLastResult(t *testing.T) {
	l := newLog()
	quiet, busy := l.OpenProducer(0, "").Next(event(1, "a")), l.OpenProducer(0, "")
	l.Send(quiet)
	hoard(l, 800, 4096, func() *statetest.Producer { return busy })
	wantStatuses(t, l.Send(quiet), appended)
}

// Each of a member's sessions could otherwise keep a whole window in every broker's memory.
func TestAForgottenResultIsFreed(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	first := weak.Make(&l.Send(p.Next(), p.Next(), p.Next()).Results[0].Leaves[0][0])
	p.Acked = p.Sequence
	l.Send(p.Next())
	if runtime.GC(); first.Value() != nil {
		t.Error("it is still in memory")
	}
	runtime.KeepAlive(l)
}
