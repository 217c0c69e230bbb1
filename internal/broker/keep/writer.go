package keep

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	maxGroupBytes = 4 << 20
	maxGroup      = 1024
	// A segment should last for fewestWrites, and retention should keep fewestSegments.
	fewestWrites, fewestSegments = 16, 16
	// A write counts for at most maxSurprise more than twice the typical, so that one pause does not pass for a slow disk.
	maxSurprise = 30 * time.Millisecond
)

// Writer syncs bundles in groups, taking members in turn.
type Writer struct {
	loop     loop.Loop
	disk     Disk
	trust    *identity.Trust
	log      *slog.Logger
	fatal    func(error)
	queue    *fair.Queue[Write]
	writing  bool
	full     bool
	latest   time.Duration // that a write took
	took     measure.Average[time.Duration]
	idle     func() // waits until nothing is left to write
	Finished func() // follows the outcomes of each group
}

// Write is one bundle to sync.
type Write struct {
	Bundle *batch.Bundle
	Again  bool        // it was queued before, and is written only if that copy is not there
	Done   func(error) // gets nil or ErrFull
}

// NewWriter gives fatal any error of the disk other than want of space.
func NewWriter(l loop.Loop, disk Disk, trust *identity.Trust, log *slog.Logger, fatal func(error)) *Writer {
	return &Writer{loop: l, disk: disk, trust: trust, log: log, fatal: fatal, Finished: func() {}, queue: fair.NewQueue[Write]()}
}

// Add queues a bundle. The caller calls Start once it has added all that it has.
func (w *Writer) Add(member wire.MemberID, one Write) {
	w.queue.Push(member, one, one.Bundle.Size())
}

// WhenIdle calls f once every write is over. It forgets an earlier f that still waits.
func (w *Writer) WhenIdle(f func()) {
	w.idle = f
	w.Start()
}

// Start begins a write unless one is in progress. Overlapping them made groups
// smaller, and so syncs and reports more.
func (w *Writer) Start() {
	if w.writing {
		return
	}
	if w.queue.Len() == 0 {
		if idle := w.idle; idle != nil {
			w.idle = nil
			idle()
		}
		return
	}
	group := w.queue.Take(maxGroup, maxGroupBytes)
	bundles := make([]*batch.Bundle, 0, len(group))
	for _, one := range group {
		same := func(b *batch.Bundle) bool { return b.Ref == one.Bundle.Ref }
		if !one.Again || !w.disk.Has(one.Bundle.Ref) && !slices.ContainsFunc(bundles, same) {
			bundles = append(bundles, one.Bundle)
		}
	}
	if len(bundles) == 0 {
		w.finish(group, nil)
		return
	}
	w.setWriting(true)
	var err error
	began, segment := w.loop.Now(), w.segmentFor(bundles[1:])
	w.loop.Go(func() {
		if segment > 0 {
			w.disk.Expect(segment)
		}
		err = w.disk.Append(bundles)
	}, func() {
		w.latest = w.loop.Now().Sub(began)
		w.took.Add(min(w.latest, 2*w.took.Mean+maxSurprise), 16)
		w.finish(group, err)
	})
}

// segmentFor returns the size of segment that a queue calls for, or 0 if any will do. Making one costs the
// writer two more syncs, so unless those are quick, a sudden load cannot wait for segments to double their way up.
func (w *Writer) segmentFor(queued []*batch.Bundle) int64 {
	var bytes int64
	for _, b := range queued {
		bytes += int64(b.Size())
	}
	if bytes < bundlelog.MinSegment/2 || w.latest < time.Millisecond {
		return 0
	}
	return min(fewestWrites*bytes, int64(w.trust.Cluster().Config.GetSettings().GetRetentionBytes()/fewestSegments))
}

// Typical returns the time that a group's write and sync take.
func (w *Writer) Typical() time.Duration { return w.took.Mean }

func (w *Writer) setWriting(writing bool) {
	w.writing = writing
	w.loop.Measures().Usage(measure.Disk, "bundles").Mark(w.loop.Now(), writing)
}

func (w *Writer) finish(group []Write, err error) {
	full := errors.Is(err, datadir.ErrFull)
	if err != nil && !full {
		// After a failed sync nobody knows what the disk holds.
		w.fatal(fmt.Errorf("storing bundles: %w", err))
		return
	}
	if full && !w.full {
		w.log.Error("the disk is full, so it takes no new bundles")
	}
	w.full = full
	w.setWriting(false)
	w.Start()
	for _, one := range group {
		measure.BundleWritten.OfBundle(one.Bundle.Stream, one.Bundle.Number, 0).At(w.loop.Now())
		one.Done(err)
	}
	w.Finished()
}
