package transport

import (
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Welcome authenticates a member's certificate, and admits it as AdmitUnder does.
func Welcome(trust *identity.Trust, member wire.MemberID, der []byte, roles identity.Roles, now time.Time) (identity.Peer, error) {
	peer, err := trust.Cluster().Authenticate(member, der)
	if outgoing := trust.Outgoing(); err != nil && outgoing != nil {
		peer, err = outgoing.Authenticate(member, der)
	}
	if err != nil {
		return peer, fmt.Errorf("%w: %w", ErrDenied, err)
	}
	return peer, AdmitUnder(trust, peer, roles, now)
}

// AdmitUnder is Admit for the newest configuration. It also admits a broker of the outgoing one.
func AdmitUnder(trust *identity.Trust, peer identity.Peer, roles identity.Roles, now time.Time) error {
	err := Admit(trust.Cluster(), peer, roles, now)
	if outgoing := trust.Outgoing(); err != nil && outgoing != nil && peer.Roles.Has(identity.Broker) && Admit(outgoing, peer, roles, now) == nil {
		return nil
	}
	return err
}

// ownCA returns the CA by which a process names its member. Peers that have not seen the proof know only the outgoing one.
func ownCA(trust *identity.Trust, credential *identity.Credential) []byte {
	cluster := trust.Cluster()
	if outgoing := trust.Outgoing(); outgoing != nil && credential.Member < outgoing.Members() && outgoing.Issuer(credential.Member) == credential.Peer.Issuer {
		cluster = outgoing
	}
	return cluster.Member(credential.Member).GetCa()
}
