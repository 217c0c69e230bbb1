package broker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The producer has lost no event, but would write to a topic whose id the cluster may now give to another.
func TestAClientLeavesAConfigurationThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	core, _ := l.Client(3, identity.Producer)
	var p *producer.Producer
	producer.Open(producer.Config{Client: core}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
	l.Await("the producer opens", 5*time.Second, func() bool { return p != nil })
	l.RunFor(time.Second)
	l.Nodes[3].Kill()
	next, all := control.Unchanged(l.Keys.Cluster), l.Keys.Cluster.Topic(1).Writers
	next.Topics = append(next.Topics, &wire.Topic{Id: 2, Name: "given-up", Lanes: 1, Writers: all, Readers: all})
	l.Carry(next, 0, 1, 2)
	l.Await("the client has the topic", 10*time.Second, func() bool { return core.Trust.Cluster().Topic(2) != nil })

	l.Restart(3)
	l.wipe(0, 1, 2)
	l.apply(l.plan(3))
	l.Await("the client drops the topic", 30*time.Second, func() bool { return core.Trust.Cluster().Topic(2) == nil })
	closed, err := false, error(nil)
	p.Drain(func(e error) { closed, err = true, e })
	if l.Await("the producer closes", 10*time.Second, func() bool { return closed }); !errors.Is(err, client.ErrHistoryLost) {
		t.Errorf("the producer ended with %v", err)
	}
}
