package transport_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestARevokedKeyCannotConnectUnderTheFirstRules(t *testing.T) {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = 0 })
	peer, now := keys.Credential(1, identity.Producer).Peer, time.Unix(1, 0)
	serial := peer.Key.Serial()
	c := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Members[1].Revoked = [][]byte{serial[:]} })
	if err := transport.Admit(c, peer, identity.Producer, now); !errors.Is(err, transport.ErrDenied) {
		t.Errorf("the connection got %v", err)
	}
	if err := c.Admits(peer, now.UnixNano()); err != nil {
		t.Errorf("executing a block under the first rules has changed: %v", err)
	}
}
