package identity

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/wire"
)

// Issuer returns the key of a member's CA.
func (c *Cluster) Issuer(m wire.MemberID) PublicKey { return c.members[m].ca }

// Revocations counts revoked certificates. Revoking needs no vote and keeps the
// version, so within one version this only grows.
func (c *Cluster) Revocations() (total uint64) {
	for _, m := range c.members {
		total += uint64(len(m.revoked))
	}
	return total
}

// after reports whether c is a later configuration than old.
func (c *Cluster) after(old *Cluster) bool {
	return cmp.Or(cmp.Compare(c.Version(), old.Version()), cmp.Compare(c.Revocations(), old.Revocations())) > 0
}

// Revoking returns the same version with more of each member's serial numbers revoked.
func (c *Cluster) Revoking(serials func(wire.MemberID) [][]byte) (*Cluster, error) {
	config := proto.CloneOf(c.Config)
	for i, m := range config.Members {
		m.Revoked = append(m.Revoked, serials(wire.MemberID(i))...)
		slices.SortFunc(m.Revoked, bytes.Compare)
		m.Revoked = slices.CompactFunc(m.Revoked, bytes.Equal)
	}
	return c.Next(config)
}
