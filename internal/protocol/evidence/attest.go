package evidence

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainAttestation is for a wire.Attestation.
const DomainAttestation identity.Domain = "tallylog/attestation/1"

// Attestation is what a broker signs to stand by an answer.
func Attestation(query *wire.Query, answer *wire.QueryAnswer) *wire.Attestation {
	q, a := sha256.Sum256(wire.Encode(query)), sha256.Sum256(wire.Encode(answer))
	return &wire.Attestation{Query: q[:], Answer: a[:]}
}

// Attests reports whether one broker stands by an answer.
func Attests(c *identity.Cluster, signed *wire.Signed, a *wire.Attested) bool {
	return bytes.Equal(signed.GetBody(), wire.Encode(Attestation(a.GetQuery(), a.GetAnswer()))) &&
		c.Open(DomainAttestation, signed, &wire.Attestation{}) == nil
}

// VerifyAttested returns nil if f+1 distinct brokers stand by an untrusted answer.
func VerifyAttested(c *identity.Cluster, a *wire.Attested) error {
	signers, all := map[uint32]bool{}, a.GetAttestations()
	for _, signed := range all[:min(len(all), c.Roster().Size())] {
		if Attests(c, signed, a) {
			signers[signed.Broker] = true
		}
	}
	if len(signers) < c.Witnesses() {
		return fmt.Errorf("it is not signed by %d brokers of this cluster", c.Witnesses())
	}
	return nil
}
