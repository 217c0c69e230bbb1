package identitytest

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Opening returns that of a recovery which cuts c's era, and keeps its keys.
func Opening(c *identity.Cluster, serial, proven, last uint64) *wire.Opening {
	opening := c.Era().Child(serial, proven, last)
	plan := proof.Sum(proof.KindEra, wire.Encode(opening))
	opening.Plan, opening.Members, opening.Roster, opening.Rules = plan[:], c.Contacts(), c.Roster().Later(), c.KeptRules()
	return opening
}

// Certify has some brokers accept an opening. With no plan, it is an upgrade's.
func Certify(c *identity.Cluster, opening *wire.Opening, brokers ...*identity.Notary) *wire.Link {
	certificate := &wire.EraCertificate{Opening: wire.Encode(opening)}
	era := must(c.Opened(certificate.Opening)).Era()
	agreement := era.Parent
	if !era.Upgrade {
		agreement = &identity.Era{ID: proof.Hash(opening.Plan)}
	}
	for _, notary := range brokers {
		certificate.Accepts = append(certificate.Accepts, notary.In(agreement).Sign(identity.DomainVote, &wire.Vote{Kind: wire.Vote_ACCEPT, Block: era.ID[:]}))
	}
	return &wire.Link{Kind: &wire.Link_Era{Era: certificate}}
}

// Notaries returns every broker's.
func (k *Keys) Notaries() (all []*identity.Notary) {
	for _, id := range k.Cluster.Roster().Held() {
		all = append(all, k.Notary(id))
	}
	return all
}

// Recover returns the certificate of a recovery that cuts the era of k, and the same keys in the new era.
func (k *Keys) Recover(serial, proven, last uint64) (*wire.Link, *Keys) {
	link := Certify(k.Cluster, Opening(k.Cluster, serial, proven, last), k.Notaries()...)
	return link, k.opened(link.GetEra().Opening)
}

// Mixed returns the same keys in an era whose opening says that an earlier release recovered the first, in a term.
func (k *Keys) Mixed(serial, last, term uint64) *Keys {
	opening := Opening(k.Cluster, serial, last, last)
	opening.Term = term
	return k.opened(wire.Encode(opening))
}

func (k *Keys) opened(opening []byte) *Keys { return k.In(must(k.Cluster.Opened(opening))) }

// In returns the same keys for a later configuration, whose new members they then have too.
func (k *Keys) In(c *identity.Cluster) *Keys {
	k.mu.Lock()
	defer k.mu.Unlock()
	return &Keys{Cluster: c, seed: k.seed, issued: k.issued}
}
