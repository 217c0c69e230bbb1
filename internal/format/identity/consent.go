package identity

import (
	"crypto/x509"
	"net/url"
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func clusterURI(id proof.Hash) *url.URL {
	return &url.URL{Scheme: "tallylog", Opaque: "cluster:" + id.String()}
}

// NamedBy reports whether a member's CA, or its former one, has the key and has signed this cluster's
// fingerprint into its own certificate. That a configuration lists a CA shows nothing, since cards are public.
func (c *Cluster) NamedBy(m wire.MemberID, ca PublicKey) bool {
	i := slices.Index(c.members[m].issuers, ca)
	if i < 0 {
		return false
	}
	own, err := x509.ParseCertificate([][]byte{c.Member(m).Ca, c.Member(m).FormerCa}[i])
	return err == nil && verifyOnce(ca, own.RawTBSCertificate, own.Signature) &&
		slices.ContainsFunc(own.URIs, func(u *url.URL) bool { return *u == *clusterURI(c.ID) })
}
