package worker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Each broker misses a different relay's bundles as its disk fills, and has no room to mend that.
// Later rules hold appends back before that.
func TestAGroupThatFilledEveryDiskDrainsThem(t *testing.T) { fillAndDrain(t, identity.SixthRules) }

func TestAGroupThatHasHeldItsTopicBackDrainsIt(t *testing.T) { fillAndDrain(t, identity.NewestRules) }

func fillAndDrain(t *testing.T, rules identity.Rules) {
	t.Parallel()
	keys := identitytest.New(7, 1, func(c *wire.Cluster) {
		c.Rules = uint32(rules)
		c.Topics[0].Lanes = lanes
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 20, CheckpointBytes: 1 << 20}
	}).Cheap()
	c := &cluster{Cluster: brokertest.Start(t, keys, 1), t: t}
	c.reader, _ = c.Client(0, identity.Reader)
	var events []lane.Fields
	for number := range uint32(lanes) {
		events = append(events, lane.Fields{Lane: lane.ID{Topic: identitytest.TopicID, Number: number}, Value: make([]byte, 5000)})
	}
	for id, n := range c.Nodes {
		n.Kill()
		n.Machine.Disk.SetCapacity(24 << 20)
		c.Restart(wire.Seat(id))
	}
	var writers timers
	for member := range wire.MemberID(7) {

		relay := c.Relay(member)
		for _, slow := range []wire.MemberID{(member + 1) % 7, (member + 2) % 7} {
			c.Cut(relay.Machine, c.Nodes[slow].Machine)
		}
		core, _ := c.Client(member, identity.Producer)
		producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, err error) {
			if err != nil {
				t.Fatal(err)
			}
			// Few are in flight, since all that is resent after a stall must fit on these small disks.
			var flying []producer.Ticket
			writers = append(writers, loop.Every(core.Loop, 2*time.Millisecond, func() {
				if flying = slices.DeleteFunc(flying, isDone); len(flying) == 3 || c.sent == 700 {
					return
				}
				if ticket, full, err := p.Add(nil, events); err == nil && full == nil {
					flying, c.sent = append(flying, ticket), c.sent+1
				}
			}))
		})
	}
	c.writing = &writers
	c.RunFor(5 * time.Second)
	if end := c.describe().Lanes[0].End; end == 0 || end >= uint64(c.sent) {
		t.Fatalf("%d of %d events were appended to a lane, so the disks did not fill", end, c.sent)
	}
	if low := c.Nodes[0].Broker.Status().DiskLow; low != (rules < identity.SeventhRules) {
		t.Fatalf("the disk is full: %v", low)
	}
	c.work(0)
	c.RunFor(10 * time.Second)
	if c.wantEachEventOnce(); c.sent < 700 {
		t.Errorf("appends stopped after %d", c.sent)
	}
}

type timers []loop.Timer

func (ts *timers) Stop() {
	for _, t := range *ts {
		t.Stop()
	}
}

func isDone(ticket producer.Ticket) bool {
	select {
	case <-ticket.Done():
		return true
	default:
		return false
	}
}
