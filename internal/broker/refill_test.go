package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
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
		for _, c := range []refillCase{{stores, 4, 60 * time.Millisecond, 40}, {stores, 100, 60 * time.Millisecond, 240}, {stores, 1000, 0, 600}, {stores, 1000, 60 * time.Millisecond, 600}} {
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

// loadedRefill is a member of four that loses its disks, where each machine's link carries ten times the load.
type loadedRefill struct {
	stores, megabytes int
	wider             int  // is the member's own link than those
	needed            bool // another voter stops as soon as the member votes
}

// play returns the p99 of acknowledgements before and during the refill, and the share of the spare links that the history took.
func (c loadedRefill) play(t testing.TB) (before, during time.Duration, share float64) {
	const link, rate, size = 125_000_000, 500, 25_000
	stores, megabytes := c.stores, c.megabytes
	l := startLoadedWith(t, 4, func(config *wire.Cluster) {
		config.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40, CheckpointBytes: 64 << 20}
		identitytest.Stores(stores)(config)
	})
	l.appendMany(4*megabytes, 250_000)
	for _, n := range l.Nodes {
		for _, p := range append(n.Stores[:stores:stores], n.Process) {
			p.Machine.Link, p.Machine.SyncTime = &simhost.Link{BytesPerSecond: link}, 2*time.Millisecond
			if n == l.Nodes[3] {
				p.Machine.Link.BytesPerSecond *= c.wider
			}
		}
	}
	sent, next := map[*producer.Ticket]time.Duration{}, l.Elapsed()
	p99 := func(over func() bool) time.Duration {
		var took []time.Duration
		for start := l.Elapsed(); !over(); l.RunFor(time.Millisecond) {
			if l.Elapsed()-start > time.Minute {
				t.Fatalf("it is still not whole: %v", l.status(3))
			} else if l.Elapsed() >= next {
				ticket, _, err := l.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, size)}})
				if err != nil {
					t.Fatal(err)
				}
				sent[&ticket], next = l.Elapsed(), next+time.Second/rate
			}
			for ticket, at := range sent {
				select {
				case <-ticket.Done():
					took = append(took, l.Elapsed()-at)
					delete(sent, ticket)
				default:
				}
			}
		}
		slices.Sort(took)
		return took[len(took)*99/100]
	}
	for range 2 {
		end := l.Elapsed() + time.Second
		before = p99(func() bool { return l.Elapsed() >= end })
	}
	l.wipeWithStores(3, stores)
	start, began := l.Elapsed(), false
	during = p99(func() bool {
		missing := l.status(3).MissingBlocks > 0
		if c.needed && l.AllVoting() && l.Nodes[2].Alive() {
			l.Nodes[2].Kill()
		}
		began = began || missing
		return began && !missing
	})
	return before, during, float64(megabytes*1_000_000+2*rate*size) / (l.Elapsed() - start).Seconds() / float64(min(c.wider, 3)*max(stores, 1)*link-rate*size)
}

func (l *loaded) wipeWithStores(id wire.Seat, stores int) {
	for _, p := range append(l.Nodes[id].Stores[:stores:stores], l.Nodes[id].Process) {
		p.Machine.Disk.Wipe()
	}
	l.Restart(id)
	for i := range stores {
		l.RestartStore(id, i)
	}
}

func BenchmarkRefillUnderLoad(b *testing.B) {
	for _, c := range []loadedRefill{{0, 1200, 1, false}, {0, 1200, 1, true}, {0, 1200, 10, false}, {2, 1200, 1, true}} {
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			for b.Loop() {
				before, during, share := c.play(b)
				b.ReportMetric(1000*before.Seconds(), "p99-ms-before")
				b.ReportMetric(1000*during.Seconds(), "p99-ms-during")
				b.ReportMetric(100*share, "%-of-spare")
			}
		})
	}
}

func TestADistantMemberRefillsOverTheLinksOfAllItsStores(t *testing.T) {
	t.Parallel()
	if share, _ := (refillCase{4, 100, 60 * time.Millisecond, 240}).play(t); share < 0.8 {
		t.Errorf("the history took %.2f of the links", share)
	}
}
