package transport_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestABrokerThatIsCatchingUpDoesNotBlameACertificateOfAnUnknownMember(t *testing.T) {
	listener, err := transport.SystemSockets{}.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	before, after := identitytest.New(4, 1), identitytest.Crowded(4, 1, 1)
	trust, l := identity.NewTrust(before.Cluster), startLoop(t)
	server := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: before.Credential(0, identity.Broker).Current, Listener: listener})
	defer server.Close()
	caller := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(after.Cluster), Credential: after.Credential(4, identity.Worker).Current})
	defer caller.Close()
	anyServer := channel
	anyServer.Server = 0
	for _, behind := range []bool{true, false} {
		trust.Behind.Store(behind)
		refused := make(chan error, 1)
		caller.Dial(l, anyServer, transport.Target{Address: listener.Addr().String()}, nil, func(err error) { refused <- err })
		if err := <-refused; !errors.Is(err, transport.ErrDenied) || errors.Is(err, transport.ErrUnwelcome) == behind {
			t.Errorf("behind is %v, and the caller got: %v", behind, err)
		}
	}
}
