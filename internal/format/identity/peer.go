package identity

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Roles is a set of things that a certificate's holder may do.
type Roles uint8

// The values are part of the wire and disk formats.
const (
	Broker Roles = 1 << iota
	Relay
	Producer
	Worker
	Reader
	Admin
	Archiver

	// Clients is every role of a program that uses the log, or of an operator.
	Clients = Producer | Worker | Reader | Admin
	// Anyone is for channels that every role may call. No certificate holds it.
	Anyone = Broker | Relay | Clients | Archiver
)

var roleNames = []string{"broker", "relay", "producer", "worker", "reader", "admin", "archiver"}

// Has reports whether r holds any of the given roles.
func (r Roles) Has(anyOf Roles) bool { return r&anyOf != 0 }

// Names lists the roles as certificates and commands spell them.
func (r Roles) Names() []string {
	var names []string
	for i, name := range roleNames {
		if r.Has(1 << i) {
			names = append(names, name)
		}
	}
	return names
}

func (r Roles) String() string { return strings.Join(r.Names(), ",") }

// ParseRoles accepts the sets that one certificate may hold.
func ParseRoles(names []string) (Roles, error) {
	var roles Roles
	for _, name := range names {
		i := slices.Index(roleNames, name)
		if i < 0 {
			return 0, fmt.Errorf("unknown role %.40q: the roles are %s", name, Anyone)
		}
		roles |= 1 << i
	}
	if roles == 0 {
		return 0, errors.New("a certificate needs a role")
	}
	// A ban spares brokers, so a client must not be able to pass for one.
	if roles.Has(Broker) && roles.Has(Clients|Archiver) {
		return 0, errors.New("a broker's certificate cannot hold a client's role")
	}
	return roles, nil
}

// Serial numbers a certificate among those of its CA.
type Serial [16]byte

func (s Serial) String() string { return hex.EncodeToString(s[:]) }

// Peer is what a member's CA certified.
type Peer struct {
	Member wire.MemberID
	Roles  Roles
	Limits Limits
	Key    PublicKey
	Name   string
	Serial Serial
	// Issuer is the CA's key, so that replacing the CA ends all that it certified.
	Issuer              PublicKey
	NotBefore, NotAfter int64
}

// Wire is the form that snapshots keep.
func (p Peer) Wire() *wire.CertifiedPeer {
	return &wire.CertifiedPeer{
		Member: uint32(p.Member), Roles: uint32(p.Roles), Limits: string(p.Limits), Key: p.Key[:], Name: p.Name,
		Serial: p.Serial[:], Issuer: p.Issuer[:], NotBefore: p.NotBefore, NotAfter: p.NotAfter,
	}
}

// PeerFromWire undoes Wire. It checks nothing, so it is for trusted snapshots only.
func PeerFromWire(w *wire.CertifiedPeer) Peer {
	p := Peer{
		Member: wire.MemberID(w.GetMember()), Roles: Roles(w.GetRoles()), Limits: Limits(w.GetLimits()), Name: w.GetName(),
		NotBefore: w.GetNotBefore(), NotAfter: w.GetNotAfter(),
	}
	copy(p.Key[:], w.GetKey())
	copy(p.Serial[:], w.GetSerial())
	copy(p.Issuer[:], w.GetIssuer())
	return p
}

// Admits says why an authenticated peer is not welcome at a time, if it is not.
// A banned member's broker is admitted; callers must refuse its embedded relay.
func (c *Cluster) Admits(p Peer, now int64) error {
	m := c.Member(p.Member)
	switch {
	case m == nil || !slices.Contains(c.members[p.Member].issuers, p.Issuer):
		return fmt.Errorf("certificate %s is not from the current CA of member %d", p.Name, p.Member)
	case m.Left && (c.Gone(p.Member) || !p.Roles.Has(Broker)):
		return fmt.Errorf("member %s %w", m.Name, ErrLeft)
	case p.Roles.Has(Broker|Relay) && !c.Votes(p.Member) && c.roster.RunnerAt(c.roster.attended) != p.Member:
		return fmt.Errorf("member %s has no seat, so it runs no broker or relay", m.Name)
	case c.Revoked(p):
		return fmt.Errorf("certificate %s of member %s is revoked", p.Name, m.Name)
	case c.Rules() >= FourthRules && c.Replaced(p):
		return fmt.Errorf("certificate %s is not for the present broker key of member %s", p.Name, m.Name)
	case m.Banned && !p.Roles.Has(Broker):
		return fmt.Errorf("the clients and relays of member %s are banned", m.Name)
	case p.Limits != "" && c.Rules() < ThirdRules:
		return fmt.Errorf("certificate %s is limited, which takes version %d of the rules: the cluster needs an upgrade", p.Name, ThirdRules)
	case p.Roles.Has(Archiver) && c.Rules() < FifthRules:
		return fmt.Errorf("certificate %s has the role archiver, which takes version %d of the rules: the cluster needs an upgrade", p.Name, FifthRules)
	}
	return p.ValidAt(now)
}

// Replaced reports whether p is certified as a broker, for another key than the configuration names.
// A member may keep its CA when it replaces that key.
func (c *Cluster) Replaced(p Peer) bool {
	return p.Roles.Has(Broker) && p.Key != c.members[p.Member].broker
}

// ValidAt checks only the certificate's dates.
func (p Peer) ValidAt(now int64) error {
	switch {
	case now < p.NotBefore:
		return fmt.Errorf("certificate %s is not valid before %s: check the clocks", p.Name, date(p.NotBefore))
	case now > p.NotAfter:
		return fmt.Errorf("certificate %s expired at %s: run tallylog cert renew", p.Name, date(p.NotAfter))
	}
	return nil
}

func date(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339) }
