package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Each has its own reason, so a commit can list only so many. The handler is far quicker than that.
func TestABurstOfRejectionsHoldsUpNoHandoff(t *testing.T) {
	const events = 24 * group.MaxRejections
	for name, leavesAt := range map[string]uint64{"amid them": events / 2, "after them": events} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = 1 }).Cheap(), 1)
			appendCopies(t, c, 0, 1, events, 10)
			var rejected, committed, ahead uint64
			var outcomes []error
			observer := worker.Observer{
				Committed: func(_ *worker.Lane, _, to uint64) { committed = max(committed, to) },
				Stopped:   func(err error) { outcomes = append(outcomes, err) },
			}
			core, _ := c.Client(1, identity.Worker)
			runner := worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
				rejected++
				ahead = max(ahead, rejected-committed)
				done(&worker.Rejection{Offset: call.Offset, Reason: fmt.Sprint("no such account in payment ", call.Offset)})
				return nil
			})
			c.Await("they are rejected", 3*time.Second, func() bool { return rejected >= leavesAt })
			runner.Leave()
			c.Await("it has left", 300*time.Millisecond, func() bool { return len(outcomes) > 0 })
			if !slices.Equal(outcomes, []error{nil}) || committed != rejected || ahead > 2*group.MaxRejections {
				t.Errorf("it left with %v, and committed %d of %d, of which %d waited at once", outcomes, committed, rejected, ahead)
			}
		})
	}
}

// No lane has as many as would make it wait alone, and all of a member's commits share one part of each block.
func TestRejectionsInManyLanesHoldUpNoHandoff(t *testing.T) {
	const lanes, each, limit = 64, 100, 4 * group.MaxRejections
	for name, leavesAt := range map[string]uint64{"amid them": lanes * each / 2, "after them": lanes * each} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes }).Cheap(), 1)
			appendCopies(t, c, 0, lanes, each, 10)
			var rejected, committed, ahead uint64
			var outcomes []error
			observer := worker.Observer{
				Committed: func(_ *worker.Lane, from, to uint64) { committed += to - from },
				Stopped:   func(err error) { outcomes = append(outcomes, err) },
			}
			core, _ := c.Client(1, identity.Worker)
			runner := worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
				rejected++
				ahead = max(ahead, rejected-committed)
				done(&worker.Rejection{Offset: call.Offset, Reason: fmt.Sprintf("%0*d", group.MaxReasonBytes, call.Offset)})
				return nil
			})
			c.Await("they are rejected", 5*time.Second, func() bool { return rejected >= leavesAt })
			runner.Leave()
			c.Await("it has left", time.Second, func() bool { return len(outcomes) > 0 })
			// Beyond the limit, each lane may finish the call in hand, and may have one if it had none.
			if !slices.Equal(outcomes, []error{nil}) || committed != rejected || ahead > limit+2*lanes {
				t.Errorf("it left with %v, and committed %d of %d, of which %d waited at once", outcomes, committed, rejected, ahead)
			}
		})
	}
}
