package datadir_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

var cluster = proof.Hash{1}

// newScript has a checkpoint at every fifth height.
func newScript(blocks, eventSize int) *datadirtest.Script {
	return datadirtest.NewScript(identitytest.New(4, 1).Cheap(), blocks, 5, eventSize)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, folder disk.FS) *datadir.Dir {
	t.Helper()
	st, err := datadir.Open(folder, cluster, 0)
	must(t, err)
	return st
}

func create(t testing.TB, folder disk.FS) *datadir.Dir {
	t.Helper()
	must(t, datadir.Create(folder, cluster, 0))
	return open(t, folder)
}

func named(t testing.TB, folder disk.FS, prefix string) []string {
	t.Helper()
	names, err := folder.List()
	must(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func TestOnlyCreateGivesATrustedVoteLog(t *testing.T) {
	if !open(t, simhost.NewDisk(1).Mount()).Votes.MustRejoin() {
		t.Error("an empty folder opened without the mark")
	}
	folder := simhost.NewDisk(1).Mount()
	if create(t, folder).Votes.MustRejoin() {
		t.Error("a new cluster's folder has the mark")
	}
	if err := datadir.Create(folder, cluster, 0); !errors.Is(err, datadir.ErrForeign) {
		t.Errorf("a second Create gave %v", err)
	}
}

func TestAForeignFolderIsRefusedUnchanged(t *testing.T) {
	d := simhost.NewDisk(1)
	create(t, d.Mount())
	before := d.Changes()
	_, otherCluster := datadir.Open(d.Mount(), proof.Hash{2}, 0)
	_, otherBroker := datadir.Open(d.Mount(), cluster, 3)
	for want, err := range map[string]error{"another cluster": otherCluster, "broker 0": otherBroker} {
		if !errors.Is(err, datadir.ErrForeign) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal that says %q", err, want)
		}
	}
	if d.Changes() != before {
		t.Error("the refused folder was changed")
	}
}

func TestTheLabelSurvivesAnyFlippedBit(t *testing.T) {
	d := simhost.NewDisk(1)
	create(t, d.Mount())
	sound, err := disk.ReadFile(d.Mount(), "label")
	must(t, err)
	for offset := int64(0); d.FlipBit("label", offset); offset++ {
		if _, err := datadir.Open(d.Mount(), proof.Hash{2}, 0); !errors.Is(err, datadir.ErrForeign) {
			t.Fatalf("byte %d: another cluster got %v", offset, err)
		}
		marked := open(t, d.Mount()).Votes.MustRejoin()
		if now, _ := disk.ReadFile(d.Mount(), "label"); marked || !reflect.DeepEqual(now, sound) {
			t.Fatalf("byte %d: marked %v, label %q", offset, marked, now)
		}
	}
}

func TestARealFolderKeepsEverythingAcrossARestart(t *testing.T) {
	path, script := t.TempDir()+"/a/data", newScript(23, 30_000)
	folder, err := disk.OpenDir(path)
	must(t, err)
	st := create(t, folder)
	must(t, st.Tend())
	must(t, script.Play(st, 0, 23))
	must(t, script.Verify(st, 0, 23))
	if _, err := disk.OpenDir(path); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("opening a folder in use gave %v", err)
	}
	must(t, folder.Close())

	folder, err = disk.OpenDir(path)
	must(t, err)
	defer func() { must(t, folder.Close()) }()
	st = open(t, folder)
	if latest, loose := st.Latest().Height, st.Bundles.Loose(); latest != 20 || len(loose) != 3 {
		t.Errorf("restarted at height %d with %d loose bundles, want 20 and 3", latest, len(loose))
	}
	must(t, script.Verify(st, 0, 20))
}
