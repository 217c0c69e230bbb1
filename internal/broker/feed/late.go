package feed

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

const (
	// holeLasts is how long siblings are taken to lack what they have said that they lack.
	holeLasts = time.Second
	// sweepPatience is how long an owner waits for the sweep to bring anything.
	sweepPatience = 2 * time.Second
	// The sweep has half of a spool's memory under way at once. If that memory holds under sweepRound of new events, it cannot gain on them.
	sweepRound = 100 * time.Millisecond
	// A sweep whose steps are sweepPause apart only trickles, so what it brings does not renew that patience.
	sweepPause = 500 * time.Millisecond
	// The sweep reads a bundle whole, and so gains on owners' own reads, only for over one part in loneParts of it.
	loneParts = 10
)

// hole is where a subscription's events are in no spool.
type hole struct {
	end   uint64
	found time.Time
	// awaited is set while its owner waits for the sweep, which gets ten times as much from the disks as its own reads would.
	awaited bool
	since   time.Time // when it last had events from a spool, or began to wait
	// lone is set while its owner fills it by itself, and surveyed once the sweep has been told of the owner.
	lone, surveyed bool
}

// readSpooled looks for the next events in this feed's spool and then in its siblings'. These reads take no trip,
// so they wait for no reader of history. Only what every spool lacks is read from its bundles.
func (s *subscription) readSpooled() {
	f, stamp := s.consumer.feed, s.consumer.feed.stamp
	ask := spool.Ask{Lane: s.lane, Range: lane.Range{From: s.next, To: f.block.Lanes.End(s.lane)}, MaxBytes: s.askedBytes(), FirstBytes: lane.EventOverhead + lane.MaxEventSize}
	if ask.Member, ask.MemoryOnly = s.consumer.member, !s.portion.needed; s.portion.small {
		ask.FirstBytes = homelink.SmallEvent
	}
	if s.readAt = f.cfg.Loop.Now(); s.hole.since.IsZero() {
		s.hole.since = s.readAt
	}
	end := func(p spool.Piece, count *traffic) {
		run, err := p.Run(s.lane)
		if p.Next == ask.From && err == nil && stamp == f.stamp {
			if count.add(&run); !f.sweepPaused || !f.Keeper().Sweeping() {
				s.hole.since = f.cfg.Loop.Now()
			}
			s.finishRead(&run, nil)
			return
		}
		if s.hole.end = p.Next; !s.hole.surveyed && s.expectsSweep() {
			s.goAlone()
		}
		if s.hole.awaited = s.expectsSweep() && s.readAt.Sub(s.hole.since) < sweepPatience; s.hole.awaited {
			if !s.hole.surveyed && !f.toldOfWait {
				f.toldOfWait = true
				f.onWait.call()
			}
			s.finishRead(nil, nil)
			return
		}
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

// goAlone has an owner that has just come read for itself, unless many do. It then starts at once, and takes its own
// member's turns at the disks. And nothing is fetched ahead of it, which would be wasted if it only tries this source.
func (s *subscription) goAlone() {
	if f := s.consumer.feed; f.hasLoneRoom(s.lane.Topic) {
		s.hole.lone, f.lone = true, append(f.lone, s)
	}
}

func (f *Feed) hasLoneRoom(topic wire.TopicID) bool {
	cluster := f.cfg.Trust.Cluster()
	feeds := max(len(cluster.Stores(f.cfg.Notary.Member)), 1)
	return len(f.lone) < int(cluster.Topic(topic).GetLanes())/(loneParts*feeds)
}

// reviewLone hands all that read for themselves to the sweep, once they are enough for it.
func (f *Feed) reviewLone() {
	f.lone = slices.DeleteFunc(f.lone, func(s *subscription) bool {
		s.hole.lone = s.hole.lone && s.behind() && s.next < s.hole.end
		return !s.hole.lone
	})
	if len(f.lone) > 0 && !f.hasLoneRoom(f.lone[0].lane.Topic) {
		for _, s := range f.lone {
			s.hole.lone = false
		}
		f.lone = nil
	}
}

// isSweptFor reports whether the sweep is told of the subscription.
func (s *subscription) isSweptFor() bool {
	return s.behind() && !s.hole.lone && s.consumer.feed.spool.Needs(s.lane, s.next) && s.needed()
}

// expectsSweep reports whether the sweep will bring its next event. After a start, that is likely until the first survey tells.
// An owner that is near its lane's end does not begin to wait, since one read of its own is sooner done.
func (s *subscription) expectsSweep() bool {
	f := s.consumer.feed
	switch {
	case float64(f.cfg.Spool.Memory) < f.pace.appended.rate.Mean*sweepRound.Seconds():
		return false
	case !s.hole.awaited && s.next+farEvents >= f.block.Lanes.End(s.lane):
		return false
	case f.cfg.Loop.Now().Before(f.firstSurveyBy):
		return s.needed() && !s.hole.lone
	}
	return s.isSweptFor() && s.next < f.sweptBelow.Get(s.lane)
}

func (s *subscription) awaitsSweep() bool {
	return s.hole.awaited && s.next < s.hole.end && s.expectsSweep() && s.consumer.feed.spool.Held(s.lane).Next(s.next) != s.next
}

// lookAgain is for lanes that the sweep has brought nothing here of late. It may have stopped, or dealt them to a sibling.
func (c *consumer) lookAgain() {
	now := c.feed.cfg.Loop.Now()
	for _, grant := range c.owned {
		if s := c.subscriptions[grant.Strand()]; s != nil && s.hole.awaited && now.Sub(s.hole.since) >= statusPeriod {
			if s.hole.awaited, s.hole.found = false, (time.Time{}); s.wake() {
				c.flushSoon()
			}
		}
	}
}

func sendSoon(s *subscription) { s.consumer.flushSoon() }

// lateTraffic is the events that were not in the cache, by where they were found.
type lateTraffic struct{ spooled, borrowed, stored, swept, replayed traffic }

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
	replayedGauge    = &measure.Gauge{Name: "feed_from_replays_bytes_per_second", Help: "Those that are read in the order of their bundles for one consumer of many lanes."}
	storedGauge      = &measure.Gauge{Name: "feed_from_bundles_bytes_per_second", Help: "Those that are read one by one from their bundles, which is the slowest way."}
)

func (f *Feed) showLate() {
	m, late := f.cfg.Loop.Measures(), &f.late
	memory, disk := f.spool.Bytes()
	m.Show(spoolMemoryGauge, float64(memory))
	m.Show(spoolDiskGauge, float64(disk))
	show := func(g *measure.Gauge, t *traffic) {
		t.measure(f.pace.span)
		m.Show(g, t.rate.Mean)
	}
	show(sweptGauge, &late.swept)
	show(spooledGauge, &late.spooled)
	show(borrowedGauge, &late.borrowed)
	show(replayedGauge, &late.replayed)
	show(storedGauge, &late.stored)
}
