package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const domainStatement identity.Domain = "tallylog/recovery/2"

// ErrOvertaken is why an admin cannot sign a plan that knows nothing of its last one.
var ErrOvertaken = errors.New("this admin has signed another plan, which this one does not pass")

// Sign adds an admin's signature, in place of any other of its member. The caller gives the last plan that
// this admin signed, if there was one, and must keep this one in its place before anyone sees the signature.
func (p *Plan) Sign(admin *identity.Credential, now time.Time, signed ...*wire.SignedRecovery) error {
	return p.SignKeeping(nil, nil, admin, now, signed...)
}

// SignKeeping also has the recovery keep the last of the serial numbers that the member has revoked, which
// are given end to end, and the reading key in a note from NoteKey.
func (p *Plan) SignKeeping(revoked, keyNote []byte, admin *identity.Credential, now time.Time, signed ...*wire.SignedRecovery) error {
	if revoked = revoked[max(len(revoked)-maxRevokedBytes, 0):]; identity.Rules(p.Statement.GetRules()) < identity.SixthRules {
		revoked, keyNote = nil, nil
	}
	if err := p.checkSerial(now, signed); err != nil {
		return err
	}
	admin, statement := admin.Current(), wire.Encode(p.Statement)
	s := &wire.RecoverySignature{Member: uint32(admin.Member), Certificate: admin.Certificate, Revoked: revoked, ReadingKey: keyNote}
	domain, body := toSign(statement, s)
	signature, err := Eraless(p.Cluster).Sign(admin.Signer, domain, body)
	if err != nil {
		return err
	}
	s.Signature = signature
	if err := checkSignature(p.Cluster, statement, s, now); err != nil {
		return err
	}
	p.signatures = slices.DeleteFunc(p.signatures, func(old *wire.RecoverySignature) bool { return old.GetMember() == s.GetMember() })
	p.signatures = append(p.signatures, s)
	return nil
}

// Signed returns the statement with one good signature of each member that has given one.
func (p *Plan) Signed(now time.Time) *wire.SignedRecovery {
	signed := &wire.SignedRecovery{Statement: wire.Encode(p.Statement), Signatures: p.signatures}
	signed.Signatures = goodSignatures(p.Cluster, signed, now)
	return signed
}

// Authorised returns nil if the admins of a quorum of members have signed. Certificates are judged
// by a clock, since block time stands still while the cluster is stopped.
func Authorised(c *identity.Cluster, r *wire.SignedRecovery, now time.Time) error {
	if len(r.GetSignatures()) > c.Roster().Size() {
		return errors.New("the plan has more signatures than there are members")
	}
	if good := len(goodSignatures(c, r, now)); good < c.Quorum() {
		return fmt.Errorf("the plan has valid signatures of %d members' admins, and needs %d", good, c.Quorum())
	}
	return nil
}

func goodSignatures(c *identity.Cluster, r *wire.SignedRecovery, now time.Time) (good []*wire.RecoverySignature) {
	for _, s := range r.GetSignatures() {
		repeated := slices.ContainsFunc(good, func(other *wire.RecoverySignature) bool { return other.GetMember() == s.GetMember() })
		if !repeated && checkSignature(c, r.GetStatement(), s, now) == nil {
			good = append(good, s)
		}
	}
	return good
}

func checkSignature(c *identity.Cluster, statement []byte, s *wire.RecoverySignature, now time.Time) error {
	peer, err := c.Authenticate(wire.MemberID(s.GetMember()), s.GetCertificate())
	domain, body := toSign(statement, s)
	switch {
	case err != nil:
		return err
	case !peer.Roles.Has(identity.Admin):
		return fmt.Errorf("certificate %s lacks the role admin", peer.Name)
	case !c.Votes(peer.Member):
		return fmt.Errorf("certificate %s is of a member that has no broker", peer.Name)
	case len(s.GetRevoked()) > maxRevokedBytes || len(s.GetRevoked())%serialSize != 0:
		return errors.New("the list of revocations is malformed")
	case len(s.GetReadingKey()) > 0 && len(s.ReadingKey) != noteSize:
		return errors.New("the note of the member's reading key is damaged: copy its file MEMBER.reading-key-note from the member's folder again, or else remove it")
	case !Eraless(c).Verify(peer.Key, domain, body, s.GetSignature()):
		return identity.ErrSignature
	}
	// No stopped cluster could lift a ban, or show that it was lifted. A quorum of signers includes f+1 honest ones anyway.
	return c.WithoutBans().Admits(peer, now.UnixNano())
}
