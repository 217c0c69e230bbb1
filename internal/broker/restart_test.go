package broker_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The limit is in simulated time, so it tests the timeouts and not the machine.
func TestRestartingEachBrokerInTurnStallsNoEventForLong(t *testing.T) {
	const limit = 250 * time.Millisecond
	l := startLoaded(t, 7, keepAll())
	core, _ := l.Client(1, identity.Reader)
	reader, delivered := fetch.NewReader(core, 1, []fetch.Span{{To: math.MaxUint64}}), 0
	var take func([]fetch.Batch, error)
	take = func(batches []fetch.Batch, err error) {
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range batches {
			delivered += len(b.Events)
		}
		reader.Next(take)
	}
	reader.Next(take)

	var longest time.Duration
	flowUntil := func(done func() bool) {
		t.Helper()
		for first := l.acked; l.acked < first+3 || !done(); l.acked++ {
			sent := core.Loop.Now()
			if l.acked > first+2000 || !l.append(100, limit) {
				t.Fatalf("stuck at event %d", l.acked)
			}
			l.Await("the event is delivered", limit-core.Loop.Now().Sub(sent), func() bool { return delivered > l.acked })
			longest = max(longest, core.Loop.Now().Sub(sent))
		}
	}
	for id, node := range l.Nodes {
		flowUntil(l.AllVoting)
		if !node.Broker.Leads() {
			t.Fatalf("broker %d does not lead when its turn comes", id)
		}
		node.Broker.Resign()
		l.Await("it hands over", limit, func() bool { return !node.Broker.Leads() })
		node.Kill()
		flowUntil(l.AllVoting)
		l.Restart(wire.MemberID(id))
	}
	flowUntil(l.AllVoting)
	t.Logf("the slowest of %d events took %v", l.acked, longest)
}
