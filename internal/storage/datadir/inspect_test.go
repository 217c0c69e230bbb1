package datadir_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

func inspect(t *testing.T, d *simhost.Disk) *datadir.Inspection {
	t.Helper()
	before := d.Changes()
	found, err := datadir.Inspect(d.Mount(), func(_, _ int) error { return nil })
	must(t, err)
	if d.Changes() != before {
		t.Error("inspecting changed the folder")
	}
	return found
}

func TestInspectFindsDamageToEachKindOfFile(t *testing.T) {
	script, original := newScript(23, 1000), simhost.NewDisk(1)
	st := create(t, original.Mount())
	must(t, script.Play(st, 0, 23))
	events := script.End(0, 20) + script.End(1, 20) + script.End(2, 20)
	if got := inspect(t, original); len(got.Problems) > 0 || got.Checkpoint != st.Latest() || got.Events != int64(events) || got.Loose != 3 {
		t.Fatalf("a sound folder gave %+v", got)
	}
	for _, name := range named(t, original.Mount(), "") {
		d := simhost.NewDisk(1)
		d.Restore(original.Snapshot())
		d.FlipBit(name, 12)
		if got := inspect(t, d); len(got.Problems) != 1 {
			t.Errorf("damage to %s gave %q", name, got.Problems)
		}
	}
}

func TestInspectFindsDamageToTheLastBundle(t *testing.T) {
	d := simhost.NewDisk(1)
	must(t, create(t, d.Mount()).Bundles.Append(newScript(3, 10).Blocks[2].Bundles))
	d.FlipBit(named(t, d.Mount(), "bundles")[0], 200)
	if got := inspect(t, d); len(got.Problems) != 1 {
		t.Errorf("got %q", got.Problems)
	}
}

func TestANewerFormatIsRefusedUnchanged(t *testing.T) {
	d := simhost.NewDisk(1)
	writeLabel(t, d, datadir.BackupFormat+1)
	before := d.Changes()
	_, opening := datadir.Open(d.Mount(), cluster, 0)
	_, inspecting := datadir.Inspect(d.Mount(), nil)
	for _, err := range []error{opening, inspecting} {
		if !errors.Is(err, datadir.ErrForeign) || !strings.Contains(err.Error(), fmt.Sprint("format ", datadir.BackupFormat+1)) || d.Changes() != before {
			t.Errorf("got %v, after %d changes", err, d.Changes()-before)
		}
	}
}

// FuzzAnyFile gives one file of a folder other bytes, under a sound checksum if it has one.
func FuzzAnyFile(f *testing.F) {
	script, original := newScript(12, 10), simhost.NewDisk(1)
	must(f, script.Play(create(f, original.Mount()), 0, 12))
	names := named(f, original.Mount(), "")
	for i, name := range names {
		section, _, _ := disk.ReadChecked(original.Mount(), name)
		f.Add(uint(i), section, section != nil)
	}
	f.Fuzz(func(t *testing.T, file uint, data []byte, checked bool) {
		d, name := simhost.NewDisk(1), names[file%uint(len(names))]
		d.Restore(original.Snapshot())
		if checked {
			must(t, disk.WriteChecked(d.Mount(), name, data, nil))
		} else {
			must(t, disk.WriteFile(d.Mount(), name, data))
		}
		st, err := datadir.Open(d.Mount(), cluster, 0)
		if errors.Is(err, datadir.ErrForeign) {
			return
		}
		must(t, err)
		inspect(t, d)
		if err := script.Verify(st, 0, 5); errors.Is(err, datadirtest.ErrWrong) {
			t.Error(err)
		}
	})
}
