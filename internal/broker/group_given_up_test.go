package broker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// lateFeeds is a network on which what sources say can be held back.
type lateFeeds struct {
	transport.Network
	late bool
}

func (n *lateFeeds) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		h := open(conn)
		receive := h.Receive
		h.Receive = func(f transport.Frame) (func(), error) {
			if n.late && ch.Name == delivery.Channel.Name {
				return nil, nil
			}
			return receive(f)
		}
		return h
	}, failed)
}

// The worker hears that its session has ended before any source tells it of the recovery.
func TestAWorkerWhoseGroupWasGivenUpLearnsThatItsEventsWereLost(t *testing.T) {
	t.Parallel()
	for _, leaves := range []bool{false, true} {
		t.Run(fmt.Sprint("leaves=", leaves), func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 4, keepAll())
			l.RunFor(time.Second)
			l.Nodes[3].Kill()
			next := control.Unchanged(l.Keys.Cluster)
			group := proto.CloneOf(identitytest.New(4, 1).Cluster.Config.Groups[0])
			group.Name = "later"
			next.Groups = append(next.Groups, group)
			l.Carry(next, 0, 1, 2)

			core, process := l.Client(0, identity.Worker)
			network := &lateFeeds{Network: core.Network}
			core.Network = network
			handled, err := 0, error(nil)
			observer := worker.Observer{Stopped: func(e error) { err = e }}
			runner := worker.Run(worker.Config{Client: core, Group: group.Name, Observer: observer}, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
				handled += len(call.Events)
				done(nil)
				return nil
			})
			l.appendMany(2, 100)
			l.Await("the worker has events", 10*time.Second, func() bool { return handled >= 2 })
			l.RunFor(time.Second)
			process.Freeze()
			network.late = true

			l.Restart(3)
			l.wipe(0, 1, 2)
			l.apply(l.plan(3))
			l.Await("every broker votes", 20*time.Second, l.AllVoting)
			if process.Thaw(); leaves {
				runner.Leave()
			}
			if l.RunFor(20 * time.Second); !errors.Is(err, client.ErrHistoryLost) {
				t.Errorf("events that it handled are gone, and it stopped with %v", err)
			}
		})
	}
}
