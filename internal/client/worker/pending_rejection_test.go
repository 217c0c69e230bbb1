package worker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Each lane is wanted back during its first call, which rejects an event for a reason that does not repeat.
func TestARejectionInMidBatchOutlastsAnOrderlyHandoff(t *testing.T) {
	for _, cause := range []wire.Cause{wire.Cause_CAUSE_LEAVE, wire.Cause_CAUSE_BALANCE} {
		t.Run(cause.String(), func(t *testing.T) {
			const rejected = 5
			c := start(t, 4, 50*time.Millisecond)
			c.RunFor(time.Second)
			m := c.work(0)
			m.handle = func(call worker.Call) (time.Duration, error) {
				if call.Offset == 0 && len(call.Events) > rejected {
					return time.Second, &worker.Rejection{Offset: rejected, Reason: "not now"}
				}
				return 0, nil
			}
			c.Await("each lane has a call", 5*time.Second, func() bool { return len(m.calls) == lanes })
			if c.work(1); cause == wire.Cause_CAUSE_LEAVE {
				m.Leave()
			}
			c.RunFor(3 * time.Second)
			if skipped, repeated := c.drain(); skipped != lanes || repeated > 0 {
				t.Errorf("%d events were passed, not %d, and %d repeated", skipped, lanes, repeated)
			}
			for number, handled := range c.handled {
				if handled[rejected] > 0 {
					t.Errorf("lane %d's rejected event was handled", number)
				}
			}
			if len(m.losses) == 0 || slices.ContainsFunc(m.losses, func(c wire.Cause) bool { return c != cause }) || m.err != nil {
				t.Errorf("it lost lanes by %v, and stopped with %v", m.losses, m.err)
			}
		})
	}
}

// So many lanes fail on the event before a rejected one that some give their events up, and fetch them again.
func TestARejectionInMidBatchOutlastsARefetch(t *testing.T) {
	t.Parallel()
	const lanes, stuck, events = 1024, 80, 3
	c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes }).Cheap(), 1)
	appendCopies(t, c, 0, stuck, events, 50<<10)
	// Lanes that a running worker inherits begin with more credit than their share, so several events come at once.
	first, process := c.Client(1, identity.Worker)
	worker.Run(worker.Config{Client: first, Group: identitytest.Group}, 500, func(worker.Call, func(error)) func(wire.Cause) { return nil })
	c.RunFor(time.Second)
	process.Freeze()
	core, _ := c.Client(1, identity.Worker)
	failing, rejected, handled := true, map[uint32]bool{}, map[uint32][]uint64{}
	worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 500, func(call worker.Call, done func(error)) func(wire.Cause) {
		switch {
		case !rejected[call.Lane] && call.Offset == 0 && len(call.Events) > 1:
			rejected[call.Lane] = true
			done(&worker.Rejection{Offset: 1, Reason: "not now"})
		case failing:
			done(errDatabase)
		default:
			for i := range call.Events {
				handled[call.Lane] = append(handled[call.Lane], call.Offset+uint64(i))
			}
			done(nil)
		}
		return nil
	})
	c.RunFor(500 * time.Millisecond)
	process.Kill()
	c.RunFor(3 * time.Second)
	failing = false
	if c.RunFor(5 * time.Second); len(rejected) <= stuck/2 {
		t.Fatalf("only %d lanes had an event rejected", len(rejected))
	}
	for number := range rejected {
		if !slices.Equal(handled[number], []uint64{0, 2}) {
			t.Errorf("lane %d had the offsets %v handled", number, handled[number])
		}
	}
}
