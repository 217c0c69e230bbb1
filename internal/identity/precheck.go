package identity

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/wire"
)

const maxPrechecked = 8192

// Precheck verifies a statement ahead of time, off any loop, so that OpenPrechecked is quick.
func (c *Cluster) Precheck(d Domain, s *wire.Signed) {
	if key, ok := c.BrokerKey(wire.MemberID(s.GetBroker())); ok && c.Verify(key, d, s.GetBody(), s.GetSignature()) {
		c.prechecked.Add(c.claimID(key, d, s), struct{}{})
	}
}

// OpenPrechecked gives the same answer as Open, whether or not Precheck has seen the statement.
func (c *Cluster) OpenPrechecked(d Domain, s *wire.Signed, into proto.Message) error {
	key, ok := c.BrokerKey(wire.MemberID(s.GetBroker()))
	if ok && len(s.GetSignature()) == SignatureSize && c.prechecked.Remove(c.claimID(key, d, s)) {
		return wire.Decode(s.GetBody(), into)
	}
	return c.Open(d, s, into)
}

func (c *Cluster) claimID(key PublicKey, d Domain, s *wire.Signed) proof.Hash {
	return proof.Sum(proof.KindClaim, key[:], s.GetSignature(), c.message(d, s.GetBody()))
}
