package identity_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestARevocationEndsEveryCertificateOfTheKeyAndNoOther(t *testing.T) {
	keys := identitytest.New(4, 1)
	reissue := func(p identity.Peer) identity.Peer {
		p.NotAfter -= 1e9
		der, err := keys.Authority(1).Issue(p)
		if err == nil {
			p, err = keys.Cluster.Authenticate(1, der)
		}
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	first, other := keys.Credential(1, identity.Reader).Peer, keys.Credential(1, identity.Reader).Peer
	renewed := reissue(first)
	unrelated := reissue(identity.Peer{Name: first.Name, Roles: first.Roles, Key: first.Key, NotAfter: renewed.NotAfter})
	if renewed.Serial == first.Serial {
		t.Error("a renewal has the serial number of the first certificate")
	}
	for name, test := range map[string]struct {
		revoked identity.Serial
		ends    []identity.Peer
	}{
		"the first":   {first.Serial, []identity.Peer{first, renewed, reissue(renewed)}},
		"the renewal": {renewed.Serial, []identity.Peer{first, renewed}},
		"the key":     {first.Key.Serial(), []identity.Peer{first, renewed, unrelated}},
	} {
		c := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Members[1].Revoked = [][]byte{test.revoked[:]} })
		for _, p := range test.ends {
			if c.Admits(p, 1) == nil {
				t.Errorf("revoking %s leaves certificate %s admitted", name, p.Serial)
			}
		}
		if err := c.Admits(other, 1); err != nil {
			t.Errorf("revoking %s ends another key: %v", name, err)
		}
	}
}
