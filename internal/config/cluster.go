package config

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ClusterFormat is the version of the cluster file.
const ClusterFormat = 1

const nonceSize = 16

// DomainFounding is for a CA's signature of a cluster's fingerprint. It has no
// body, since every signature names the fingerprint.
const DomainFounding identity.Domain = "tallylog/founding/1"

// ClusterFile is a cluster's first configuration, with its members' consent.
type ClusterFile struct {
	Format int `toml:"format"`
	// Rules are those that the cluster was founded with. A file that names none has the first.
	Rules identity.Rules `toml:"rules,omitempty"`
	// Nonce tells this founding from others with the same terms and cards. Files of earlier releases have none.
	Nonce Base64 `toml:"nonce,omitempty"`
	// Unlisted is a term dated after any recovery that Recoveries may lack. It is no part of the fingerprint.
	Unlisted uint64 `toml:"unlisted_recovery,omitempty"`
	// Noted is the term of a recovery that Recoveries lacks for the sake of earlier releases, which pass over a comment.
	// In a kept copy, it is the latest that the file beside it claimed.
	Noted uint64 `toml:"exported_after_recovery,omitempty,commented"`
	Terms
	Members    []Card      `toml:"member"`
	Signatures []Signature `toml:"signature,omitempty"`
	Changes    []Change    `toml:"change,omitempty"`
	Recoveries []Recovery  `toml:"recovery,omitempty"`
}

// Change proves that n-f members approved new keys or addresses. It is no part of the fingerprint.
type Change struct {
	Proof Base64 `toml:"proof"`
}

// Signature is one member's consent to a cluster file.
type Signature struct {
	Member    string `toml:"member"`
	Signature Base64 `toml:"signature"`
}

// NewClusterFile checks the terms and spells out their defaults, so that the
// fingerprint does not hang on those of one release. Members keep their order.
func NewClusterFile(terms Terms, members []Card) (*ClusterFile, *identity.Cluster, error) {
	file := &ClusterFile{Format: ClusterFormat, Rules: identity.NewestRules, Nonce: make([]byte, nonceSize), Terms: terms, Members: members}
	_, _ = rand.Read(file.Nonce) // never fails
	c, err := file.Draft()
	if err != nil {
		return nil, nil, err
	}
	file.Terms = TermsOf(c.Config)
	return file, c, nil
}

// Draft returns the cluster that the file describes, whoever has signed it.
func (f *ClusterFile) Draft() (*identity.Cluster, error) {
	if f.Format != ClusterFormat {
		return nil, fmt.Errorf("this release reads cluster files of format %d, not %d", ClusterFormat, f.Format)
	}
	genesis, err := f.Wire(f.Members)
	if err != nil {
		return nil, err
	}
	genesis.Rules = uint32(f.Rules)
	c, err := identity.NewCluster(genesis)
	if err != nil {
		return nil, err
	}
	return c.Founded(f.Nonce), nil
}

// Sealed returns the cluster if every member has signed its fingerprint.
func (f *ClusterFile) Sealed() (*identity.Cluster, error) {
	c, err := f.Draft()
	if err != nil {
		return nil, err
	}
	var missing []string
	for id, card := range f.Members {
		if !slices.ContainsFunc(f.Signatures, func(s Signature) bool {
			return s.Member == card.Name && c.Verify(c.Issuer(wire.MemberID(id)), DomainFounding, nil, s.Signature)
		}) {
			missing = append(missing, card.Name)
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("fingerprint %s is not signed by %s: every member must sign the cluster file, and it cannot be edited afterwards",
			c.ID, strings.Join(missing, ", "))
	}
	return c, nil
}

// With returns a copy that holds the proofs of later changes too.
func (f ClusterFile) With(changes []*wire.MembersChange) ClusterFile {
	f.Changes = slices.Clone(f.Changes)
	for _, change := range changes {
		f.Changes = append(f.Changes, Change{wire.Encode(change)})
	}
	return f
}

// Known is a cluster as far as its file tells.
type Known struct {
	ClusterFile ClusterFile
	// Genesis is version 1, and Cluster the latest version that the file proves.
	Genesis, Cluster *identity.Cluster
	// Earlier has the versions before Cluster that the file proves, newest first.
	Earlier []*identity.Cluster
	// Changes has the proofs that lead from Genesis to Cluster.
	Changes []*wire.MembersChange

	path string
	// filed is the cluster file itself, if the rest is from the copy that clients keep beside it.
	filed *Known
	// keptInTerm is that of the last recovery before the copy was written.
	keptInTerm uint64
}

// LoadCluster reads a cluster file that every member has signed.
func LoadCluster(path string) (Known, error) {
	text, err := ReadText(path)
	if err != nil {
		return Known{}, err
	}
	return parseCluster(path, text)
}

func parseCluster(path string, text []byte) (Known, error) {
	k := Known{path: path}
	err := Decode(path, text, &k.ClusterFile)
	if err != nil {
		return k, err
	}
	k.ClusterFile.Noted = notedIn(text)
	if k.Genesis, err = k.ClusterFile.Sealed(); err != nil {
		return k, in(path, err)
	}
	k.Cluster = k.Genesis
	for _, change := range k.ClusterFile.Changes {
		proof := &wire.MembersChange{}
		if err := wire.Decode(change.Proof, proof); err != nil {
			return k, in(path, err)
		}
		k.Earlier, k.Changes = slices.Insert(k.Earlier, 0, k.Cluster), append(k.Changes, proof)
		if k.Cluster, err = control.Follow(k.Cluster, proof); err != nil {
			return k, in(path, err)
		}
	}
	return k, nil
}
