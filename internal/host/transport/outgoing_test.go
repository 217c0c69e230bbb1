package transport_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestOldKeysAdmitABrokerOnlyUntilAgreementHasPassedTheirChange(t *testing.T) {
	ch := channel
	ch.Callers = identity.Anyone
	s := serve(t, ch)
	ca, err := identity.NewAuthority("bank-2", s.keys.Key("new CA"))
	if err != nil {
		t.Fatal(err)
	}
	next := identitytest.Changed(s.keys.Cluster, func(c *wire.Cluster) {
		c.Members[2].Ca, c.Members[2].BrokerKey = ca.Certificate, s.keys.Key("new broker key").Public().(ed25519.PublicKey)
	})
	old := s.keys.Credential(2, identity.Broker)
	s.trust.SetAgreed(s.keys.Cluster)
	s.trust.Set(next)
	if _, err := s.dial(s.keys.Cluster, old, ch); err != nil {
		t.Errorf("before the change is agreed, the broker gets %v", err)
	}
	if _, err := s.dial(s.keys.Cluster, s.worker(), ch); !errors.Is(err, transport.ErrDenied) {
		t.Errorf("a worker under the old CA gets %v", err)
	}
	s.trust.SetAgreed(next)
	if _, err := s.dial(s.keys.Cluster, old, ch); !errors.Is(err, transport.ErrDenied) {
		t.Errorf("after the change, the old broker gets %v", err)
	}
}
