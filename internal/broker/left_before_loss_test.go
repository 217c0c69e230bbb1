package broker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// lostResults loses the replies that have results while lost is set.
type lostResults struct {
	transport.Network
	lost bool
}

func (n *lostResults) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		h := open(conn)
		receive := h.Receive
		h.Receive = func(f transport.Frame) (func(), error) {
			var reply wire.FrontReply
			if n.lost && ch.Name == channel.Request.Name && wire.Decode(f.Head, &reply) == nil && reply.Result != nil {
				return nil, nil
			}
			return receive(f)
		}
		return h
	}, failed)
}

// Its first check of the history has passed by then.
func TestAWorkerThatAwaitsItsLastResultLearnsThatItsEventsWereLost(t *testing.T) {
	t.Parallel()
	for _, timeIsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("time is up=", timeIsUp), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Groups = keepAll(), identitytest.New(4, 1).Cluster.Config.Groups })
			core, _ := l.Client(0, identity.Worker)
			network := &lostResults{Network: core.Network}
			core.Network = network
			held, handled, stopped, err := 0, 0, false, error(nil)
			runner := worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: worker.Observer{
				Granted:   func(*worker.Lane) { held++ },
				Lost:      func(*worker.Lane, wire.Cause) { held-- },
				Committed: func(*worker.Lane, uint64, uint64) {},
				Stopped:   func(e error) { stopped, err = true, e },
			}}, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
				handled += len(call.Events)
				done(nil)
				return nil
			})
			l.RunFor(time.Second)
			l.Nodes[3].Kill()
			network.lost = true
			l.appendMany(2, 100)
			l.Await("the worker has events", 10*time.Second, func() bool { return handled >= 2 })
			runner.Leave()
			l.Await("its lanes are handed over", 5*time.Second, func() bool { return held == 0 })
			l.RunFor(100 * time.Millisecond)

			l.Restart(3)
			l.wipe(0, 1, 2)
			l.apply(l.plan(3))
			l.Await("it hears of the recovery", 20*time.Second, func() bool { return core.Recoveries().Term() > 0 })
			if stopped {
				t.Fatalf("it did not wait for its result, and stopped with %v", err)
			}
			if timeIsUp {
				runner.StopWaiting(client.ErrUnknown)
			}
			if l.RunFor(10 * time.Second); !errors.Is(err, client.ErrHistoryLost) {
				t.Errorf("events that it handled are gone, and it stopped with %v", err)
			}
		})
	}
}
