package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const domainStatement identity.Domain = "tallylog/recovery/1"

// maxAhead allows for clocks that differ, and is less than a second disaster and its plan take.
const maxAhead = 30 * time.Second

// Sign adds an admin's signature, in place of any other of its member. It refuses a plan from the future,
// since a later recovery from the same disks could have only its date to show that it is later.
func (p *Plan) Sign(admin *identity.Credential, now time.Time) error {
	if made := p.Made(); made.After(now.Add(maxAhead)) {
		return fmt.Errorf("the brokers' clocks date the plan %s, which is %v ahead of this machine's clock: set the wrong clocks right, and make a new plan",
			made.UTC().Format(time.RFC3339), made.Sub(now).Round(time.Second))
	}
	admin, statement := admin.Current(), wire.Encode(p.Statement)
	signature, err := p.Cluster.Sign(admin.Signer, domainStatement, statement)
	if err != nil {
		return err
	}
	s := &wire.RecoverySignature{Member: uint32(admin.Member), Certificate: admin.Certificate, Signature: signature}
	if err := checkSignature(p.Cluster, statement, s, now); err != nil {
		return err
	}
	if err := p.checkIssuer(s); err != nil {
		return err
	}
	p.signatures = slices.DeleteFunc(p.signatures, func(old *wire.RecoverySignature) bool { return old.GetMember() == s.GetMember() })
	p.signatures = append(p.signatures, s)
	return nil
}

// Signed returns the statement with one good signature of each member that has given one.
func (p *Plan) Signed(now time.Time) *wire.SignedRecovery {
	statement := wire.Encode(p.Statement)
	counted := slices.DeleteFunc(slices.Clone(p.signatures), func(s *wire.RecoverySignature) bool { return p.checkIssuer(s) != nil })
	return &wire.SignedRecovery{Statement: statement, Signatures: goodSignatures(p.Cluster, statement, counted, now)}
}

// Authorised returns nil if the admins of n-f members have signed. Certificates are judged
// by a clock, since block time stands still while the cluster is stopped.
func Authorised(c *identity.Cluster, r *wire.SignedRecovery, now time.Time) error {
	if len(r.GetSignatures()) > c.Roster().Size() {
		return errors.New("the plan has more signatures than there are members")
	}
	if good := len(goodSignatures(c, r.GetStatement(), r.GetSignatures(), now)); good < c.Quorum() {
		return fmt.Errorf("the plan has valid signatures of %d members' admins, and needs %d", good, c.Quorum())
	}
	return nil
}

func goodSignatures(c *identity.Cluster, statement []byte, all []*wire.RecoverySignature, now time.Time) (good []*wire.RecoverySignature) {
	for _, s := range all {
		repeated := slices.ContainsFunc(good, func(other *wire.RecoverySignature) bool { return other.GetMember() == s.GetMember() })
		if !repeated && checkSignature(c, statement, s, now) == nil {
			good = append(good, s)
		}
	}
	return good
}

func checkSignature(c *identity.Cluster, statement []byte, s *wire.RecoverySignature, now time.Time) error {
	peer, err := c.Authenticate(wire.MemberID(s.GetMember()), s.GetCertificate())
	switch {
	case err != nil:
		return err
	case !peer.Roles.Has(identity.Admin):
		return fmt.Errorf("certificate %s lacks the role admin", peer.Name)
	case !c.Votes(peer.Member):
		return fmt.Errorf("the member of certificate %s has no seat", peer.Name)
	case !c.Verify(peer.Key, domainStatement, statement, s.GetSignature()):
		return identity.ErrSignature
	}
	// No stopped cluster could lift a ban, or show that it was lifted. The n-f signers include f+1 honest ones anyway.
	return c.WithoutBans().Admits(peer, now.UnixNano())
}
