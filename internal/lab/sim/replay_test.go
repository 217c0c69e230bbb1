package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// replayOfAll has a reader take every lane from its start, once appends have stopped. An upset may follow its start.
func replayOfAll(l *load, rate int, upset func()) []figure {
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
			f.Open(fetch.SoleStrand(number), 0, 0)
		}
	})
	l.After(time.Second/2, upset)
	l.events = 0
	l.runUntil(watched, func() bool { return read == l.total })
	// Each of f+1 members reads it from all its stores at once.
	inOrder := time.Duration(read*l.eventBytes>>10) * simhost.ServerDrive(l.slowerDisks).PerKiB
	sources := float64(l.keys.Cluster.Witnesses())
	return []figure{
		atLeast("share-read", float64(read)/float64(l.total), 1),
		atLeast("share-of-the-disks'-pace", inOrder.Seconds()/float64(l.stores)/(l.Elapsed()-began).Seconds(), 0.5),
		atMost("disk-time/in-order", (diskTime()-used).Seconds()/sources/inOrder.Seconds(), 1.5),
	}
}

func replaySite() site {
	s := smallSpools()
	s.lanes, s.workers, s.checkpointBytes = 512, 4, 8<<20
	return s
}

func TestAReplayOfManyLanesGoesAtHalfTheDisksPace(t *testing.T) {
	t.Parallel()
	script := func(l *load, rate int) []figure { return replayOfAll(l, rate, func() {}) }
	overload{script: script, rate: 2 * slowReadsRate, site: replaySite()}.require(t)
}

func TestAReplayGetsEveryEventThoughVotersAndStoresDie(t *testing.T) {
	t.Parallel()
	script := func(l *load, rate int) []figure {
		return replayOfAll(l, rate, func() {
			for i, s := range l.servers() {
				if i%2 == 0 {
					s.kill()
				}
			}
		})[:1]
	}
	overload{script: script, rate: slowReadsRate, site: replaySite()}.require(t)
}
