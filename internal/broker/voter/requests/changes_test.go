package requests_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAnExportHasEveryChangeOnceEnoughBrokersShowTheLast(t *testing.T) {
	// Each string is one broker's: the versions whose proofs it shows, or x if it is frozen.
	for name, want := range map[string]struct {
		shown    []string
		exported string // or x if it is refused
	}{
		"no change":               {[]string{"", "", "", "", "", "", ""}, ""},
		"three of seven":          {[]string{"x", "x", "x", "x", "23", "23", "23"}, "23"},
		"two of seven":            {[]string{"x", "x", "x", "x", "x", "23", "23"}, "x"},
		"liars hide the last":     {[]string{"2", "2", "2", "23", "23", "23", "x"}, "23"},
		"liars hide the first":    {[]string{"3", "3", "23", "x", "x", "x", "x"}, "23"},
		"liars show it too early": {[]string{"23", "23", "2", "2", "x", "x", "x"}, "x"},
	} {
		r := newRig()
		var admins []*identity.Credential
		for m := range wire.MemberID(5) {
			admins = append(admins, r.keys.Credential(m, identity.Admin))
		}
		proofs, cluster := map[rune]*wire.MembersChange{}, r.keys.Cluster
		for _, version := range "23" {
			cluster = identitytest.Changed(cluster, func(c *wire.Cluster) {
				c.Members[6].BrokerKey = identitytest.New(7, uint64(version)).Cluster.Member(6).BrokerKey
			})
			proofs[version] = r.approved(t, cluster, r.keys, admins...)
		}
		for id, b := range r.brokers {
			if want.shown[id] == "x" {
				b.Freeze()
				continue
			}
			for _, version := range want.shown[id] {
				b.changes = append(b.changes, proofs[version])
			}
		}
		c, _ := r.client()
		var got []string
		c.Export(identity.NewChain(r.keys.Cluster), 10*time.Second, func(chain *identity.Chain, err error) {
			versions := ""
			for _, p := range chain.Changes() {
				versions += fmt.Sprint(p.Version)
			}
			if errors.Is(err, client.ErrRefused) {
				versions = "x"
			}
			got = append(got, versions)
		})
		if r.RunFor(20 * time.Second); !slices.Equal(got, []string{want.exported}) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
