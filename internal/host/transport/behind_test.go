package transport_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestABrokerThatIsCatchingUpDoesNotBlameACertificateOfAnUnknownMember(t *testing.T) {
	wantNoBlameWhileBehind(t, identitytest.New(4, 1))
}

func TestABrokerThatIsCatchingUpDoesNotBlameANewCAOrALiftedBan(t *testing.T) {
	wantNoBlameWhileBehind(t, identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) { c.Members[4] = identitytest.New(4, 2).Participant(4) }))
	wantNoBlameWhileBehind(t, identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) { c.Members[4].Banned = true }))
}

func wantNoBlameWhileBehind(t *testing.T, before *identitytest.Keys) {
	listener, err := transport.SystemSockets{}.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	after := identitytest.Crowded(4, 1, 1)
	trust, l := identity.NewTrust(before.Cluster), startLoop(t)
	server := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: before.Credential(0, identity.Broker).Current, Listener: listener})
	defer server.Close()
	caller := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(after.Cluster), Credential: after.Credential(4, identity.Worker).Current})
	defer caller.Close()
	anyServer := channel
	anyServer.Server = 0
	server.Serve(l, channel, func(transport.Conn) transport.Handler { return transport.Handler{} })
	for _, behind := range []bool{true, false} {
		trust.Behind.Store(behind)
		refused := make(chan error, 1)
		caller.Dial(l, anyServer, transport.Target{Address: listener.Addr().String()}, nil, func(err error) { refused <- err })
		if err := <-refused; !errors.Is(err, transport.ErrDenied) || errors.Is(err, transport.ErrUnwelcome) == behind {
			t.Errorf("behind is %v, and the caller got: %v", behind, err)
		}
	}
}
