package config

import (
	"fmt"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// CheckOwn refuses a cluster that the holders of a CA's certificates have no reason to call theirs.
// Anyone can found a cluster with the same names, and there vote in a CA from a public card. So that
// CA must itself have signed the fingerprint, unless the holder's settings give one.
func (k Known) CheckOwn(m wire.MemberID, ca identity.PublicKey, fingerprint string) error {
	switch id := k.Cluster.ID.String(); {
	case fingerprint != "" && !strings.EqualFold(fingerprint, id):
		return fmt.Errorf("%s is another cluster's: its fingerprint is %s, and the settings ask for %.80s", k.path, id, fingerprint)
	case fingerprint != "" || m < k.Genesis.Members() && k.Genesis.Issuer(m) == ca || k.Cluster.NamedBy(m, ca):
		return nil
	}
	return fmt.Errorf("%s may be forged, since the CA of %s never signed its fingerprint. If that CA was made without one, "+
		"get your cluster's fingerprint from a source that you trust, and give it as the setting \"fingerprint\"", k.path, k.Cluster.Member(m).Name)
}

// CheckCluster is CheckOwn for the holder's own CA and setting.
func (id Identity) CheckCluster() error {
	return id.CheckOwn(id.Credential.Member, id.Credential.Peer.Issuer, id.fingerprint)
}
