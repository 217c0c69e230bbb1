package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// These are checked on sound brokers, in the seeds that are about jumps.
const (
	// EnoughCopies: no more than f brokers go past a chapter without ever having had it.
	EnoughCopies check.Promise = "enough-copies"
	// KnowsItsGaps: a broker whose disk is undamaged loses nothing that it says it has.
	KnowsItsGaps check.Promise = "knows-its-gaps"
	// FreesSpace: bundles that a checkpoint passed over go once retention has passed that.
	FreesSpace check.Promise = "frees-space"
)

const (
	// A gap may be filled again within moments, so a broker is asked often. Its disk is slow to read.
	statusEvery = 40 * time.Millisecond
	sightEvery  = 500 * time.Millisecond
	// storesSettle is how long a voter may take to count what a change of its stores has cost.
	storesSettle = time.Second
	farBehind    = 16 // blocks
)

// custody is what a broker has ever written of history.
type custody struct {
	chapters   []uint64 // heights
	checkpoint uint64
}

// watchedDisk follows a server by the files that get their names.
type watchedDisk struct {
	disk.FS
	renamed func(from, to string)
}

func (d watchedDisk) Rename(from, to string) error {
	err := d.FS.Rename(from, to)
	if err == nil {
		d.renamed(from, to)
	}
	return err
}

func named(name, format string, numbers ...any) bool {
	_, err := fmt.Sscanf(name+"\n", format+"\n", numbers...)
	return err == nil
}

func (b *brokerNode) renamed(from, to string) {
	c := &b.custody
	var after, height uint64
	switch {
	case named(to, "chapter-%d-%d", &after, &height):
		c.chapters = append(c.chapters, height)
	case named(to, "checkpoint-%d", &height) && height > c.checkpoint:
		c.checkpoint = height
		b.run.countCopies()
	case named(to, "places-%d-%d", &after, &height) && height <= c.checkpoint:
		b.onceWhole(func() { b.reach(refillEnded) })
	case strings.HasPrefix(from, "bundles-") && !strings.HasSuffix(from, disk.TempSuffix) && b.run.plan.retention == ampleRetention:
		b.onceWhole(b.checkWhole) // a segment was freed
	}
}

// onceWhole runs f after the disk call in hand, if the broker then says that it lacks nothing.
func (b *brokerNode) onceWhole(f func()) {
	b.run.After(0, func() {
		if b.alive() && b.broker.Status().MissingBlocks == 0 {
			f()
		}
	})
}

// countCopies takes it that every faulty broker has every chapter, which is the most that
// the others may assume. A broker that has yet to pass a chapter can still make it.
func (r *run) countCopies() {
	if r.plan.retention != ampleRetention {
		return
	}
	brokers := r.soundBrokers()
	for _, holder := range brokers {
		for _, height := range holder.custody.chapters {
			without := 0
			for _, b := range brokers {
				if b.custody.checkpoint >= height && !slices.Contains(b.custody.chapters, height) {
					without++
				}
			}
			if without > r.keys.Cluster.Faulty() {
				r.violate(EnoughCopies, "%d sound brokers have gone past the chapter at height %d without a copy", without, height)
				return
			}
		}
	}
}

// sighting is a broker's disk at one of its checkpoints.
type sighting struct {
	height, floor uint64
	// passed has the bundles that are loose and behind the checkpoint, for each server that could be looked at.
	passed map[string][]batch.Ref
}

func (s sighting) has(ref batch.Ref) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.passed)), func(refs []batch.Ref) bool { return slices.Contains(refs, ref) })
}

// watchCustody checks a broker for as long as a process of its runs.
func (b *brokerNode) watchCustody(p *simhost.Process) {
	if !b.run.plan.jumps || b.character != sound {
		return
	}
	every, look := statusEvery, b.gapWatcher()
	if b.run.plan.retention != ampleRetention {
		every, look = sightEvery, b.spaceWatcher()
	}
	var again func()
	again = func() {
		if p.Alive() && !b.jumps.damaged {
			look(b.broker.Status())
			b.run.After(every, again)
		}
	}
	b.run.After(0, again)
}

// gapWatcher knows that only a new checkpoint can leave a gap, or a store that is away, set aside, hindered, being drained, or new.
func (b *brokerNode) gapWatcher() func(*wire.BrokerStatus) {
	var last *wire.BrokerStatus
	var steadyFrom, calmFrom time.Duration
	var shaken uint64 // the last height that was decided near trouble at a store
	return func(s *wire.BrokerStatus) {
		now, split := b.run.Elapsed(), len(s.Stores) > 0
		troubled := slices.ContainsFunc(s.Stores, uncounted) || connections(s) != connections(last) || split && slices.ContainsFunc(b.servers(), (*server).hindered)
		if troubled {
			calmFrom = now + storesSettle
		}
		if now < calmFrom {
			shaken = s.Height
		}
		// A new chapter's gaps show only once the stores have answered for it, and a block's once it is executed.
		if troubled || split && (s.Checkpoint != last.GetCheckpoint() || s.Executed < shaken && s.Executed+farBehind < s.Height) {
			steadyFrom = now + storesSettle
		}
		switch {
		case last == nil:
		case s.Checkpoint == last.Checkpoint && now >= steadyFrom && s.MissingBlocks > last.MissingBlocks:
			b.run.violate(KnowsItsGaps, "%s lacked %d blocks, and now lacks %d", b.Address, last.MissingBlocks, s.MissingBlocks)
		case s.MissingBlocks == 0 && last.MissingBlocks > 0:
			b.checkWhole()
		}
		last = s
	}
}

func (b *brokerNode) spaceWatcher() func(*wire.BrokerStatus) {
	var seen []sighting
	var checkpoint uint64
	var stores string
	return func(s *wire.BrokerStatus) {
		// A store that comes back has its loose bundles judged anew.
		if now := connections(s); now != stores {
			seen, stores = nil, now
		}
		if s.Checkpoint > checkpoint {
			seen, checkpoint = append(seen, b.sight()), s.Checkpoint
			b.checkFreed(seen)
		}
	}
}

// checkWhole reads all history from a copy of the disks.
func (b *brokerNode) checkWhole() {
	if b.jumps.damaged {
		return
	}
	var missing uint64
	s, err := b.openKept()
	if err == nil {
		missing, err = s.missingBlocks()
	}
	if err != nil || missing > 0 {
		b.run.violate(KnowsItsGaps, "%s says that it lacks nothing, and not all of its history can be read (error: %v)", b.Address, err)
	}
}

func (b *brokerNode) sight() sighting {
	s, err := b.openCopy((*simhost.Disk).Snapshot)
	if err != nil {
		b.run.violate(StaysUp, "%s could not start again: %v", b.Address, err)
		return sighting{}
	}
	return sighting{s.Latest().Height, s.History.Floor(), b.passedOver(s.Dir)}
}

// passedBy returns a test of whether a bundle is behind a folder's latest checkpoint.
func (b *brokerNode) passedBy(s *datadir.Dir) func(batch.Ref) bool {
	_, encoded, readErr := s.LatestCheckpoint()
	if encoded == nil && readErr == nil {
		return func(batch.Ref) bool { return false }
	}
	ordering, err := state.ControlOf(b.run.keys.Cluster, encoded)
	if err := errors.Join(readErr, err); err != nil {
		b.run.violate(StaysUp, "%s could not start again: %v", b.Address, err)
		return func(batch.Ref) bool { return false }
	}
	return ordering.Streams().Passed
}

func (b *brokerNode) passedOver(s *datadir.Dir) map[string][]batch.Ref {
	loose, status, passed := map[string][]batch.Ref{b.Address: s.Bundles.Loose()}, b.broker.Status(), b.passedBy(s)
	for _, store := range b.keptStores() {
		// After a power loss, the voter may still show the process before this one.
		if store.alive() && store.store.Serving() && store.shownAs(status, wire.StoreCondition_SERVING) {
			loose[store.Address] = store.store.Folder.Loose()
		}
	}
	for server, refs := range loose {
		loose[server] = slices.DeleteFunc(refs, func(ref batch.Ref) bool { return !passed(ref) })
	}
	return loose
}

// checkFreed gives the broker two more checkpoints after the one whose floor lets bundles go,
// since the disk says which are loose only as of a checkpoint.
func (b *brokerNode) checkFreed(seen []sighting) {
	if len(seen) < 4 {
		return
	}
	now, floor := seen[len(seen)-1], seen[len(seen)-3].floor
	for i, old := range seen {
		for _, server := range slices.Sorted(maps.Keys(old.passed)) {
			for _, ref := range old.passed[server] {
				if old.height <= floor && now.has(ref) && !freedIn(seen[i:], server, ref) {
					b.run.violate(FreesSpace, "%s still keeps bundle %d of stream %d, from below height %d, and its floor is %d",
						b.Address, ref.Number, ref.Stream, old.height, now.floor)
					return
				}
			}
		}
	}
}

// freedIn reports whether a server was looked at while the member had no copy of a bundle.
// A later copy is then one that a relay sent again, and has its own time to go.
func freedIn(seen []sighting, server string, ref batch.Ref) bool {
	return slices.ContainsFunc(seen, func(s sighting) bool {
		_, looked := s.passed[server]
		return looked && !s.has(ref)
	})
}
