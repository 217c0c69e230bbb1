package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Each small event takes a page, which the first rules do not count. A full disk takes no
// more, so what they did count would never reach retention_bytes.
func TestDisksThatFilledUnderTheFirstRulesGetRoomAfterTheUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	const retention, events = 2 << 20, 3500
	for capacity, fills := range map[int64]bool{20 << 20: true, 1 << 30: false} {
		l := startLoadedWith(t, 4, func(c *wire.Cluster) {
			c.Rules, c.Settings = 0, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: retention, CheckpointBytes: 32 << 10}
		})
		for _, n := range l.Nodes {
			n.Machine.Disk.SetCapacity(capacity)
		}
		sent := 0
		for sent < events && l.append(10, 5*time.Second) {
			sent++
		}
		if stopped := sent < events; stopped != fills {
			t.Fatalf("disks of %d MiB took %d events", capacity>>20, sent)
		}

		(&upgrading{Cluster: l.Cluster, t: t}).vote()
		for sent := range 200 {
			if !l.append(10, 20*time.Second) {
				t.Fatalf("disks of %d MiB take %d appends after the upgrade", capacity>>20, sent)
			}
		}
		l.RunFor(3 * time.Second)
		reader, _ := l.Client(0, identity.Reader)
		topic := l.request(reader, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}, time.Second).GetTopic()
		if start, kept := topic.Starts[0], topic.Ends[0]-topic.Starts[0]; !fills && start > 0 || kept < retention/4096/2 {
			t.Errorf("disks of %d MiB lost %d events, and keep %d", capacity>>20, start, kept)
		}
	}
}
