package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

const (
	// holeLasts is how long siblings are taken to lack what they have said that they lack.
	holeLasts = time.Second
	// sweepPatience is how long an owner waits for events that the sweep has promised.
	sweepPatience = 2 * time.Second
)

// hole is where a subscription's events are in no spool.
type hole struct {
	end   uint64
	found time.Time
}

// readSpooled looks for the next events in this feed's spool and then in its siblings'. These reads take no trip,
// so they wait for no reader of history. Only what every spool lacks is read from its bundles.
func (s *subscription) readSpooled() {
	f, stamp := s.consumer.feed, s.consumer.feed.stamp
	ask := spool.Ask{Lane: s.lane, Range: lane.Range{From: s.next, To: f.block.Lanes.End(s.lane)}, MaxBytes: s.askedBytes(), FirstBytes: lane.EventOverhead + lane.MaxEventSize}
	if s.portion.small {
		ask.FirstBytes = homelink.SmallEvent
	}
	s.readAt = f.cfg.Loop.Now()
	end := func(p spool.Piece, count *traffic) {
		run, err := p.Run(s.lane)
		if p.Next == ask.From && err == nil && stamp == f.stamp {
			count.add(&run)
			s.finishRead(&run, nil)
			return
		}
		s.hole.end = p.Next
		s.queueStored()
		f.startQueuedReads()
	}
	f.Keeper().look(stamp, ask, func(own spool.Piece) {
		switch known := s.next < s.hole.end && s.readAt.Sub(s.hole.found) < holeLasts; {
		case own.Next == ask.From || f.cfg.Siblings == nil || s.dropped:
			end(own, &f.late.spooled)
		case known:
			end(spool.Piece{Next: min(own.Next, s.hole.end)}, nil)
		default:
			f.cfg.Siblings.Look(f.cfg.Loop, stamp, ask, func(p spool.Piece) {
				p.Next, s.hole.found = min(p.Next, own.Next), f.cfg.Loop.Now()
				end(p, &f.late.borrowed)
			})
		}
	})
}

// promise is the sweep's word that it will bring a lane's events from an offset on. An owner that read
// those itself would take the disks from the sweep, which gets ten times as much from them.
type promise struct {
	from uint64 // or 0 for none
	made time.Time
}

// noteSwept wakes whoever waited for a step, even if that has failed.
func (f *Feed) noteSwept(id lane.ID, to uint64, more bool) {
	w := f.watchers.Get(id)
	if w == nil {
		return
	}
	w.wakeBelow(max(to, w.promise.from+1), sendSoon)
	if w.promise = (promise{}); more {
		w.promise = promise{to, f.cfg.Loop.Now()}
	}
}

func (s *subscription) awaitsSweep() bool {
	from := s.watchers.promise.from
	return from != 0 && from == s.next && s.consumer.feed.spool.Held(s.lane).Next(from) != from
}

// endPromises is for those that the sweep has not kept.
func (f *Feed) endPromises() {
	now := f.cfg.Loop.Now()
	for _, topic := range slices.Sorted(maps.Keys(f.watchers)) {
		for _, w := range f.watchers[topic] {
			if w != nil && w.promise.from != 0 && now.Sub(w.promise.made) >= sweepPatience {
				w.wakeBelow(w.promise.from+1, sendSoon)
				w.promise = promise{}
			}
		}
	}
}

func sendSoon(s *subscription) { s.consumer.flushSoon() }

// lateTraffic is the events that were not in the cache, by where they were found.
type lateTraffic struct{ spooled, borrowed, stored, swept traffic }

func (t *traffic) add(run *lane.Run) {
	for i := range run.Entries {
		t.bytes += uint64(len(run.Entries[i].Event))
	}
}

var (
	spoolMemoryGauge = &measure.Gauge{Name: "spool_memory_bytes", Help: "The memory that late events take."}
	spoolDiskGauge   = &measure.Gauge{Name: "spool_disk_bytes", Help: "The disk that they take, which counts as free."}
	sweptGauge       = &measure.Gauge{Name: "spool_swept_bytes_per_second", Help: "What the sweep brings into the spool."}
	spooledGauge     = &measure.Gauge{Name: "feed_from_spool_bytes_per_second", Help: "Old events that consumers get from this server's spool."}
	borrowedGauge    = &measure.Gauge{Name: "feed_from_siblings_bytes_per_second", Help: "Those that they get from the spools and caches of the member's other stores."}
	storedGauge      = &measure.Gauge{Name: "feed_from_bundles_bytes_per_second", Help: "Those that are read one by one from their bundles, which is the slowest way."}
)

func (f *Feed) showLate() {
	m, late := f.cfg.Loop.Measures(), &f.late
	memory, disk := f.spool.Bytes()
	m.Show(spoolMemoryGauge, float64(memory))
	m.Show(spoolDiskGauge, float64(disk))
	show := func(g *measure.Gauge, t *traffic) {
		t.measure()
		m.Show(g, t.rate.Mean)
	}
	show(sweptGauge, &late.swept)
	show(spooledGauge, &late.spooled)
	show(borrowedGauge, &late.borrowed)
	show(storedGauge, &late.stored)
}
