package config

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// changedAt returns a file with one change, whose approvals name no recovery.
func changedAt(version uint64) Known {
	k := Known{Cluster: identitytest.New(4, 1).Cluster, Changes: []*wire.MembersChange{{Version: version}}}
	for k.Cluster.Version() < version {
		k.Cluster = identitytest.Changed(k.Cluster, func(*wire.Cluster) {})
	}
	return k
}

// wantExportWins takes a file that was exported after a recovery to version 1, and puts a copy from before that beside it.
func wantExportWins(t *testing.T, export Known) {
	t.Helper()
	export.ClusterFile = export.ClusterFile.After(control.Recoveries{{Height: 10, Term: 7, Version: 1}})
	if got := changedAt(5).rankAgainst(export); got != yields {
		t.Errorf("the copy with the given-up change, which replaced no key, has rank %v and not %v", got, yields)
	}
}

func TestAKeptCopyWithAGivenUpChangeYieldsToAnExportWithNoLaterOne(t *testing.T) {
	wantExportWins(t, Known{Cluster: identitytest.New(4, 1).Cluster})
}

func TestAKeptCopyWithAGivenUpChangeYieldsToALaterOneUnderTheThirdRules(t *testing.T) {
	wantExportWins(t, changedAt(2))
}

// rekeyedAt is changedAt, for a change that gave the last member a key of its own.
func rekeyedAt(version uint64) Known {
	k := changedAt(version - 1)
	k.Changes[0].Version = version
	k.Cluster = identitytest.Changed(k.Cluster, func(c *wire.Cluster) {
		c.Members[3].BrokerKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(100 + version)}, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	})
	return k
}

func TestNeitherFilesKeysAreTrustedWhereNothingProvesWhichAreInForce(t *testing.T) {
	founding := Known{Cluster: identitytest.New(4, 1).Cluster}
	after := func(term uint64, k Known) Known {
		k.ClusterFile = k.ClusterFile.After(control.Recoveries{{Height: 10, Term: term}})
		return k
	}
	noted, unlisted := founding, founding
	noted.ClusterFile.Noted, unlisted.ClusterFile.Unlisted = 7, 7
	beside := rekeyedAt(5)
	beside.ClusterFile.Noted = 7
	for name, c := range map[string]struct {
		kept, file Known
		want       rank
	}{
		"an old file":                             {rekeyedAt(5), founding, supersedes},
		"a file with the change":                  {rekeyedAt(5), after(7, rekeyedAt(5)), yields},
		"an export with no later change":          {rekeyedAt(5), after(7, founding), undecided},
		"that, before the vote":                   {rekeyedAt(5), noted, undecided},
		"that, after the second rules":            {rekeyedAt(5), unlisted, undecided},
		"an export with a lower change":           {rekeyedAt(5), after(7, rekeyedAt(2)), undecided},
		"an export with a higher change":          {rekeyedAt(5), after(7, rekeyedAt(6)), undecided},
		"two changes, and no recovery is named":   {rekeyedAt(5), rekeyedAt(2), undecided},
		"a change since the export":               {after(7, rekeyedAt(5)), after(7, founding), supersedes},
		"a change since a false claim":            {beside, after(7, founding), supersedes},
		"a true recovery after that":              {beside, after(3, founding), undecided},
		"a file with a given-up change":           {after(7, rekeyedAt(2)), rekeyedAt(5), supersedes},
		"a change that a second recovery gave up": {after(7, rekeyedAt(5)), after(9, founding), undecided},
	} {
		if got := c.kept.rankAgainst(c.file); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestBeforeTheVoteAFileTellsOfARecoveryOnlyInAComment(t *testing.T) {
	text := Encode(ClusterFile{}.After(control.Recoveries{{Height: 10, Term: 7}}).Noting(9))
	var settings ClusterFile
	if err := Decode("cluster.toml", text, &settings); err != nil || settings.Noted != 0 || settings.Recoveries != nil {
		t.Errorf("an earlier release would refuse it (%v):\n%s", err, text)
	}
	if got := notedIn(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))); got != 9 {
		t.Errorf("it tells of term %d", got)
	}
}

// Those rules record no recovery, and an earlier release writes none down, so the export is the old file byte for byte.
func TestAKeptCopyWithAGivenUpChangeYieldsToAnExportThatTellsOfNoRecovery(t *testing.T) {
	known.Bug(t)
	export := Known{Cluster: identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.SecondRules) }).Cluster}
	if rekeyedAt(5).rankAgainst(export) == supersedes {
		t.Error("the copy with the given-up change outranks the new export")
	}
}
