package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/storage/votelog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/tallytest"
)

// A plan lives in memory, so a restart of more than f marked brokers would take another.
func TestApplyReturnsOnlyOnceAQuorumsDisksAreUnmarked(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		var marks []string
		for member := range 4 {
			broker, err := config.LoadBroker(devnet.Dir(filepath.Dir(cluster.AdminProfile())).Broker(member))
			if err != nil {
				t.Fatal(err)
			}
			marks = append(marks, filepath.Join(broker.Data, votelog.MarkName))
		}
		backup := recoverytest.BackUp(t, cluster)
		for range 3 { // a rejoin may be ordered ahead of apply's first read
			backup.Recover()
			marked := 0
			for _, mark := range marks {
				if _, err := os.Stat(mark); !os.IsNotExist(err) {
					marked++
				}
			}
			if marked > 1 {
				t.Fatalf("apply returned while %d of 4 disks were marked", marked)
			}
		}
	})
}
