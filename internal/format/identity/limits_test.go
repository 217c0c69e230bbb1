package identity_test

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestALimitCanNameAnOwnGroupFromTheSixthRules(t *testing.T) {
	keys, fifth := identitytest.New(4, 1), identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules) })
	for _, limits := range []identity.Limits{"group:b1/fraud topic:t", "group:b1/* topic:t", "group:b1/fr* topic:t"} {
		holder := keys.Limited(1, identity.Worker, limits)
		if got := holder.Peer.Limits; !got.Allow(identity.KindGroup, "b1/fraud") || got.Allow(identity.KindGroup, "b1-voted") {
			t.Errorf("%q is read as %q", limits, got)
		}
		if _, err := fifth.Cluster.Authenticate(1, holder.Certificate); err == nil || !strings.Contains(err.Error(), "version 6") {
			t.Errorf("the fifth rules say of %q: %v", limits, err)
		}
	}
	for _, unit := range []string{"group:/fraud", "group:b1/", "group:b1/a/b", "group:*/a", "topic:b1/a"} {
		if _, _, err := identity.ParseUnits([]string{"worker", "topic:t", unit}); err == nil {
			t.Errorf("%q is accepted", unit)
		}
	}
}
