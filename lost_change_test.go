package tallylog_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// The client's file has a given-up change of version 5, and the real ones come below or above that.
func TestAnExportDropsAGivenUpChangeAndHasTheRealOnes(t *testing.T) {
	for name, topics := range map[string][]string{"below": nil, "above": {"p", "q", "r", "s"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
			backup := recoverytest.BackUp(t, cluster)
			for _, topic := range []string{"u", "v", "w"} {
				backup.CreateTopic(topic, 1)
			}
			carry(t, cluster, tallylog.MoveMember("bank-3", "127.0.0.1:1"))
			lost, err := os.ReadFile(exportFile(t, cluster))
			must(t, err)
			backup.Recover()
			must(t, os.WriteFile(filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile), lost, 0o644))
			exported := func() config.Known {
				known, err := config.LoadCluster(exportFile(t, cluster))
				must(t, err)
				return known
			}
			if known := exported(); len(known.Changes) > 0 {
				t.Errorf("the export still has version %d", known.Cluster.Version())
			}

			for _, topic := range topics {
				backup.CreateTopic(topic, 1)
			}
			key := replaceLastMember(t, cluster)
			if known := exported(); len(known.Changes) != 1 || !bytes.Equal(known.Cluster.Member(3).BrokerKey, key) {
				t.Errorf("the export has %d changes up to version %d, and should have just the new key", len(known.Changes), known.Cluster.Version())
			}
			wantStartFrom(t, cluster.Profile(0), key)
		})
	}
}
