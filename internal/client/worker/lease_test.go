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

// Its heartbeat may have been at any time in the period before.
func TestLanesLeaveALostSiteWithinTwoSecondsAndAfterTheLease(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) {
			c := start(t, 4, 50*time.Millisecond)
			members := c.settle(3)
			c.RunFor(time.Second + phase)
			lost, others := members[0], members[1:]
			held := lost.held[lost.anyLane()]
			c.Partition(c.Nodes[0].Machine, lost.process.Machine)
			c.Await("the lanes move", 1800*time.Millisecond, func() bool { return len(others[0].held)+len(others[1].held) == lanes })
			if held.Leased() {
				t.Error("the lost worker's lease has outlasted its session")
			}
			c.wantUndisturbed(others...)
		})
	}
}

func TestAWorkerMayPauseForMostOfItsTimeoutWithOrWithoutItsMembersBroker(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*cluster){
		"with":      func(*cluster) {},
		"just dead": func(c *cluster) { c.Nodes[1].Kill(); c.RunFor(50 * time.Millisecond) },
		"frozen":    func(c *cluster) { c.Nodes[1].Freeze(); c.RunFor(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 4, 50*time.Millisecond)
			members := c.settle(2)
			c.RunFor(4 * time.Second)
			before(c)
			members[1].process.Freeze()
			c.RunFor(2 * time.Second)
			members[1].process.Thaw()
			c.RunFor(2 * time.Second)
			c.wantUndisturbed(members...)
		})
	}
}

// In the end, each answer is read four seconds after its heartbeat was sent.
func TestAWorkerThatRunsSecondsLateKeepsItsLease(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	m := c.settle(1)[0]
	var lapsed time.Duration
	for range 200 {
		m.process.Machine.Latency = min(m.process.Machine.Latency+20*time.Millisecond, 2*time.Second)
		if c.RunFor(100 * time.Millisecond); !m.held[0].Leased() {
			lapsed += 100 * time.Millisecond
		}
	}
	if lapsed > 300*time.Millisecond { // its first late answer finds it with a short one
		t.Errorf("it had no lease for %v", lapsed)
	}
	c.wantUndisturbed(m)
}
