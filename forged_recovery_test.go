package tallylog_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// One member hands out a file with a recovery that is later than any real one, and gives up nothing.
func TestARecoveryThatWasWrittenIntoAFileHidesNoRealOne(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	path := filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile)
	known, err := config.LoadCluster(path)
	must(t, err)
	known.ClusterFile.Recoveries, known.ClusterFile.Unlisted = []config.Recovery{{Height: 1 << 40, Term: 1 << 62, Steady: 1}}, 1<<61
	must(t, os.WriteFile(path, config.Encode(known.ClusterFile), 0o644))

	backup := recoverytest.BackUp(t, cluster)
	pay := func(value string) []byte {
		backup.Send(tallytest.Topic, value)
		c := cluster.Client(1)
		defer func() { _ = c.Close() }()
		proof, err := c.Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		return proof
	}
	lost := pay("lost")
	backup.Recover()
	kept := pay("kept")
	judge := func(who string, verify func([]byte) (tallylog.Finding, error)) {
		_, ofLost := verify(lost)
		if _, ofKept := verify(kept); ofLost == nil || ofKept != nil {
			t.Errorf("%s says %v of the lost payment, and %v of the real one", who, ofLost, ofKept)
		}
	}
	exported := exportFile(t, cluster)
	judge("an export", func(proof []byte) (tallylog.Finding, error) { return tallylog.Verify(exported, proof) })
	first := cluster.Client(0)
	_, err = first.DescribeCluster(t.Context())
	must(t, err)
	judge("a client", first.Verify)
	must(t, first.Close())

	key := replaceLastMember(t, cluster)
	c := cluster.Client(0)
	_, err = c.DescribeCluster(t.Context())
	must(t, err)
	must(t, c.Close())
	wantStartFrom(t, cluster.Profile(0), key)
	copied, err := config.LoadCluster(path + ".newest")
	must(t, err)
	if doubts := copied.ClusterFile.Doubts(); len(doubts) != 1 || doubts.Term() == 1<<62 {
		t.Errorf("the kept copy has the recoveries %v", doubts)
	}
}
