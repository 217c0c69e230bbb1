package datadir

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// Chapter is the finished history between two checkpoints, not yet written.
type Chapter = chapter.Draft

// History is every executed event and group record that is still kept.
type History struct {
	bundles  *Bundles
	catalog  *catalog
	extracts *extracts
	floor    atomic.Uint64 // of the chapters here; raised with mu held
	withheld atomic.Uint64 // the height up to which nothing proves the files yet

	cluster atomic.Pointer[identity.Cluster] // nil until a block is added
	voted   atomic.Pointer[lost.Set]

	mu    sync.Mutex // never held during a disk call
	added []func()   // what the chapters in memory have yet to be given
	steps control.Steps

	drafts sync.Mutex // taken by lockDrafts
	cut    []*Chapter
	open   *chapter.Draft
}

// Add appends the next executed block. It does not block, and leaves the work to Index or to the next reader.
func (h *History) Add(o *state.Outcome) {
	h.mu.Lock()
	defer h.mu.Unlock()
	b := chapter.Block{
		Height: o.Height, Time: o.Time, Bundles: o.Bundles, Grown: o.Grown, HeightHashed: o.HeightHashed, Digests: o.Digests,
		Records: o.Records, Seals: o.Seals, Floors: o.Floors, Unfinished: o.Unfinished,
	}
	h.added = append(h.added, func() { h.open.Add(b) })
	h.steps = o.Steps
	h.cluster.Store(o.Cluster)
	h.Follow(o.Cluster.Lost())
	h.extracts.starts.Store(&laneStarts{o.Floors, o.Lanes.Start, o.FloorMarks})
	h.follow(o.Floor, o.Floors)
}

// Index writes the rows of the blocks that were added, so that neither a reader nor Cut has to.
func (h *History) Index() { h.lockDrafts().Unlock() }

// lockDrafts returns the held lock of the chapters in memory, once they have every block that was added.
func (h *History) lockDrafts() *sync.Mutex {
	h.drafts.Lock()
	h.mu.Lock()
	added := h.added
	h.added = nil
	h.mu.Unlock()
	for _, add := range added {
		add()
	}
	return &h.drafts
}

// follow takes the agreed floors. Chapters up to the first need no extracts, so may go at once.
func (h *History) follow(all uint64, floors *wire.Floors) {
	h.extracts.floors.Store(floors)
	h.floor.Store(max(h.floor.Load(), all))
}

// raiseFloor reports whether the floor was below a height.
func (h *History) raiseFloor(height uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	below := h.floor.Load() < height
	if below {
		h.floor.Store(height)
	}
	return below
}

// Cut ends the chapter at the last block added, unless that leaves it unfinished. The chapter
// stays in memory until it is given to WriteCheckpoint. Cut does not block.
func (h *History) Cut() *Chapter { return h.CutLater()() }

// CutLater is Cut for a caller that must not wait for the index. It leaves the work as Add does.
func (h *History) CutLater() (cut func() *Chapter) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var c *Chapter
	h.added = append(h.added, func() {
		if c = h.open; c.Unfinished {
			c = c.SoFar()
		} else {
			h.cut, h.open = append(h.cut, c), c.Next()
		}
	})
	return func() *Chapter {
		defer h.lockDrafts().Unlock()
		return c
	}
}

// Floor returns the height at and below which chapters may be gone. It does not block.
func (h *History) Floor() uint64 { return h.floor.Load() }

// Wanted reports whether peers must still have the chapter at a height. If not, Floor passes
// it once the extracts are here. It does not block.
func (h *History) Wanted(height uint64) bool { return height > h.extracts.floors.Load().GetChapters() }

// Floors returns the agreed ones, which are immutable, or nil under the first rules. It does not block.
func (h *History) Floors() *wire.Floors { return h.extracts.floors.Load() }

// FloorOf returns the height at and below which a topic's history may be gone. It does not block.
func (h *History) FloorOf(topic wire.TopicID) uint64 {
	if floor, ok := h.extracts.floor(topic); ok {
		return floor
	}
	return h.Floor()
}

func (h *History) written(c *Chapter) {
	defer h.lockDrafts().Unlock()
	h.cut = slices.DeleteFunc(h.cut, func(d *Chapter) bool { return d == c })
}

// restart drops the chapters in memory, and goes on from a later one.
func (h *History) restart(summary *chapter.Summary) {
	defer h.lockDrafts().Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cut, h.open = nil, chapter.NewDraft(summary)
	h.follow(summary.Floors.GetAll(), summary.Floors)
}

// inMemory visits, with the lock held, the first chapter in memory that matches, or else the last.
func (h *History) inMemory(match func(*chapter.Draft) bool, visit func(*chapter.Draft)) {
	defer h.lockDrafts().Unlock()
	if i := slices.IndexFunc(h.cut, match); i >= 0 {
		visit(h.cut[i])
	} else {
		visit(h.open)
	}
}

// Records returns a topic's group records of all blocks above a height and up to through, in
// order, perhaps among other topics'. That is about 128 KiB of them at most, or none. Call
// again with through for more: it stops rising at the last block executed.
func (h *History) Records(topic wire.TopicID, above uint64) (records []*wire.GroupRecord, through uint64, err error) {
	span, through, err := h.recordsAbove(topic, above)
	// Floors rise beside this call, and what lies below one looks like no records at all.
	if above < h.FloorOf(topic) {
		return nil, 0, ErrTrimmed
	}
	if err != nil {
		return nil, 0, err
	}
	if records, err = span.Decode(); err != nil {
		return nil, 0, errors.Join(ErrDamaged, err)
	}
	return slices.DeleteFunc(records, func(r *wire.GroupRecord) bool { return r.Height <= above }), max(through, above), nil
}

func (h *History) recordsAbove(topic wire.TopicID, height uint64) (span chapter.Records, through uint64, err error) {
	if height < h.FloorOf(topic) {
		return nil, 0, ErrTrimmed
	}
	found := false
	h.inMemory(func(d *chapter.Draft) bool { return d.Height > height }, func(d *chapter.Draft) {
		if found = d.After <= height; found {
			span, through = d.RecordsAbove(height)
		}
	})
	if found {
		return span, through, nil
	} else if h.withholds(height) {
		return nil, 0, ErrMissing
	}
	floor, from, among := h.Floor(), h.catalog, h.catalog.present()
	if run, voted := h.lostAround(height + 1); voted && height >= floor {
		// Only its extracts have what a topic did not lose with those chapters.
		if from, among = h.extracts.catalog(topic), h.extracts.kept(topic); among.top() <= height && h.hadSteps(topic, height, run) {
			return nil, 0, ErrLost
		} else if among.top() <= height {
			return nil, run.Height, nil
		}
	} else if height < floor {
		if h.extracts.noneBetween(topic, height, floor) {
			return nil, floor, nil
		}
		from, among = h.extracts.catalog(topic), h.extracts.kept(topic)
	}
	next, found := among.beyond(height).first()
	if !found || next.after > height {
		if height >= floor {
			return nil, 0, ErrMissing
		} else if found {
			floor = next.after
		}
		_, err := h.extracts.absent(lane.ID{Topic: topic}, floor)
		return nil, 0, err
	}
	f, err := from.summary(next)
	if err != nil {
		return nil, 0, err
	}
	for _, r := range f.Records {
		if r.Through > height {
			span, err = f.readChecked(r.Span)
			return span, r.Through, err
		}
	}
	return nil, f.Height, nil
}

// HeightBefore returns a height at or below which every block is older than a time, or 0 if
// none is known. It is the start of a chapter or extract, so some older blocks may follow it.
func (h *History) HeightBefore(topic wire.TopicID, time int64) (uint64, error) {
	return h.heightShortOf(lane.ID{Topic: topic}, Reaching(h.Since(time)))
}

// HeightBeforeEvent is HeightBefore for the block that appended an event.
func (h *History) HeightBeforeEvent(id lane.ID, offset uint64) (uint64, error) {
	return h.heightShortOf(id, PastOffset(offset))
}

func (h *History) heightShortOf(id lane.ID, met Goal) (uint64, error) {
	p, err := h.find(id, met)
	if errors.Is(err, ErrTrimmed) {
		return 0, nil
	} else if errors.Is(err, ErrLost) {
		return p.After, nil
	}
	return p.After, err
}
