package worker_test

import (
	"testing"
	"time"
)

// To a process, a suspension of its machine is a step of the calendar alone.
func TestALeaseEndsWhileTheMachineIsSuspended(t *testing.T) {
	c := start(t, 4, 10*time.Millisecond)
	m := c.settle(1)[0]
	lane := m.held[0]
	for _, node := range c.Nodes {
		node.Freeze()
	}
	if m.process.Machine.Skew += time.Minute; lane.Leased() {
		t.Fatal("the lease outlasted a minute's sleep")
	}
	// One broker answers heartbeats from before the sleep and after it, and the others' old answers stand.
	c.Nodes[0].Thaw()
	for range 100 {
		if c.RunFor(10 * time.Millisecond); lane.Leased() {
			t.Fatal("answers from before the sleep renewed the lease")
		}
	}
	for _, node := range c.Nodes[1:] {
		node.Thaw()
	}
	c.Await("fresh answers renew the lease", time.Second, lane.Leased)
	c.wantEachEventOnce()
}

func TestWorkGoesOnAfterTheCalendarStepsForwardAndBack(t *testing.T) {
	c := start(t, 4, 10*time.Millisecond)
	m := c.settle(1)[0]
	for range 20 {
		m.process.Machine.Skew = time.Hour
		c.RunFor(15 * time.Millisecond)
		m.process.Machine.Skew = 0
		c.RunFor(200 * time.Millisecond)
	}
	c.wantEachEventOnce()
}
