package worker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var errImpatient = errors.New("the time to leave is up")

// leaver holds every lane, and has taken events that it has yet to finish.
type leaver struct {
	*cluster
	*worker.Holder
	network  *lossyNetwork
	held     rejecter
	ended    int    // lanes
	credited uint64 // events, as reported
	stopped  bool
	err      error
}

func startLeaver(t *testing.T) *leaver {
	c := start(t, 4, 40*time.Millisecond)
	core, _ := c.Client(0, identity.Worker)
	l := &leaver{cluster: c, network: &lossyNetwork{Network: core.Network}, held: rejecter{}}
	core.Network = l.network
	observer := worker.Observer{
		Lost:      func(*worker.Lane, wire.Cause) { l.ended++ },
		Committed: func(_ *worker.Lane, from, to uint64) { l.credited += to - from },
		Stopped:   func(err error) { l.stopped, l.err = true, err },
	}
	l.Holder = worker.Hold(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, l.held)
	c.RunFor(2 * time.Second)
	return l
}

// leaveInOutage finishes ten events of each lane and leaves, with no quorum. No result reaches it from then on.
func (l *leaver) leaveInOutage() {
	l.Nodes[2].Freeze()
	l.Nodes[3].Freeze()
	l.RunFor(6 * time.Second)
	l.network.deaf = true
	l.Leave()
	for number := range uint32(lanes) {
		l.held[number].Finish(10)
		l.held[number].Release()
	}
	l.RunFor(8100 * time.Millisecond)
}

// endOutage returns just after the session has ended.
func (l *leaver) endOutage() {
	l.Nodes[2].Thaw()
	l.Nodes[3].Thaw()
	l.Await("the lanes are handed over", time.Second, func() bool { return l.ended == lanes })
	l.RunFor(10 * time.Millisecond)
}

func (l *leaver) wantHandedOver() {
	l.t.Helper()
	if !l.stopped || l.err != nil {
		l.t.Errorf("stopped %v, with %v", l.stopped, l.err)
	}
	for number, info := range l.describe().Lanes {
		if info.Committed != 10 {
			l.t.Errorf("lane %d is committed up to %d", number, info.Committed)
		}
	}
}

func TestALeaveAfterAnOutageWaitsForNoResultThatNobodyWants(t *testing.T) {
	c := start(t, 4, 40*time.Millisecond)
	core, process := c.Client(0, identity.Worker)
	network := &lossyNetwork{Network: core.Network}
	core.Network = network
	m := c.workOn(core, process)
	c.RunFor(2 * time.Second)
	network.deaf = true
	c.RunFor(200 * time.Millisecond)
	c.Nodes[2].Freeze()
	c.Nodes[3].Freeze()
	c.RunFor(time.Second)
	m.Leave()
	c.RunFor(4 * time.Second)
	c.Nodes[2].Thaw()
	c.Nodes[3].Thaw()
	c.Await("the lanes are handed over", time.Second, func() bool { return len(m.held) == 0 })
	if c.RunFor(10 * time.Millisecond); !m.stopped || m.err != nil {
		t.Errorf("stopped %v, with %v", m.stopped, m.err)
	}
	c.work(1)
	c.wantEachEventOnce()
}

func TestALeaveWaitsForNoResultThatCouldReportNothing(t *testing.T) {
	l := startLeaver(t)
	for number := range uint32(lanes) {
		l.held[number].Finish(10)
	}
	l.Await("the commit is reported", 2*time.Second, func() bool { return l.credited == 10*lanes })
	l.leaveInOutage()
	l.endOutage()
	l.wantHandedOver()
}

func TestALeaveReportsItsLastCommitIfTheResultComesInTime(t *testing.T) {
	l := startLeaver(t)
	l.leaveInOutage()
	l.endOutage()
	l.network.deaf = false
	l.Await("it stops", time.Second, func() bool { return l.stopped })
	if l.wantHandedOver(); l.credited != 10*lanes {
		t.Errorf("commits of %d events were reported", l.credited)
	}
}

func TestALeaveThatLacksOnlyResultsWhenItsTimeIsUpSucceeds(t *testing.T) {
	l := startLeaver(t)
	l.leaveInOutage()
	l.endOutage()
	l.StopWaiting(errImpatient)
	l.wantHandedOver()
}

func TestALeaveThatIsNotOrderedWhenItsTimeIsUpFails(t *testing.T) {
	l := startLeaver(t)
	l.leaveInOutage()
	if l.StopWaiting(errImpatient); !errors.Is(l.err, errImpatient) {
		t.Errorf("it stopped with %v", l.err)
	}
}

func TestALeaveThatLostALaneFailsWhenItsTimeIsUp(t *testing.T) {
	l := startLeaver(t)
	l.Leave()
	l.RunFor(9 * time.Second)
	l.network.deaf = true
	for number := range uint32(lanes) {
		if l.held[number].Finish(10); number > 0 {
			l.held[number].Release()
		}
	}
	l.Await("the last lane is taken", 5*time.Second, func() bool { return l.ended == lanes })
	if l.RunFor(100 * time.Millisecond); l.stopped {
		t.Fatal("it did not wait for its results")
	}
	if l.StopWaiting(errImpatient); !errors.Is(l.err, client.ErrFenced) {
		t.Errorf("it stopped with %v", l.err)
	}
}

func TestALeaveThatSucceedsReportsItsLastCommitThoughItsResultIsLate(t *testing.T) {
	l := startLeaver(t)
	l.leaveInOutage()
	l.endOutage()
	l.RunFor(time.Second)
	l.StopWaiting(errImpatient)
	if l.wantHandedOver(); l.credited != 10*lanes {
		t.Errorf("%d events were reported, of %d", l.credited, 10*lanes)
	}
}
