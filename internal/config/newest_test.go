package config

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// No mode would keep root from writing, so a file stands where a folder cannot be written.
func TestAClientKnowsWhetherItCanKeepAChangeOfKeys(t *testing.T) {
	open, shut := t.TempDir(), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(shut, nil, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("XDG_CONFIG_HOME", "")
	for _, test := range []struct {
		beside, home string
		want         bool
	}{{open, "", true}, {shut, open, true}, {shut, shut, false}, {shut, "", false}} {
		t.Setenv("HOME", test.home)
		k := Known{Cluster: identitytest.New(4, 1).Cluster, path: filepath.Join(test.beside, "cluster.toml")}
		if got := k.CanRemember(); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

// rekeyed returns a chain that gives the last member a new broker key, in a version.
func rekeyed(t *testing.T, keys *identitytest.Keys, version uint64) *identity.Chain {
	chain := controltest.New(keys)
	for chain.State.Cluster().Version() < version-1 {
		chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Settings.RetentionAge++ })...)
	}
	key := keys.Key(fmt.Sprint("key-", version)).Public().(ed25519.PublicKey)
	chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Members[3].BrokerKey = key })...)
	return following(t, identity.NewChain(keys.Cluster), identity.Links(chain.Proofs()...)...)
}

func following(t *testing.T, chain *identity.Chain, links ...*wire.Link) *identity.Chain {
	next, err := chain.Follow(links...)
	if err != nil || next == chain {
		t.Fatalf("the links lead nowhere: %v", err)
	}
	return next
}

func TestAKeptCopyOutranksAFileOnlyByWhatItsChainProves(t *testing.T) {
	keys := identitytest.New(4, 1)
	founding, lower, changed := identity.NewChain(keys.Cluster), rekeyed(t, keys, 2), rekeyed(t, keys, 5)
	// opened goes on by an era with the chain's keys, which those brokers accept.
	opened := func(chain *identity.Chain, serial uint64, brokers ...*identity.Notary) *identity.Chain {
		return following(t, chain, identitytest.Certify(chain.Cluster(), identitytest.Opening(chain.Cluster(), serial, 0, 9), brokers...))
	}
	unchanged, withOldKey := keys.Notaries()[:3], keys.Notaries()[1:]
	file := func(chain *identity.Chain, terms ...uint64) Known {
		k := Known{Chain: chain, Cluster: chain.Cluster()}
		for _, term := range terms {
			k.ClusterFile = k.ClusterFile.After(control.Recoveries{{Height: 10, Term: term}})
		}
		return k
	}
	unlisted := file(founding)
	unlisted.ClusterFile.Unlisted = 7
	const copyWins, fileWins, neither = "the copy", "the file", "neither"
	for name, c := range map[string]struct {
		kept, file Known
		want       string
	}{
		"an old file":                                  {file(changed), file(founding), copyWins},
		"a file with the change":                       {file(changed), file(changed, 7), fileWins},
		"a file from before a recovery":                {file(opened(founding, 1, unchanged...)), file(founding), copyWins},
		"a file of a dead era":                         {file(opened(founding, 2, unchanged...)), file(opened(founding, 1, unchanged...)), copyWins},
		"a copy of a dead era":                         {file(opened(founding, 1, unchanged...)), file(opened(founding, 2, unchanged...)), fileWins},
		"an upgrade's export, without the lost change": {file(changed), file(opened(founding, 1, unchanged...)), fileWins},
		"a file with the lost change":                  {file(opened(lower, 1, unchanged...)), file(changed), copyWins},
		"an era by the replaced key":                   {file(changed), file(opened(founding, 1, withOldKey...)), neither},
		"a copy with such an era":                      {file(opened(founding, 1, withOldKey...)), file(changed), neither},

		"an earlier release's recovery":           {file(changed), file(founding, 7), neither},
		"that, under the second rules":            {file(changed), unlisted, neither},
		"that, and a lower change":                {file(changed), file(lower, 7), neither},
		"that, and a higher change":               {file(lower), file(changed, 7), neither},
		"two changes, and no recovery is named":   {file(changed), file(lower), neither},
		"a change since that recovery":            {file(changed, 7), file(founding, 7), copyWins},
		"a change that a second recovery gave up": {file(changed, 7), file(founding, 9), neither},
	} {
		got := neither
		if later, settled := c.kept.outranks(c.file); settled {
			got = map[bool]string{true: copyWins, false: fileWins}[later]
		}
		if got != c.want {
			t.Errorf("%s: %s counts, and %s should", name, got, c.want)
		}
	}
}

// The copy's chain has dropped the participant's admission, with which the file ends.
func TestAKeptCopyOutranksAFileThatEndsWithAParticipant(t *testing.T) {
	keys := identitytest.New(4, 1).Cheap()
	for name, edit := range map[string]func(*wire.Cluster){
		"an admission": func(c *wire.Cluster) { _ = identity.Admit(c, keys.Member(5)) },
		"an expulsion": func(c *wire.Cluster) { _ = identity.Expel(c, 3) },
	} {
		c := controltest.New(keys)
		after := func(edit func(*wire.Cluster)) Known {
			c.Decide(nil, c.Change(edit)...)
			chain := following(t, identity.NewChain(keys.Cluster), identity.Links(c.Proofs()...)...)
			return Known{Chain: chain, Cluster: chain.Cluster()}
		}
		file := after(func(c *wire.Cluster) { _ = identity.Admit(c, keys.Participant(4)) })
		if later, settled := after(edit).outranks(file); !later || !settled {
			t.Errorf("after %s, the copy does not count", name)
		}
	}
}
