package datadir_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

func writeLabel(t *testing.T, d *simhost.Disk, format int) {
	text := fmt.Appendf(nil, "tallylog format %d cluster %s member 0", format, cluster)
	line := fmt.Sprintf("%s crc %08x\n", text, disk.Checksum(0, text))
	must(t, disk.WriteFile(d.Mount(), "label", []byte(line+line)))
}

// The build that wrote the first format refuses a folder with any other label.
func TestAFolderOfTheFirstFormatOpensAndTakesTheNewLabel(t *testing.T) {
	d := simhost.NewDisk(1)
	create(t, d.Mount())
	writeLabel(t, d, 1)
	if found := inspect(t, d); len(found.Problems) > 0 || found.Label.Format != 1 {
		t.Errorf("inspecting it found %+v", found)
	}
	if open(t, d.Mount()).Votes.MustRejoin() {
		t.Error("its vote log is no longer trusted")
	}
	label, err := disk.ReadFile(d.Mount(), "label")
	if must(t, err); strings.Count(string(label), fmt.Sprint("format ", datadir.Format)) != 2 {
		t.Errorf("its label is %q", label)
	}
}

// The second release wrote this folder. It mended a bundle of height 7, and still lacked that of height 13.
func TestAFolderOfTheSecondReleaseKeepsItsMendedBundleAndItsGap(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format-2-gaps.zip")
	must(t, err)
	defer func() { must(t, archive.Close()) }()
	d := simhost.NewDisk(1)
	for _, f := range archive.File {
		data, err := fs.ReadFile(archive, f.Name)
		must(t, errors.Join(err, disk.WriteFile(d.Mount(), f.Name, data)))
	}
	st := open(t, d.Mount())
	_, err = st.Scrub(math.MaxInt64)
	must(t, err)
	if st.Latest().Height != 20 || st.WholeThrough() != 10 || st.Usage().MissingBlocks != 5 || len(st.Bundles.Loose()) != 3 {
		t.Errorf("at checkpoint %d, it is whole through %d, with %+v", st.Latest().Height, st.WholeThrough(), st.Usage())
	}
	for offset := range uint64(36) {
		if _, err := st.History.ReadLane(datadirtest.Lane(0), offset, 1); (err != nil) != (offset == 20 || offset == 21) {
			t.Errorf("offset %d: %v", offset, err)
		}
	}
}

func TestAnEmptyFolderOpensOnAFullDiskAndTakesItsLabelOnceThereIsRoom(t *testing.T) {
	d := simhost.NewDisk(0)
	d.SetCapacity(1 << 20)
	must(t, disk.WriteFile(d.Mount(), "other", make([]byte, 1<<20)))
	st := open(t, d.Mount())
	if must(t, st.Tend()); !st.Votes.MustRejoin() {
		t.Error("its vote log is trusted")
	}
	d.SetCapacity(1 << 30)
	must(t, st.Tend())
	if _, err := datadir.Open(d.Mount(), cluster, 1); !errors.Is(err, datadir.ErrForeign) {
		t.Errorf("another broker got %v", err)
	}
}

// badSector fails every read of one file until that is replaced.
type badSector struct {
	disk.FS
	name string
}

type unreadable struct{ disk.File }

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (b *badSector) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := b.FS.Open(name, mode)
	if name == b.name {
		f = unreadable{f}
	}
	return f, err
}

func (b *badSector) Rename(from, to string) error {
	if to == b.name {
		b.name = ""
	}
	return b.FS.Rename(from, to)
}

func TestAnUnreadableLabelIsMendedLikeAGarbledOne(t *testing.T) {
	script, d := newScript(10, 100), simhost.NewDisk(0)
	must(t, script.Play(create(t, d.Mount()), 0, 10))
	folder := &badSector{d.Mount(), "label"}
	found, err := datadir.Inspect(folder, func(int, int) error { return nil })
	if must(t, err); !slices.Equal(found.Problems, []string{"label is damaged"}) {
		t.Errorf("inspecting it found %q", found.Problems)
	}
	st := open(t, folder)
	if must(t, script.Verify(st, 0, 10)); !st.Votes.MustRejoin() || !datadir.Labelled(folder) {
		t.Errorf("marked %v, labelled %v", st.Votes.MustRejoin(), datadir.Labelled(folder))
	}
}
