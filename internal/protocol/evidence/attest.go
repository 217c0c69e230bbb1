package evidence

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainAttestation is for a wire.Attestation.
const DomainAttestation identity.Domain = "tallylog/attestation/1"

// Attestation is what a broker signs to stand by an answer.
func Attestation(query *wire.Query, answer *wire.QueryAnswer) *wire.Attestation {
	q, a := sha256.Sum256(wire.Encode(query)), sha256.Sum256(wire.Encode(answer))
	return &wire.Attestation{Query: q[:], Answer: a[:]}
}

// Attests reports whether one broker stands by an answer, or by the statement that it was asked to renew.
func Attests(c *identity.Cluster, signed *wire.Signed, a *wire.Attested) bool {
	statement := Attestation(a.GetQuery(), a.GetAnswer())
	if old := a.GetQuery().GetRenew(); old != nil && a.GetAnswer().GetRefusal() == nil {
		var err error
		if c, err = c.Opened(old.GetOpening()); err != nil {
			return false
		}
		statement = old.GetStatement()
	}
	return len(soundOf(c, statement, []*wire.Signed{signed})) > 0
}

// soundOf returns, of some untrusted signatures, one for each present voter that has signed a statement.
func soundOf(c *identity.Cluster, statement *wire.Attestation, all []*wire.Signed) (sound []*wire.Signed) {
	body := wire.Encode(statement)
	for _, signed := range all[:min(len(all), 2*identity.MaxSeats)] {
		repeated := slices.ContainsFunc(sound, func(other *wire.Signed) bool { return other.GetBroker() == signed.GetBroker() })
		if !repeated && bytes.Equal(signed.GetBody(), body) && c.Open(DomainAttestation, signed, &wire.Attestation{}) == nil {
			sound = append(sound, signed)
		}
	}
	return sound
}

// Spare returns how many more than f+1 distinct brokers stand by an untrusted answer.
func Spare(c *identity.Cluster, a *wire.Attested) int {
	return len(soundOf(c, Attestation(a.GetQuery(), a.GetAnswer()), a.GetAttestations())) - c.Witnesses()
}

// VerifyAttested returns nil if f+1 distinct brokers stand by an untrusted answer.
func VerifyAttested(c *identity.Cluster, a *wire.Attested) error {
	if Spare(c, a) < 0 {
		return tooFewSigners(c)
	}
	return nil
}

func tooFewSigners(c *identity.Cluster) error {
	return fmt.Errorf("it is not signed by %d brokers of this cluster", c.Witnesses())
}

// OpenRenewal returns c in the era of an untrusted statement, and the signatures that count, if f+1 do.
func OpenRenewal(c *identity.Cluster, r *wire.Renewal) (*identity.Cluster, []*wire.Signed, error) {
	c, err := c.Opened(r.GetOpening())
	if err != nil {
		return nil, nil, err
	}
	sound := soundOf(c, r.GetStatement(), r.GetAttestations())
	if len(sound) < c.Witnesses() {
		return nil, nil, tooFewSigners(c)
	}
	return c, sound, nil
}

// Renew has the present voters sign an answer again, in the era of an opening.
func Renew(c *identity.Cluster, opening []byte, a *wire.Attested, ask func(*wire.Query) (*wire.Attested, error)) error {
	old := &wire.Renewal{Opening: opening, Attestations: a.Attestations, Statement: Attestation(a.Query, a.Answer)}
	renewed, err := ask(&wire.Query{Attest: true, Question: &wire.Query_Renew{Renew: old}})
	if err != nil {
		return err
	}
	// A broker that is down now may have signed before.
	_, both, err := OpenRenewal(c, &wire.Renewal{Opening: opening, Statement: old.Statement, Attestations: slices.Concat(renewed.Attestations, old.Attestations)})
	if err == nil {
		a.Attestations = both
	}
	return err
}

// OpenSeal returns the checkpoint's height and the seal's hash that f+1 present voters have attested, and the era in which they did.
// The rest of the answer is then true too. The caller judges whether a recovery has kept the step.
func OpenSeal(c *identity.Cluster, a *wire.AttestedSeal) (extract.Link, *identity.Era, error) {
	query := a.GetAttested().GetQuery()
	hash, ok := proof.ToHash(a.GetAttested().GetAnswer().GetSeal())
	if !ok || query.GetSealOf() == 0 {
		return extract.Link{}, nil, errors.New("it attests no seal")
	}
	c, err := c.Opened(a.GetOpening())
	if err == nil {
		err = VerifyAttested(c, a.Attested)
	}
	if err != nil {
		return extract.Link{}, nil, err
	}
	return extract.Link{Height: query.Height, Hash: hash}, c.Era(), nil
}
