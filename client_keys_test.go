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
	fresh, err := member.Create(t.TempDir(), config.Card{Name: "bank-3", Address: "127.0.0.1:1"}, "")
	must(t, err)
	var card tallylog.Card
	must(t, config.Read(fresh.Path(member.CardFile), &card))
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile())
	must(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
	must(t, err)

	brief, err := tallylog.Dial(t.Context(), cluster.Profile(0))
	must(t, err)
	_, err = brief.DescribeCluster(t.Context())
	must(t, err)
	must(t, brief.Close())

	must(t, os.WriteFile(path, old, 0o644)) // nor does it help to hand out the old file again
	next, err := config.LoadProfile(cluster.Profile(0))
	must(t, err)
	if !bytes.Equal(next.Cluster.Member(3).BrokerKey, fresh.Card.BrokerKey) {
		t.Error("the next client starts from the replaced key")
	}
}
