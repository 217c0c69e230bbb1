package worker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	wideLanes  = 2048 // each with a share of 32 KiB
	largeLanes = 150
)

// wideWorker owns every lane of a wide topic. Its calls last until they are released.
type wideWorker struct {
	*brokertest.Cluster
	runner *worker.Runner
	held   []func(error)
	calls  map[uint32]int // by lane
}

// startWide puts two large events in each of the first lanes, and a small one in the last.
func startWide(t *testing.T) *wideWorker {
	t.Parallel()
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = wideLanes }).Cheap()
	w := &wideWorker{Cluster: brokertest.Start(t, keys, 1), calls: map[uint32]int{}}
	core, _ := w.Client(0, identity.Producer)
	large, drained := strings.Repeat("x", 40<<10), false
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, err error) {
		for i := uint32(0); err == nil && i < 2*largeLanes; i++ {
			_, _, err = p.Add(nil, []lane.Fields{statetest.Event(i%largeLanes, large)})
		}
		if _, _, last := p.Add(nil, []lane.Fields{statetest.Event(wideLanes-1, "small")}); err != nil || last != nil {
			t.Fatal(err, last)
		}
		p.Drain(func(err error) { drained = err == nil })
	})
	w.Await("the events are appended", 10*time.Second, func() bool { return drained })
	core, _ = w.Client(1, identity.Worker)
	w.runner = worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 1, func(call worker.Call, done func(error)) func(wire.Cause) {
		w.held = append(w.held, done)
		w.calls[call.Lane]++
		return nil
	})
	return w
}

// drain releases the calls in rounds, and returns the most that were in hand at once.
func (w *wideWorker) drain(wantCalls int) (most int) {
	total := 0
	w.Await("every event is handled", 30*time.Second, func() bool {
		w.RunFor(50 * time.Millisecond)
		most, total = max(most, len(w.held)), total+len(w.held)
		for _, done := range w.held {
			done(nil)
		}
		w.held = nil
		return total == wantCalls
	})
	return most
}

func TestOnlySoManyLanesHoldLargeEventsAndSmallOnesPassThem(t *testing.T) {
	w := startWide(t)
	w.RunFor(2 * time.Second)
	if w.calls[wideLanes-1] != 1 {
		t.Error("a small event waits behind other lanes' large ones")
	}
	if most := w.drain(2*largeLanes + 1); most > 33 {
		t.Errorf("%d calls were in hand at once", most)
	}
}

func TestCallsInHandAreBounded(t *testing.T) {
	w := startWide(t)
	w.runner.MaxCalls = 5
	if most := w.drain(2*largeLanes + 1); most != 5 {
		t.Errorf("%d calls were in hand at once", most)
	}
}

func TestLargeEventsPastUntilHoldUpNoOtherLane(t *testing.T) {
	w := startWide(t)
	w.runner.Until = make([]uint64, wideLanes)
	for number := range largeLanes {
		w.runner.Until[number] = uint64(number % 2)
	}
	w.drain(largeLanes / 2)
	if w.RunFor(time.Second); len(w.held) > 0 {
		t.Errorf("%d calls were made past Until", len(w.held))
	}
}
