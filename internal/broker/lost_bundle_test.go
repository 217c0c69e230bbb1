package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// deaf is a network on which a broker misses some frames.
type deaf struct {
	transport.Network
	misses func(transport.Channel, transport.Frame) bool
}

func (n deaf) opener(ch transport.Channel, open transport.Opener) transport.Opener {
	return func(c transport.Conn) transport.Handler {
		h := open(c)
		if receive := h.Receive; receive != nil {
			h.Receive = func(f transport.Frame) (func(), error) {
				if n.misses(ch, f) {
					return nil, nil
				}
				return receive(f)
			}
		}
		return h
	}
}

func (n deaf) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, n.opener(ch, open))
}

func (n deaf) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, n.opener(ch, open), failed)
}

// splitBlock has an event acknowledged, and leaves two of four brokers on empty disks. Of
// the others, one has only the lock on the event's block, and one has only its bundle.
func splitBlock(t *testing.T) (l *loaded, locker, holder wire.Seat) {
	l = startLoaded(t, 4, keepAll())
	hiding := false
	locker, holder = 2, 3
	for _, id := range []wire.Seat{locker, holder} {
		l.Nodes[id].Kill()
		l.Restart(id, func(cfg *broker.Config) {
			cfg.Network = deaf{cfg.Network, func(ch transport.Channel, f transport.Frame) bool {
				var frame wire.OrderFrame
				if !hiding || ch.Name != order.Channel.Name || wire.Decode(f.Head, &frame) != nil {
					return hiding && id == locker && (ch.Name == channel.Stream.Name || ch.Name == pull.Channel.Name)
				}
				claim, err := agree.Peek(frame.GetAgreement())
				return frame.GetDecisions() != nil || err == nil && (id == holder || claim.Kind == agree.Accept)
			}}
		})
		l.RunFor(2 * time.Second)
	}
	l.appendMany(3, 100)
	l.RunFor(50 * time.Millisecond)
	hiding = true
	l.appendMany(1, 100)
	for _, n := range l.Nodes {
		n.Kill()
	}
	l.Nodes[0].Machine.Disk.Wipe()
	l.Nodes[1].Machine.Disk.Wipe()
	return l, locker, holder
}

// Two of four brokers are lost, so a recovery must lose nothing.
func TestABlockIsKeptThoughItsLockAndItsBundleAreAtBrokersThatCannotReachEachOther(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		t.Run(fmt.Sprint("cut=", cut), func(t *testing.T) {
			l, locker, holder := splitBlock(t)
			if cut {
				l.Cut(l.Nodes[locker].Machine, l.Nodes[holder].Machine)
				l.Cut(l.Nodes[holder].Machine, l.Nodes[locker].Machine)
			}
			for id := range wire.Seat(4) {
				l.Restart(id)
			}
			l.RunFor(3 * time.Second)
			l.plan(3) // which starts the search
			l.RunFor(3 * time.Second)
			plan := l.plan(3)
			if !slices.Equal(plan.Whole(), []wire.Seat{locker, holder}) || len(plan.Searching()) > 0 || plan.Statement.GetGiveUp() != cut {
				t.Fatalf("%v are whole, %v are searching, and the plan is %v", plan.Whole(), plan.Searching(), plan.Statement.GetGiveUp())
			}
			l.apply(plan)
			if l.RunFor(30 * time.Second); cut && !slices.Equal(l.plan(0).Awaiting(holder), []wire.Seat{locker}) {
				t.Errorf("broker %d does not say that it waits for broker %d", locker, holder)
			}
			l.Heal()
			l.expectRecovered(0) // which counts the events
		})
	}
}
