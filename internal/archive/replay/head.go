package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// A head stands for reopenAfter even though reads under it fail, and for headLife at most, since the archive's start moves too.
const reopenAfter, headLife = time.Second, time.Minute

// StartLife is how old an answer can be that says where an expiring archive begins.
const StartLife = reopenAfter

var errBehind = errors.New("the archive has not yet come so far")

type topic struct {
	opening sync.Mutex
	head    *head
	lost    atomic.Pointer[holes]
}

// topic keeps nothing for one that the configuration lacks.
func (a *Archive) topic(id wire.TopicID) *topic {
	if t, ok := a.topics.Load(id); ok {
		return t.(*topic)
	}
	t, _ := a.topics.LoadOrStore(id, new(topic))
	for other := range a.topics.Range {
		if a.cfg.Trust.Cluster().Topic(other.(wire.TopicID)) == nil {
			a.topics.Delete(other)
		}
	}
	return t.(*topic)
}

// holes are the lost events of the steps that have been read since a recovery.
type holes struct {
	lost.Set
	since proof.Hash
}

func (h *holes) in(c *identity.Cluster) lost.Set {
	if h == nil || h.since != c.Era().LastRecovery().ID {
		return lost.Set{}
	}
	return h.Set
}

func holesIn(id lane.ID, run lane.Run) (found lost.Set) {
	for i := range run.Entries {
		if offset := run.Before.End + uint64(i); len(run.Entries[i].Event) == 0 {
			found.Ranges = append(found.Ranges, lost.Range{Lane: id, From: offset, To: offset + 1})
		}
	}
	return lost.Union(found)
}

func (t *topic) noteLost(c *identity.Cluster, more lost.Set) {
	for old := t.lost.Load(); more.Beyond(old.in(c)).Len() > 0; old = t.lost.Load() {
		t.lost.CompareAndSwap(old, &holes{lost.Union(old.in(c), more), c.Era().LastRecovery().ID})
	}
}

// head is one try at opening a topic.
type head struct {
	*archive.Topic // nil if it failed
	err            error
	archive        *Archive
	under          *identity.Cluster
	opened         time.Time
	doubted        atomic.Bool
	// near has, for each lane, one more than the step in which it was last found, and ahead the first that has not been read early.
	near, ahead [identity.MaxLanes]atomic.Uint64
}

// head returns one that holds under the present configuration.
func (a *Archive) head(ctx context.Context, b *blocks, id wire.TopicID) (*head, error) {
	t := a.topic(id)
	t.opening.Lock()
	defer t.opening.Unlock()
	c := a.cfg.Trust.Cluster()
	if h := t.head; h != nil && h.under == c && time.Since(h.opened) < headLife && (!h.doubted.Load() || time.Since(h.opened) < reopenAfter) {
		return h, h.err
	}
	h := &head{archive: a, under: c}
	if h.Topic, h.err = archive.Open(ctx, b, a.cfg.Trust.Chain(), c.Topic(id).GetName()); h.err == nil {
		h.err = h.HoldsUnder(c) // a store's chain stands still
	}
	h.opened, t.head = time.Now(), h
	return h, h.err
}

// mayStartLater reports whether the archive's first steps may have expired by some moment.
func (h *head) mayStartLater(at time.Time) bool {
	return h.Config.ArchiveAge > 0 && at.Sub(h.opened) > StartLife
}

// starts returns each lane's first offset, unless another archive should have earlier ones.
func (h *head) starts(ctx context.Context) ([]uint64, error) {
	return load(h.archive.stored, startsKey{h}, func() ([]uint64, int64, error) {
		if h.End == 0 {
			return nil, 0, errors.Join(datadir.ErrTrimmed, errBehind)
		} else if longest, err := h.IsLongest(ctx); !longest {
			return nil, 0, cmp.Or(err, datadir.ErrTrimmed)
		}
		starts, _, err := h.Offsets(ctx)
		return starts, int64(8 * len(starts)), err
	})
}

type (
	startsKey struct{ head *head }
	stepKey   struct {
		head *head
		n    uint64
	}
	runKey struct {
		seal   proof.Hash
		number uint32
		start  lane.Head // a step may be cut in one archive, and whole in the next
	}
)

type step struct {
	*archive.Step
	seal      proof.Hash
	eventSize int64 // in memory, on average
}

func (h *head) step(ctx context.Context, n uint64) (step, error) {
	const laneBytes, entryBytes = 256, 128
	return load(h.archive.stored, stepKey{h, n}, func() (step, int64, error) {
		s, err := h.Step(ctx, n)
		if err != nil {
			return step{}, 0, err
		}
		return step{s, extract.Last(s.Seal).Hash, entryBytes + int64(s.Seal.Disk)/max(s.Events(), 1)}, 16<<10 + laneBytes*int64(s.Seal.Lanes), nil
	})
}

// bytesOf estimates a lane's run.
func (s step) bytesOf(number uint32) int64 {
	e := s.Extent(number)
	return max(int64(e.End.End-e.Start.End), 1) * s.eventSize
}

func (s step) facts(ctx context.Context, number uint32, offset uint64) (*wire.EventFacts, error) {
	facts, err := s.Facts(ctx, number, offset)
	if errors.Is(err, archive.ErrLost) {
		err = datadir.ErrLost
	}
	return facts, err
}

// find returns the first step by whose end a goal is met. It looks outward from the lane's last, where its reader mostly goes on.
func (h *head) find(ctx context.Context, id lane.ID, met datadir.Goal) (n uint64, found step, _ error) {
	from, to, near := h.First, h.End, h.near[id.Number].Load()
	for stride := uint64(1); from < to; stride *= 2 {
		probe := from + (to-from)/2
		if next := near - 2 + stride; near > 0 && from <= next && next < to {
			probe = next
		} else {
			near = 0
		}
		s, err := h.step(ctx, probe)
		if err != nil { // it may not need that step
			if n, err = h.Find(ctx, id.Number, met); err == nil && n == h.End {
				break
			} else if err == nil {
				found, err = h.step(ctx, n)
			}
			return n, found, err
		}
		switch e := s.Extent(id.Number); {
		case !met(e.End, e.Height, e.Time):
			from = probe + 1
		case met(e.Start, e.After, e.Since):
			to, found = probe, s
		default:
			from, to, found = probe, probe, s
		}
	}
	switch {
	case h.First == h.End:
		return 0, step{}, errors.Join(datadir.ErrTrimmed, errBehind)
	case found.Step == nil:
		return 0, step{}, fmt.Errorf("%s: %w", h.Config.Name, errBehind)
	}
	h.near[id.Number].Store(to + 1)
	return to, found, nil
}

// readAhead starts on a lane's runs in some steps. Whoever needs one reports any error.
func (h *head) readAhead(ctx context.Context, number uint32, from, to uint64) {
	if begun := h.ahead[number].Swap(to); from <= begun && begun <= to+stepsAhead {
		from = begun
	}
	for n := from; n < to && h.archive.early.TryAcquire(1); n++ {
		go func() {
			defer h.archive.early.Release(1)
			if s, err := h.step(ctx, n); err == nil {
				_, _ = h.archive.run(ctx, s, number)
			}
		}()
	}
}

// run returns all that a step has of a lane.
func (a *Archive) run(ctx context.Context, s step, number uint32) (lane.Run, error) {
	return load(a.plain, runKey{s.seal, number, s.Extent(number).Start}, func() (run lane.Run, bytes int64, _ error) {
		weight := min(s.bytesOf(number), a.cfg.CacheBytes/2)
		if err := a.unpacking.Acquire(ctx, weight); err != nil {
			return run, 0, err
		}
		defer a.unpacking.Release(weight)
		runs, err := s.Runs(ctx, number, number+1)
		if err != nil || len(runs) == 0 {
			return lane.Run{Before: s.Extent(number).Start}, 0, err
		}
		for _, e := range runs[0].Entries {
			bytes += int64(len(e.Event)) + int64(unsafe.Sizeof(e))
		}
		return runs[0], bytes, nil
	})
}
