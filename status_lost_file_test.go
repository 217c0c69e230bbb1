package tallylog_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

func TestStatusGoesByNoMoveThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	backup := recoverytest.BackUp(t, cluster)
	const nowhere = "127.0.0.1:1"
	carry(t, cluster, tallylog.MoveMember("bank-3", nowhere))
	lost, err := os.ReadFile(exportFile(t, cluster))
	must(t, err)
	backup.Recover()
	must(t, os.WriteFile(filepath.Join(filepath.Dir(cluster.Profile(0)), member.ClusterFile), lost, 0o644))

	c, err := tallylog.Dial(t.Context(), cluster.Profile(0))
	must(t, err)
	defer func() { _ = c.Close() }()
	status, err := c.Status(t.Context())
	must(t, err)
	if b := status.Brokers[3]; b.Address == nowhere {
		t.Errorf("the last broker is %v at %s", b.State, b.Address)
	}
}
