package datadir_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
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
