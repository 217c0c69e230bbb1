package worker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// If the dead broker was a source, another must send the finished events again in order to vouch.
// They need under a second of the link, so the commit should be in time.
func TestHolderOnANarrowLinkCommitsAsItLeavesAfterABrokerDies(t *testing.T) {
	t.Parallel()
	for dead := range 4 {
		t.Run(fmt.Sprint("broker ", dead), func(t *testing.T) {
			t.Parallel()
			leaveOverNarrowLink(t, func(c *brokertest.Cluster) { c.Nodes[dead].Kill() })
		})
	}
}

func TestHolderOnANarrowLinkCommitsAsItLeaves(t *testing.T) {
	t.Parallel()
	leaveOverNarrowLink(t, func(*brokertest.Cluster) {})
}

// leaveOverNarrowLink has a holder finish one event of each backlog and leave, just after the fault.
func leaveOverNarrowLink(t *testing.T, fault func(*brokertest.Cluster)) {
	h := holdBacklogs(t, 64)
	link := h.narrow(500_000)
	fault(h.Cluster)
	h.finishOneEach()
	h.leave()
	ends := map[wire.Cause]int{}
	for number := range h.backlogs {
		ends[h.lost[number]]++
	}
	if h.committed() != h.backlogs || ends[wire.Cause_CAUSE_DEADLINE] > 0 || h.outcome != nil {
		t.Fatalf("%d of %d lanes were committed, and they ended by %v, after %d bytes were sent to the holder, which stopped with %v",
			h.committed(), h.backlogs, ends, link.Received, h.outcome)
	}
}

// The link is too narrow even for the finished events, so the lanes are taken before a new source can vouch.
func TestHolderThatCouldNotCommitAsItLeftSaysSo(t *testing.T) {
	t.Parallel()
	var failures int
	for dead := range 2 {
		h := holdBacklogs(t, 64)
		h.narrow(25_000)
		h.Nodes[dead].Kill()
		h.finishOneEach()
		h.leave()
		if committed := h.committed(); committed < h.backlogs {
			if failures++; !errors.Is(h.outcome, client.ErrUnknown) {
				t.Errorf("%d of %d lanes were committed, and the holder stopped with %v", committed, h.backlogs, h.outcome)
			}
		}
	}
	if failures == 0 {
		t.Error("every commit was in time")
	}
}

func TestRunnerWhoseLaneIsTakenAsItLeavesSaysSo(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	m := c.settle(1)[0]
	m.handle = slowOnce(m.anyLane(), time.Minute)
	c.RunFor(200 * time.Millisecond)
	m.Leave()
	c.Await("it stops", 20*time.Second, func() bool { return m.stopped })
	if !errors.Is(m.err, client.ErrUnknown) || !errors.Is(m.err, client.ErrFenced) {
		t.Errorf("it lost lanes by %v, and stopped with %v", m.losses, m.err)
	}
}

// The backlogs that it goes on fetching must leave room for the finished events.
func TestHolderOnANarrowLinkCommitsAfterABrokerDies(t *testing.T) {
	t.Parallel()
	for dead := range 4 {
		t.Run(fmt.Sprint("broker ", dead), func(t *testing.T) {
			t.Parallel()
			h := holdBacklogs(t, 64)
			h.narrow(500_000)
			h.Nodes[dead].Kill()
			h.finishOneEach()
			h.Await("all is committed within the stall age", 5*time.Second, func() bool { return h.committed() == h.backlogs })
			h.process.Machine.Link.BytesPerSecond = 100_000_000
			h.Await("the backlogs are committed", 10*time.Second, func() (all bool) {
				all = true
				for number := range h.backlogs {
					first, events := h.held[number].Take()
					h.held[number].Finish(first + uint64(len(events)))
					all = all && h.held[number].Committed() == 120
				}
				return all
			})
		})
	}
}

// narrowHolder has 1,024 lanes, and has taken the first events of those that have backlogs.
type narrowHolder struct {
	*brokertest.Cluster
	idleUser
	holder   *worker.Holder
	process  *simhost.Process
	backlogs uint32
	stopped  bool
	outcome  error
}

const narrowLanes = 1024

func holdBacklogs(t *testing.T, backlogs uint32) *narrowHolder {
	c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = narrowLanes }).Cheap(), 1)
	core, process := c.Client(1, identity.Worker)
	h := &narrowHolder{Cluster: c, idleUser: idleUser{map[uint32]*worker.Lane{}, map[uint32]wire.Cause{}}, process: process, backlogs: backlogs}
	observer := worker.Observer{Stopped: func(err error) { h.stopped, h.outcome = true, err }}
	h.holder = worker.Hold(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, h.idleUser)
	c.Await("it has every lane", 10*time.Second, func() bool { return len(h.held) == narrowLanes })
	appendCopies(t, c, 0, backlogs, 120, 5000)
	c.RunFor(time.Second)
	for number := range backlogs {
		if _, events := h.held[number].Take(); len(events) == 0 {
			t.Fatalf("lane %d has no event", number)
		}
	}
	c.RunFor(time.Second)
	return h
}

func (h *narrowHolder) narrow(bytesPerSecond int) *simhost.Link {
	h.process.Machine.Link = &simhost.Link{BytesPerSecond: bytesPerSecond}
	return h.process.Machine.Link
}

func (h *narrowHolder) finishOneEach() {
	for number := range h.backlogs {
		h.held[number].Finish(1)
	}
}

func (h *narrowHolder) leave() {
	h.holder.Leave()
	for number := range uint32(narrowLanes) {
		h.held[number].Release()
	}
	h.Await("the holder stops", time.Minute, func() bool { return h.stopped })
}

func (h *narrowHolder) committed() (lanes uint32) {
	for number := range h.backlogs {
		if h.held[number].Committed() == 1 {
			lanes++
		}
	}
	return lanes
}
