package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// replayOfAll has a reader take every lane from its start, once appends have stopped.
func replayOfAll(l *load, rate int) []figure {
	const historyOf, watched = 10 * time.Second, 20 * time.Second
	l.phase(rate, historyOf)
	l.phase(0, 4*time.Second)
	diskTime := func() (all time.Duration) {
		for _, s := range l.servers() {
			if s.Drive != nil {
				all += s.Drive.Used
			}
		}
		return all
	}
	read, began, used := 0, l.Elapsed(), diskTime()
	l.addClient("replay", 0, identity.Reader, func(_ *node, c *client.Client) {
		tenures := make([]*check.Tenure, l.lanes)
		f := l.follow(c, identitytest.TopicID, func(number uint32, first uint64, events []fetch.Event) {
			l.deliver(tenures[number], first, events)
			read += len(events)
		}, func(err error) { l.violate(Progress, "the replay failed: %v", err) })
		for number := range l.lanes {
			tenures[number] = l.history.Tenure(check.Owner{Lane: number, Worker: "the replay"})
			f.Open(number, 0, 0)
		}
	})
	l.events = 0
	l.runUntil(watched, func() bool { return read == l.total })
	// Each of f+1 members reads it from all its stores at once.
	inOrder := time.Duration(read*l.eventBytes>>10) * simhost.ServerDrive(l.slowerDisks).PerKiB
	sources := float64(l.keys.Cluster.Witnesses())
	return []figure{
		atLeast("share-read", float64(read)/float64(l.total), 1),
		atLeast("share-of-the-disks'-pace", inOrder.Seconds()/float64(l.stores)/(l.Elapsed()-began).Seconds(), 0.5),
		noted("disk-time/in-order", (diskTime()-used).Seconds()/sources/inOrder.Seconds()),
	}
}

func TestAReplayOfManyLanesGoesAtHalfTheDisksPace(t *testing.T) {
	t.Parallel()
	for _, lanes := range []uint32{64, 512} {
		t.Run(fmt.Sprint(lanes), func(t *testing.T) {
			t.Parallel()
			s := smallSpools()
			s.lanes, s.workers, s.checkpointBytes = lanes, 4, 8<<20
			overload{script: replayOfAll, rate: 2 * slowReadsRate, site: s}.require(t)
		})
	}
}
