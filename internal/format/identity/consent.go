package identity

import (
	"crypto/x509"
	"net/url"
	"slices"
	"strings"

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
	return slices.Contains(FingerprintsIn([][]byte{c.Member(m).Ca, c.Member(m).FormerCa}[i]), c.ID.String())
}

// FingerprintsIn returns those that a CA has signed into its own certificate.
func FingerprintsIn(der []byte) (fingerprints []string) {
	ca, unread := KeyOfCA(der)
	own, err := x509.ParseCertificate(der)
	if unread != nil || err != nil || !verifyOnce(ca, own.RawTBSCertificate, own.Signature) {
		return nil
	}
	for _, u := range own.URIs {
		if fingerprint, ok := strings.CutPrefix(u.String(), "tallylog:cluster:"); ok {
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	return fingerprints
}
