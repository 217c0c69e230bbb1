package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// The other program fills the disks, and then keeps nearly half. That leaves the margin, and little more than the size needs.
func TestAppendsResumeWhileAnotherProgramStillHasPartOfTheDisks(t *testing.T) {
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 4 << 20, CheckpointBytes: 1 << 20}
				identitytest.Stores(stores)(c)
			})
			var folders []disk.FS
			for _, n := range l.Nodes {
				for _, p := range append(n.Stores[:stores:stores], n.Process) {
					p.Machine.Disk.SetCapacity(80 << 20)
					folders = append(folders, p.Machine.Disk.Mount())
				}
			}
			l.appendMany(20, 300_000)
			take := func(folder disk.FS, name string, bytes int64) {
				if err := disk.Publish(folder, name, func(f disk.File) error { return f.Allocate(bytes) }); err != nil {
					t.Fatal(err)
				}
			}
			for _, folder := range folders {
				take(folder, "stays", 36<<20)
				free, _, _ := folder.Space()
				take(folder, "goes", free)
			}
			if l.RunFor(5 * time.Second); l.append(300_000, 5*time.Second) {
				t.Fatal("the disks are not full")
			}
			for _, folder := range folders {
				if err := folder.Remove("goes"); err != nil {
					t.Fatal(err)
				}
			}
			for i := range 40 {
				if !l.append(300_000, 20*time.Second) {
					t.Fatalf("event %d waits: %v", i, l.status(0))
				}
			}
		})
	}
}
