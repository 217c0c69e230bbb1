package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// diskWatch samples the servers' disks.
type diskWatch struct {
	low      int   // samples in which some server refused new bundles
	missing  int   // and in which some broker lacked history
	mostUsed int64 // by any
}

func (w *diskWatch) sample(l *load) {
	for _, b := range l.brokers {
		s := b.broker.Status()
		if s.DiskLow || slices.ContainsFunc(s.Stores, func(c *wire.StoreCondition) bool { return c.State == wire.StoreCondition_FULL }) {
			w.low++
		}
		if s.MissingBlocks > 0 {
			w.missing++
		}
	}
	for _, s := range l.servers() {
		free, total, _ := s.Disk.Mount().Space()
		w.mostUsed = max(w.mostUsed, total-free)
	}
	l.After(100*time.Millisecond, func() { w.sample(l) })
}

// stoppedGroupOnSmallDisks runs beside a second group that has no worker, until appends have waited for half a minute. Then that group starts.
func stoppedGroupOnSmallDisks(l *load, rate int) []figure {
	const capacity = 192 << 20
	for _, s := range l.servers() {
		s.Disk.SetCapacity(capacity)
	}
	disks, began := new(diskWatch), l.Elapsed()
	disks.sample(l)
	var slowest time.Duration
	for p := l.phase(rate, time.Second); p.events > 0.9*float64(rate) && !l.failed(); p = l.phase(rate, time.Second) {
		slowest = max(slowest, p.p99)
	}
	taken := float64(len(l.groups[0].handled)*l.eventBytes) / float64(capacity*max(l.stores, 1))
	l.log.Warn("held back", "after", l.Elapsed()-began)
	l.phase(rate, 2*time.Second)
	used, checkpoint := disks.mostUsed, l.brokers[0].broker.Status().Checkpoint
	waiting := l.phase(rate/8, 30*time.Second)
	grown := disks.mostUsed - used

	l.addGroup(secondGroup, l.workers)
	resumed := l.Elapsed()
	normal := l.heal(rate) - resumed
	return []figure{
		atMost("p99-ms-with-room", float64(slowest.Milliseconds()), float64(l.lateAfter.Milliseconds())),
		// New bundles get five eighths of such a disk.
		atLeast("share-of-disks-taken", taken, 0.45),
		atMost("events/s-while-held", waiting.events, 0),
		atMost("MiB-grown-while-held", float64(grown>>20), 4),
		atMost("low-samples", float64(disks.low), 0),
		noted("samples-with-gaps", float64(disks.missing)),
		atLeast("blocks-checkpointed-since", float64(l.brokers[0].broker.Status().Checkpoint-checkpoint), 1),
		atMost("s-to-normal", normal.Seconds(), 20),
	}
}

func TestAppendsWaitBeforeAStoppedGroupFillsTheDisksAndResumeUnaided(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes gigabytes to its disks")
	}
	t.Parallel()
	for _, stores := range []int{0, 1} {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			o := overload{script: stoppedGroupOnSmallDisks, rate: 500, site: site{
				stores: stores, relays: 1, lanes: 32, producers: 16, workers: 8, eventBytes: 16 << 10,
				retention: 32 << 20, checkpointBytes: 4 << 20, roundTrip: 4 * time.Millisecond, lateAfter: 500 * time.Millisecond,
			}}
			for _, f := range o.measure(t, 1) {
				if !f.met() {
					t.Error(f)
				}
			}
		})
	}
}
