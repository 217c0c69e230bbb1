package worker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

const slowLanes, otherLanes = 70, 8

// slowWorker has 512 lanes. The calls of the first ones last until they are released.
type slowWorker struct {
	*brokertest.Cluster
	held    []func(error)
	handled int
	mended  bool
}

// startSlow gives the slow lanes, and then the others, one event each.
func startSlow(t *testing.T, size int) *slowWorker {
	t.Parallel()
	w := &slowWorker{Cluster: brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = 512 }).Cheap(), 1)}
	core, _ := w.Client(1, identity.Worker)
	appendCopies(t, w.Cluster, 0, slowLanes, 1, size)
	worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 500, func(call worker.Call, done func(error)) func(wire.Cause) {
		if call.Lane < slowLanes && !w.mended {
			w.held = append(w.held, done)
		} else {
			w.handled += len(call.Events)
			done(nil)
		}
		return nil
	})
	w.RunFor(time.Second)
	appendCopies(t, w.Cluster, slowLanes, slowLanes+otherLanes, 1, size)
	return w
}

func (w *slowWorker) expectOthersGoOn() {
	w.Await("every lane has had its call", 10*time.Second, func() bool { return w.handled == otherLanes && len(w.held) == slowLanes })
}

func (w *slowWorker) mend() {
	w.mended = true
	for _, done := range w.held {
		done(errors.New("the lock was not granted"))
	}
	w.Await("the slow lanes go on", 10*time.Second, func() bool { return w.handled == slowLanes+otherLanes })
}

func TestSlowCallsWithLargeEventsHoldUpNoOtherLane(t *testing.T) {
	w := startSlow(t, 140<<10)
	w.expectOthersGoOn()
	w.mend()
}

func TestSlowCallsHoldAtMost64MiB(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	const size = 1_000_000
	w := startSlow(t, size)
	if w.RunFor(10 * time.Second); len(w.held) <= 32 || len(w.held)*size > 64<<20 {
		t.Errorf("%d calls hold %d bytes each", len(w.held), size)
	}
	w.mend()
}

func TestSlowCallsThatFillAWorkersMemoryHoldUpNoOtherLane(t *testing.T) {
	known.Bug(t)
	startSlow(t, 1_000_000).expectOthersGoOn()
}

func TestLanesThatSlowCallsHoldUpGoToAWorkerWithRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	w := startSlow(t, 1_000_000)
	core, _ := w.Client(2, identity.Worker)
	worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 500, func(call worker.Call, done func(error)) func(wire.Cause) {
		if call.Lane >= slowLanes {
			w.handled += len(call.Events)
		}
		done(nil)
		return nil
	})
	w.Await("the other lanes have had their calls", 20*time.Second, func() bool { return w.handled >= otherLanes })
}
