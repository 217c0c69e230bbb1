package disk_test

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestAFileBeingDiscardedSlowlyIsWholeOrGoneAfterAPowerLoss(t *testing.T) {
	content := bytes.Repeat([]byte("tallylog"), 800_000)
	for n := 1; ; n++ {
		d := simhost.NewDisk(uint64(n))
		folder := d.Mount()
		if err := disk.WriteFile(folder, "large", content); err != nil {
			t.Fatal(err)
		}
		d.PowerLossAt(n)
		if disk.DiscardSlowly(folder, "large") == nil {
			if names, err := folder.List(); err != nil || len(names) > 0 {
				t.Fatalf("%v are left: %v", names, err)
			}
			return
		}
		if got, err := disk.ReadFile(d.Mount(), "large"); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(got, content) {
			t.Fatalf("operation %d left %d of %d bytes: %v", n, len(got), len(content), err)
		}
	}
}
