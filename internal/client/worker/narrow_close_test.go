package worker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// If the dead broker was a source, another must send the finished events again in order to vouch.
// They need under a second of the link, so the commit should be in time.
func TestHolderOnANarrowLinkCommitsAsItLeavesAfterABrokerDies(t *testing.T) {
	known.Bug(t)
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
	const lanes, backlogs = 1024, 64
	c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes }).Cheap(), 1)
	core, process := c.Client(1, identity.Worker)
	u := idleUser{map[uint32]*worker.Lane{}, map[uint32]wire.Cause{}}
	var stopped bool
	var outcome error
	observer := worker.Observer{Stopped: func(err error) { stopped, outcome = true, err }}
	h := worker.Hold(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, u)
	c.Await("it has every lane", 10*time.Second, func() bool { return len(u.held) == lanes })
	appendCopies(t, c, 0, backlogs, 120, 5000)
	c.RunFor(time.Second)
	for number := range uint32(backlogs) {
		if _, events := u.held[number].Take(); len(events) == 0 {
			t.Fatalf("lane %d has no event", number)
		}
	}
	c.RunFor(time.Second)

	link := &simhost.Link{BytesPerSecond: 500_000}
	process.Machine.Link = link
	fault(c)
	for number := range uint32(backlogs) {
		u.held[number].Finish(1)
	}
	h.Leave()
	for number := range uint32(lanes) {
		u.held[number].Release()
	}
	c.Await("the holder stops", time.Minute, func() bool { return stopped })
	ends, committed := map[wire.Cause]int{}, 0
	for number := range uint32(backlogs) {
		ends[u.lost[number]]++
		if u.held[number].Committed() == 1 {
			committed++
		}
	}
	if committed != backlogs || ends[wire.Cause_CAUSE_DEADLINE] > 0 {
		t.Fatalf("%d of %d lanes were committed, and they ended by %v, after %d bytes were sent to the holder, which stopped with %v",
			committed, backlogs, ends, link.Received, outcome)
	}
}
