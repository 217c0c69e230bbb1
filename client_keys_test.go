package tallylog_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// A leaked key that was replaced counts beside the f liars for a client that still starts from it.
func TestAClientNeverAgainTrustsAKeyThatItSawReplaced(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	path := filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile)
	old, err := os.ReadFile(path)
	must(t, err)
	key := replaceLastMember(t, cluster)

	brief, err := tallylog.Dial(t.Context(), cluster.Profile(0))
	must(t, err)
	_, err = brief.DescribeCluster(t.Context())
	must(t, err)
	must(t, brief.Close())

	must(t, os.WriteFile(path, old, 0o644)) // nor does it help to hand out the old file again
	wantStartFrom(t, cluster.Profile(0), key)
}

func TestAClientThatCannotWriteBesideItsFileKeepsAChangeOfKeys(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	folder, source := t.TempDir(), filepath.Dir(cluster.Profile(0))
	files, err := os.ReadDir(source)
	must(t, err)
	for _, f := range files {
		if text, err := os.ReadFile(filepath.Join(source, f.Name())); err == nil {
			must(t, os.WriteFile(filepath.Join(folder, f.Name()), text, 0o600))
		}
	}
	profile := filepath.Join(folder, filepath.Base(cluster.Profile(0)))
	brief, err := tallylog.Dial(t.Context(), profile)
	must(t, err)
	must(t, os.Rename(folder, folder+"-away")) // no mode would keep root from writing there
	key := replaceLastMember(t, cluster)
	_, err = brief.DescribeCluster(t.Context())
	must(t, err)
	must(t, brief.Close())
	must(t, os.Rename(folder+"-away", folder))
	wantStartFrom(t, profile, key)
}

// replaceLastMember returns its new broker key.
func replaceLastMember(t *testing.T, cluster *tallytest.Cluster) []byte {
	fresh, err := member.Create(t.TempDir(), config.Card{Name: "bank-3", Address: "127.0.0.1:1"}, "")
	must(t, err)
	var card tallylog.Card
	must(t, config.Read(fresh.Path(member.CardFile), &card))
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile())
	must(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
	must(t, err)
	return fresh.Card.BrokerKey
}

func wantStartFrom(t *testing.T, profile string, key []byte) {
	next, err := config.LoadProfile(profile)
	must(t, err)
	if !bytes.Equal(next.Cluster.Member(3).BrokerKey, key) {
		t.Error("the next client starts from the replaced key")
	}
}
