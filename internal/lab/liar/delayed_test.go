package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func TestADelayedStepRunsNeitherAfterCloseNorAfterClosed(t *testing.T) {
	for closesAt, want := range map[string][]string{"": {"a", "b", "closed"}, "a": {"a", "closed"}} {
		w, keys := simhost.New(1), identitytest.New(4, 1).Cheap()
		trust := identity.NewTrust(keys.Cluster)
		server := w.Machine(keys.Cluster.Member(0).Address).Start(trust, keys.Credential(0, identity.Broker))
		var got []string
		liar.Delayed(server.Network, time.Second).Serve(server.Loop, channel.Presence, func(c transport.Conn) transport.Handler {
			return transport.Handler{
				Receive: func(f transport.Frame) (func(), error) {
					return func() {
						if got = append(got, string(f.Head)); string(f.Head) == closesAt {
							c.Close()
						}
					}, nil
				},
				Closed: func(error) { got = append(got, "closed") },
			}
		})
		client := w.Machine("client").Start(trust, keys.Credential(1, identity.Worker))
		client.Network.Dial(client.Loop, channel.Presence, transport.BrokerOf(keys.Cluster, 0), func(c transport.Conn) transport.Handler {
			c.Send([]byte("a"))
			c.Send([]byte("b"))
			c.Close()
			return transport.Handler{}
		}, func(err error) { t.Fatal(err) })
		if w.RunFor(time.Second); len(got) > 0 {
			t.Errorf("%v came early", got)
		}
		if w.RunFor(time.Second); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
