package broker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// givenUpRetry is how long a copy waits for room.
const givenUpRetry = 5 * time.Second

// givenUp copies each loose bundle that a lost block may have ordered to the voter's folder, before it is freed.
// No broker can tell whether one did, and so whether it was acknowledged. It copies one at a time.
type givenUp struct {
	*Broker
	loop   loop.Loop
	queue  []batch.Ref
	queued map[batch.Ref]bool
	// ordered is what the chapters have said of the bundles that are still loose.
	ordered map[batch.Ref]bool
	// These are the serials of the eras for which the operator was told of the files, and of a want of room.
	last, cramped uint64
	paused        atomic.Bool // for want of room
}

const givenUpWaits = "the data folder has no room for the bundles that a recovery left out, so they wait where they are: export and remove any given-up-* files, or add space"

// problems is safe from any goroutine.
func (g *givenUp) problems() []*wire.Problem {
	if !g.paused.Load() {
		return nil
	}
	return wire.Problem_DISK.Listed(givenUpWaits)
}

// free takes the place of the stores' Discard, from any loop.
func (g *givenUp) free(refs ...batch.Ref) {
	era := g.cfg.Trust.Cluster().Era()
	if era.Parent == nil || era.Upgrade {
		g.stores.Discard(refs...)
		return
	}
	cuts := control.CutsOf(era, g.cfg.Trust.Chain())
	for _, ref := range refs {
		if cuts.MayHaveLost(ref) {
			g.loop.Post(func() { g.add(ref) })
		} else {
			g.stores.Discard(ref)
		}
	}
}

func (g *givenUp) add(ref batch.Ref) {
	if g.queued[ref] {
		return
	}
	if g.queued[ref], g.queue = true, append(g.queue, ref); len(g.queue) == 1 {
		g.copyFirst()
	}
}

// copyFirst leaves a bundle that it cannot read where it is. The next checkpoint finds it again.
func (g *givenUp) copyFirst() {
	name := payloads.Name{Ref: g.queue[0]}
	ordered, known := g.ordered[name.Ref]
	if !known {
		g.askChapters()
		return
	}
	g.stores.Manifest(g.loop, name, func(_ payloads.ID, b *batch.Bundle) {
		switch {
		case b == nil:
			g.next()
		case ordered || len(b.Batches) == 0: // a second copy of one that is filed, or an idle relay's
			g.discardFirst()
		case b.Whole():
			g.write(b.Bytes)
		default:
			name.Size = uint32(b.Size())
			g.stores.Read(g.loop, []payloads.Part{name.Whole()}, func(found [][]byte) {
				if found[0] == nil {
					g.next()
				} else {
					g.write(found[0])
				}
			})
		}
	})
}

// askChapters reads them once for the whole queue.
func (g *givenUp) askChapters() {
	refs, last := slices.Clone(g.queue), g.cfg.Trust.Cluster().Era().Last
	var ordered map[batch.Ref]bool
	g.loop.Go(func() { ordered = g.store.Ordered(refs, last) }, func() {
		maps.Copy(g.ordered, ordered)
		g.copyFirst()
	})
}

func (g *givenUp) write(bundle []byte) {
	ref, err := g.queue[0], error(nil)
	g.loop.Go(func() { err = g.store.KeepGivenUp(ref, bundle) }, func() {
		switch serial := g.cfg.Trust.Cluster().Era().Serial; {
		case errors.Is(err, datadir.ErrFull):
			if g.paused.Store(true); g.cramped != serial {
				g.cramped = serial
				g.cfg.Log.Warn(givenUpWaits)
			}
			g.loop.After(givenUpRetry, g.copyFirst)
			return
		case err != nil:
			g.fatal(fmt.Errorf("keeping a bundle that a recovery left out: %w", err))
			return
		case serial != g.last:
			g.last = serial
			g.cfg.Log.Warn("the data folder keeps the bundles that a recovery left out as given-up-*, until you remove them: see tallylog recover export --given-up")
		}
		g.discardFirst()
	})
}

func (g *givenUp) discardFirst() {
	delete(g.ordered, g.queue[0])
	g.stores.Discard(g.queue[0])
	g.next()
}

func (g *givenUp) next() {
	g.paused.Store(false)
	delete(g.queued, g.queue[0])
	if g.queue = g.queue[1:]; len(g.queue) > 0 {
		g.copyFirst()
	}
}
