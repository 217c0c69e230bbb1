package config_test

import (
	"os"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

func TestACopyThatTheSixthReleaseKeptOutOfTheFifthsWayIsStillRead(t *testing.T) {
	dir := devnet.Dir(t.TempDir())
	if err := dir.Lay(devnet.Spec{Terms: devnet.DefaultTerms(1), Brokers: devnet.Loopback(7400, 4)}); err != nil {
		t.Fatal(err)
	}
	if err := os.Chtimes(dir.Cluster(), time.Time{}, time.Now().Add(-time.Hour)); err != nil {
		t.Fatal(err)
	}
	k, err := config.LoadCluster(dir.Cluster())
	if err != nil {
		t.Fatal(err)
	}
	if err := k.Remember(k.Chain, nil, time.Now().Add(-time.Minute)); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(dir.Cluster()+".newest", dir.Cluster()+".newest-mended"); err != nil {
		t.Fatal(err)
	}
	if newest, err := k.Newest(); err != nil || !newest.Confirmed.After(k.Confirmed) {
		t.Errorf("the newest copy was confirmed at %v: %v", newest.Confirmed, err)
	}
}
