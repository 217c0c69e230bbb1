package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
)

const (
	maxGroupBytes = 4 << 20
	maxGroup      = 1024
)

// writer syncs bundles in groups, taking members in turn.
type writer struct {
	loop     loop.Loop
	disk     Disk
	log      *slog.Logger
	fatal    func(error)
	queue    *fair.Queue[write]
	writing  bool
	full     bool
	idle     func() // waits until nothing is left to write
	finished func() // follows the outcomes of each group
}

type write struct {
	bundle *batch.Bundle
	again  bool        // it was queued before, and is written only if that copy is not there
	done   func(error) // gets nil or ErrFull
}

func newWriter(l loop.Loop, disk Disk, members int, log *slog.Logger, fatal func(error)) *writer {
	return &writer{loop: l, disk: disk, log: log, fatal: fatal, finished: func() {}, queue: fair.NewQueue[write](members)}
}

// add queues a bundle. The caller calls start once it has added all that it has.
func (w *writer) add(member wire.MemberID, one write) {
	w.queue.Push(member, one, one.bundle.Size())
}

// whenIdle calls f once every write is over. It forgets an earlier f that still waits.
func (w *writer) whenIdle(f func()) {
	w.idle = f
	w.start()
}

// start begins a write unless one is in progress. Overlapping them made groups
// smaller, and so syncs and reports more.
func (w *writer) start() {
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
		same := func(b *batch.Bundle) bool { return b.Ref == one.bundle.Ref }
		if !one.again || !w.disk.Has(one.bundle.Ref) && !slices.ContainsFunc(bundles, same) {
			bundles = append(bundles, one.bundle)
		}
	}
	if len(bundles) == 0 {
		w.finish(group, nil)
		return
	}
	w.setWriting(true)
	var err error
	w.loop.Go(func() { err = w.disk.Append(bundles) }, func() { w.finish(group, err) })
}

func (w *writer) setWriting(writing bool) {
	w.writing = writing
	w.loop.Measures().Usage(measure.Disk, "bundles").Mark(w.loop.Now(), writing)
}

func (w *writer) finish(group []write, err error) {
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
	w.start()
	for _, one := range group {
		one.done(err)
	}
	w.finished()
}
