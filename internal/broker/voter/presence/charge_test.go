package presence_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// A connection that names another worker and then its own again is sent the whole assignment anew.
func TestAskingForAnAssignmentCostsItsSize(t *testing.T) {
	b := newBroker(t, func(c *wire.Cluster) { c.Topics[0].Lanes = identity.MaxLanes })
	credential := b.keys.Credential(1, identity.Worker)
	worker := b.join(credential)
	c := b.call(credential, worker)
	b.decide(blockPeriod)
	loop.Every(c.Loop, time.Millisecond, func() {
		transport.Send(c.conn, &wire.Heartbeat{Worker: worker + 1})
		transport.Send(c.conn, &wire.Heartbeat{Worker: worker})
	})
	if b.decide(time.Second); len(c.versions) < 10 || len(c.versions) > 300 {
		t.Errorf("%d assignments of %d lanes were sent in a second", len(c.versions), identity.MaxLanes)
	}
}

func TestAWorkersManyConnectionsDoNotMultiplyItsAssignments(t *testing.T) {
	b := newBroker(t)
	credential := b.keys.Credential(1, identity.Worker)
	var callers []*caller
	for range 50 {
		callers = append(callers, b.call(credential, 1))
		b.world.RunFor(time.Millisecond)
	}
	impostor := b.call(b.keys.Credential(2, identity.Worker), 1)
	b.decide(blockPeriod)
	for range 2 {
		b.join(credential)
	}
	b.world.RunFor(10 * time.Millisecond)
	pushed := 0
	for _, c := range callers {
		pushed += len(c.versions)
	}
	if newest := callers[len(callers)-1]; pushed != 2 || len(newest.versions) != 2 || len(impostor.versions) > 0 {
		t.Errorf("two assignments were pushed %d times, and the newest connection got %v", pushed, newest.versions)
	}
}
