package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

func TestAStandbyHasNoSourcesUntilItGetsALane(t *testing.T) {
	t.Parallel()
	const lanes, enough = 64, 72
	c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes }).Cheap(), 1)
	work := func(member int, handled *int) *simhost.Process {
		core, process := c.Client(wire.MemberID(member%4), identity.Worker)
		worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
			*handled += len(call.Events)
			core.Loop.Post(func() { done(nil) })
			return nil
		})
		return process
	}
	var first []*simhost.Process
	for i := range enough {
		first = append(first, work(i, new(int)))
	}
	c.RunFor(3 * time.Second)
	handled := 0
	standby := work(0, &handled)
	c.RunFor(5 * time.Second)
	for member := range wire.MemberID(4) {
		if frames := standby.Usage.With(simhost.Party{Channel: delivery.Channel.Name, Member: member}).Frames; frames > 0 {
			t.Errorf("source %d sent it %d frames", member, frames)
		}
	}

	for _, process := range first {
		process.Kill()
	}
	core, _ := c.Client(0, identity.Producer)
	producer.Open(producer.Config{Client: core}, time.Second, func(p *producer.Producer, err error) {
		for number := uint32(0); err == nil && number < lanes; number++ {
			_, _, err = p.Add(nil, []lane.Fields{statetest.Event(number, "payment")})
		}
		if err != nil {
			t.Error(err)
		}
	})
	c.Await("it takes over", 2*time.Second, func() bool { return handled == lanes })
}
