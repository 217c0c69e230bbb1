package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// refillCase is a member of four that loses its disks. Each of its machines has a link of its own.
type refillCase struct {
	stores, megabits int
	roundTrip        time.Duration // to other members
	megabytes        int           // of history, in eight chapters
}

// play returns the share of its links that the history took, and how many times its size came over them.
func (c refillCase) play(t testing.TB) (share, times float64) {
	const size = 250_000
	history := c.megabytes * 1_000_000
	l := startLoadedWith(t, 4, func(config *wire.Cluster) {
		config.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40, CheckpointBytes: uint64(history / 8)}
		identitytest.Stores(c.stores)(config)
	})
	l.appendMany(history/size, size)
	l.RunFor(3 * time.Minute)
	var links []*simhost.Link
	n := l.Nodes[3]
	for _, p := range append(n.Stores[:c.stores:c.stores], n.Process) {
		p.Machine.Disk.Wipe()
		p.Machine.Link = &simhost.Link{BytesPerSecond: c.megabits * 1_000_000 / 8}
		p.Machine.Site = 1
		links = append(links, p.Machine.Link)
	}
	l.RoundTrips = [][]time.Duration{{0, c.roundTrip}, {c.roundTrip, 0}}
	l.Restart(3)
	for i := range c.stores {
		l.RestartStore(3, i)
	}
	l.Await("it has a checkpoint", time.Minute, func() bool { return l.status(3).MissingBlocks > 0 })
	start := l.Elapsed()
	for l.status(3).MissingBlocks > 0 {
		if l.RunFor(10 * time.Millisecond); l.Elapsed()-start > 10*time.Minute {
			t.Fatalf("it is still not whole: %v", l.status(3))
		}
	}
	for _, link := range links {
		times += float64(link.Received) / float64(history)
	}
	return float64(history) / (l.Elapsed() - start).Seconds() / float64(max(c.stores, 1)*links[0].BytesPerSecond), times
}

func BenchmarkRefill(b *testing.B) {
	for _, stores := range []int{0, 1, 4} {
		for _, c := range []refillCase{{stores, 4, 60 * time.Millisecond, 40}, {stores, 1000, 0, 600}, {stores, 1000, 60 * time.Millisecond, 600}} {
			b.Run(fmt.Sprintf("stores=%d/Mbit=%d/%v", c.stores, c.megabits, c.roundTrip), func(b *testing.B) {
				for b.Loop() {
					share, times := c.play(b)
					b.ReportMetric(100*share, "%-of-links")
					b.ReportMetric(times, "fetches/byte")
				}
			})
		}
	}
}

func TestARefillOverANarrowLinkFetchesEachByteAboutOnce(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		if share, times := (refillCase{stores, 4, 60 * time.Millisecond, 40}).play(t); share < 0.7 || times > 1.4 {
			t.Errorf("with %d stores, the history took %.2f of the link, and came %.2f times", stores, share, times)
		}
	}
}
