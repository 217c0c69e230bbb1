package identity

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// ErrBrokersKey refuses a revocation that would end a member's own broker.
var ErrBrokersKey = errors.New("brokers' votes count by the key in the configuration: end that with member replace")

// lineage is the end of a serial number, which a renewal keeps. It is the end and not
// the start, so that numbers which another tool counts up from 1 all differ in it.
type lineage [10]byte

const lineageStart = len(Serial{}) - len(lineage{})

func (s Serial) lineage() lineage { return lineage(s[lineageStart:]) }

// Lineage is the part that all numbers of one key share.
func (s Serial) Lineage() []byte { return s[lineageStart:] }

// Serial is a number whose revocation ends every certificate for the key.
func (k PublicKey) Serial() Serial { return Serial(k[:len(Serial{})]) }

// Ends reports whether revoking s would end p.
func (s Serial) Ends(p Peer) bool {
	return s.lineage() == p.Serial.lineage() || s.lineage() == p.Key.Serial().lineage()
}

// KeyRevoked reports whether the peer's member has revoked its certificate, an earlier or
// later renewal of that, or its key. From the fourth rules, only a vote ends a broker's key.
func (c *Cluster) KeyRevoked(p Peer) bool {
	m := &c.members[p.Member]
	if c.Rules() >= FourthRules && p.Roles.Has(Broker) && p.Key == m.broker {
		return false
	}
	return m.lineages[p.Serial.lineage()] || m.lineages[p.Key.Serial().lineage()]
}

// Revoked is KeyRevoked for what is replicated. The first rules know only the certificate itself.
func (c *Cluster) Revoked(p Peer) bool {
	if c.Rules() == FirstRules {
		return c.members[p.Member].revoked[p.Serial]
	}
	return c.KeyRevoked(p)
}

// MostRevoked bounds one member's list.
func (r Rules) MostRevoked() int {
	if r < FourthRules {
		return MaxRevoked
	}
	return 2*MaxRevoked + ReserveRevoked
}

// Issuer returns the key of a member's CA.
func (c *Cluster) Issuer(m wire.MemberID) PublicKey { return c.members[m].issuers[0] }

// HasIssuer reports whether a member's certificates from a CA count.
func (c *Cluster) HasIssuer(m wire.MemberID, ca PublicKey) bool {
	return slices.Contains(c.members[m].issuers, ca)
}

// SharesIssuer reports whether some certificates of a member count in both configurations.
func (c *Cluster) SharesIssuer(other *Cluster, m wire.MemberID) bool {
	return m < min(c.Members(), other.Members()) && c.members[m].sharesIssuer(other.members[m])
}

// Revocations counts revoked certificates. Revoking needs no vote and keeps the
// version, so within one version this only grows.
func (c *Cluster) Revocations() (total uint64) {
	for _, m := range c.members {
		total += uint64(len(m.revoked))
	}
	return total
}

// Amendments counts all that keeps the version, and within one it only grows.
func (c *Cluster) Amendments() uint64 { return c.Revocations() + c.OwnRevision() }

// after reports whether c is a later configuration than old.
func (c *Cluster) after(old *Cluster) bool {
	return cmp.Or(c.Stage().Compare(old.Stage()), cmp.Compare(c.Amendments(), old.Amendments())) > 0
}

// Precedes reports whether config, which has not been checked, claims to be a later configuration than c.
func (c *Cluster) Precedes(config *wire.Cluster) bool {
	own, _ := OwnGroupsOf(config)
	amendments := own.GetRevision()
	for _, m := range config.GetMembers() {
		amendments += uint64(len(m.GetRevoked()))
	}
	return cmp.Or(cmp.Compare(config.GetVersion(), c.Stage().Version), cmp.Compare(amendments, c.Amendments())) > 0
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
