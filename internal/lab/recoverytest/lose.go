package recoverytest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyway/tallylog/tallytest"
)

// Lose damages a value on every broker, and has the members vote it lost.
func Lose(t *testing.T, cluster *tallytest.Cluster, value string) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	files, _ := filepath.Glob(filepath.Dir(cluster.AdminProfile()) + "/*/data/bundles-*")
	for member := range 4 {
		must(cluster.StopBroker(member))
	}
	for _, file := range files {
		if data, _ := os.ReadFile(file); bytes.Contains(data, []byte(value)) {
			must(os.WriteFile(file, bytes.ReplaceAll(data, []byte(value), make([]byte, len(value))), 0o600))
		}
	}
	for member := range 4 {
		cluster.StartBroker(member)
	}
	time.Sleep(30 * time.Second)
	p, err := cluster.Client(0).Admin().DeclareLost(t.Context(), "")
	for member := 1; member < 3 && err == nil; member++ {
		_, err = cluster.Client(member).Admin().Approve(t.Context(), p.ID)
	}
	must(err)
}
