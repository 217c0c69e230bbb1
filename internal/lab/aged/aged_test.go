package aged_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/aged"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, terms config.Terms, spec aged.Spec) (aged.Past, *config.Broker, error) {
	past := aged.Past(t.TempDir())
	spec.Cluster = devnet.Dir(t.TempDir())
	must(t, spec.Cluster.Lay(devnet.Spec{Terms: aged.Terms(terms), Brokers: devnet.Loopback(7400, 4)}))
	broker, err := config.LoadBroker(spec.Cluster.Broker(3))
	must(t, err)
	return past, broker, past.Write(spec)
}

func inherit(t *testing.T, from string) disk.FS {
	to := t.TempDir()
	dir, err := disk.OpenDir(to)
	must(t, errors.Join(err, aged.Inherit(from, to)))
	t.Cleanup(func() { must(t, dir.Close()) })
	return disk.Unsynced(dir)
}

func TestAnyMemberInheritsAWholeAndSignedPast(t *testing.T) {
	const chapters = 40
	for _, stores := range []int{0, 2} {
		past, broker, err := write(t, devnet.DefaultTerms(8), aged.Spec{Chapters: chapters, Stores: stores, CheckpointBytes: 3 << 20})
		must(t, err)
		cluster, folder := broker.Genesis, inherit(t, past.Broker())
		dir, err := datadir.Open(folder, cluster.ID, 3)
		must(t, err)
		for k := range stores {
			store, err := datadir.OpenStore(inherit(t, past.Store(k)), cluster.ID, 3)
			must(t, err)
			dir.Attach(store)
		}
		found, err := datadir.Inspect(folder, func(_, _ int) error { return nil })
		if err != nil || len(found.Problems) > 0 || found.Chapters < chapters || found.Events != int64(chapters*max(stores, 1)) {
			t.Fatalf("with %d stores, it has %+v: %v", stores, found, err)
		}
		source, err := dir.History.SourceOf(lane.ID{Topic: wire.TopicID(cluster.TopicNamed(aged.Topic).Id), Number: 1}, 7)
		if err != nil || !source.Batch.Verify(cluster) {
			t.Errorf("an old event is not signed: %v", err)
		}
		_, snapshot, err := dir.LatestCheckpoint()
		must(t, err)
		machine, err := state.Restore(cluster, snapshot)
		if must(t, err); machine.Cluster().Config.Settings.CheckpointBytes != 3<<20 {
			t.Errorf("it ends with the settings %v", machine.Cluster().Config.Settings)
		}
	}
}

func TestAPastThatRetentionWouldNotKeepIsRefused(t *testing.T) {
	terms := devnet.DefaultTerms(8)
	terms.Settings.RetentionAge.Duration = 10 * time.Second
	if _, _, err := write(t, terms, aged.Spec{Chapters: 100, Stores: 1}); err == nil {
		t.Error("it was written")
	}
}
