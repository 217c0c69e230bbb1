package config

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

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
	Terms
	Members    []Card      `toml:"member"`
	Signatures []Signature `toml:"signature,omitempty"`
	Changes    []Change    `toml:"change,omitempty"`
	Recoveries []Recovery  `toml:"recovery,omitempty"`
	Barred     []Barred    `toml:"barred,omitempty"`
}

// Change is one link of the signed chain. It is no part of the fingerprint.
type Change struct {
	// Proof is of new keys or addresses, as every release reads it. Link is any other kind, such as a recovery's.
	Proof Base64 `toml:"proof,omitempty"`
	Link  Base64 `toml:"link,omitempty"`
}

func (c Change) link() (*wire.Link, error) {
	if len(c.Link) > 0 {
		link := &wire.Link{}
		err := wire.Decode(c.Link, link)
		if link.Filed != nil {
			link = identity.Links(link.Filed)[0]
		}
		return link, err
	}
	change := &wire.MembersChange{}
	return identity.Links(change)[0], wire.Decode(c.Proof, change)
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

// With returns a copy that holds a chain in the place of its own.
func (f ClusterFile) With(chain *identity.Chain) ClusterFile {
	f.Changes = nil
	for _, link := range chain.Links() {
		switch change := link.GetChange(); {
		case change == nil:
			f.Changes = append(f.Changes, Change{Link: wire.Encode(link)})
		case identity.RulesOf(change.Rebased) >= identity.SixthRules:
			f.Changes = append(f.Changes, Change{Link: wire.Encode(&wire.Link{Filed: change})})
		default:
			f.Changes = append(f.Changes, Change{Proof: wire.Encode(change)})
		}
	}
	return f
}

// dateLine starts a cluster file. A file's own times would not survive a copy, and earlier releases refuse a setting that they do not know.
const dateLine = "# current at " + time.RFC3339

// Dated returns the text of a file whose keys and voters were the latest at some time.
func (f ClusterFile) Dated(confirmed time.Time) []byte {
	return append([]byte(confirmed.UTC().Format(dateLine)+"\n"), Encode(f)...)
}

// Known is a cluster as far as its file tells.
type Known struct {
	ClusterFile ClusterFile
	// Chain leads from Genesis, which is version 1, to Cluster.
	Genesis, Cluster *identity.Cluster
	Chain            *identity.Chain
	// Confirmed is when a quorum last knew of no later keys or voters. It is zero for a file with no date.
	Confirmed time.Time

	path string
	// filed is the cluster file itself, if the rest is from the copy that clients keep beside it.
	filed *Known
}

// LoadCluster reads a cluster file that every member has signed.
func LoadCluster(path string) (Known, error) {
	text, err := ReadText(path)
	if err != nil {
		return Known{}, err
	}
	k, err := parseCluster(path, text)
	if info, err := os.Stat(path); err == nil && info.ModTime().Before(k.Confirmed) { // as after Distrust
		k.Confirmed = info.ModTime()
	}
	return k, err
}

func parseCluster(path string, text []byte) (Known, error) {
	k := Known{path: path}
	first, _, _ := bytes.Cut(text, []byte("\n"))
	k.Confirmed, _ = time.Parse(dateLine, string(bytes.TrimSpace(first)))
	err := Decode(path, text, &k.ClusterFile)
	if err != nil {
		return k, err
	}
	if k.Genesis, err = k.ClusterFile.Sealed(); err != nil {
		return k, in(path, err)
	}
	k.Chain = identity.NewChain(k.Genesis)
	for _, change := range k.ClusterFile.Changes {
		link, err := change.link()
		if err == nil {
			k.Chain, err = k.Chain.Follow(link)
		}
		if err != nil {
			return k, in(path, err)
		}
	}
	k.Cluster = k.Chain.Cluster()
	return k, nil
}

// LoadOffline returns the newest keys that a cluster file leads to, or with no path those of a profile. With no path of its own, the profile is nil.
func LoadOffline(clusterPath, profilePath string) (_ Known, p *Profile, err error) {
	if profilePath != "" {
		if p, err = LoadProfile(profilePath); err != nil {
			return Known{}, nil, err
		} else if clusterPath == "" {
			return p.Known, p, nil
		}
	} else if clusterPath == "" {
		return Known{}, nil, errors.New("no cluster file: pass --cluster FILE, or a profile")
	}
	known, err := LoadCluster(clusterPath)
	if err == nil {
		known, err = known.Newest()
	}
	if err == nil && p != nil && p.Cluster.ID != known.Cluster.ID {
		p = nil // its keys open nothing there
	} else if err != nil {
		err = fmt.Errorf("cluster file: %w", err)
	}
	return known, p, err
}
