package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// Each of these killedFixtures also has a backup, which its release's command took midway, and what a client had read by then.
var backupFixtures = []string{"format-5-killed.zip", "format-6-killed.zip", "format-7-killed.zip"}

const backupFolder, backupContentsFile = "backup", "backup-contents.txt"

func TestABackupOfAnEarlierBuildAloneBringsBackTheWholeCluster(t *testing.T) {
	t.Parallel()
	for _, name := range backupFixtures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := unpackFixture(t, filepath.Join("testdata", name))
			backup := filepath.Join(string(dir), backupFolder)
			if found := inspect(t, backup); len(found.Problems) > 0 || found.Events == 0 {
				t.Fatalf("the backup should be sound, with events before its checkpoint: %+v", found)
			}
			for m := range members {
				check(t, os.RemoveAll(filepath.Join(dir.Member(m), member.DataFolder)))
				for _, store := range storesOf(t, dir, m) {
					check(t, os.RemoveAll(store.Data))
				}
			}
			check(t, os.CopyFS(filepath.Join(dir.Member(0), member.DataFolder), os.DirFS(backup)))
			check(t, os.Rename(filepath.Join(string(dir), backupContentsFile), filepath.Join(string(dir), contentsFile)))

			c := launch(t, dir)
			c.recover(dir)
			c.wantAllThatWasKnown(dir)
			c.upgrade()
			c.wantEachRowOnce()
			c.wantAllThatWasKnown(dir)
		})
	}
}

func (c *cluster) recover(dir devnet.Dir) {
	c.t.Helper()
	var file []byte
	c.await(func() (bool, error) {
		planned, unheard, err := operator.PlanRecovery(c.ctx, c.Client, operator.Planning{})
		file = planned
		return err == nil && len(unheard) == 0, nil
	})
	profile, err := config.LoadProfile(dir.Profile())
	check(c.t, err)
	plan, err := recovery.ParseFile(profile.Chain, file)
	check(c.t, err)
	check(c.t, operator.SignRecovery(profile, plan))
	_, _, err = operator.ApplyRecovery(c.ctx, c.Client, plan)
	check(c.t, err)
	c.awaitBrokers(func(b tallylog.BrokerStatus) bool { return b.State == tallylog.Voting })
}
