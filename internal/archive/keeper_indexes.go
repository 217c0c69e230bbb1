package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// spans are the steps that merged indexes cover. A year of full load then has about a thousand indexes.
var spans = []uint64{16, 256, 1 << stepBits}

// maxMerges of one span run at once.
const maxMerges = 4

// merge goes on beside the rounds, since the widest can take hours.
type merge struct {
	span   uint64
	seen   time.Time
	done   chan struct{} // nil until it starts
	result *wire.ArchiveIndex
	faulty *wire.ArchiveIndex
	err    error
}

// cover gives the head the widest of some indexes, and the first of those that are as wide. The others are spent.
func (t *Topic) cover(indexes []*wire.ArchiveIndex) {
	h := t.head
	slices.SortStableFunc(indexes, func(a, b *wire.ArchiveIndex) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.End, a.End))
	})
	h.Indexes = nil
	var last *wire.ArchiveIndex
	for _, x := range indexes {
		if x.First >= last.GetEnd() && x.End > h.First {
			h.Indexes, last = append(h.Indexes, x), x
		} else if !slices.Equal(x.Id, last.GetId()) {
			h.Spent = append(h.Spent, indexObjects(x)...)
		}
	}
}

// dropLostIndexes has those whose roots are missing or changed made again.
func (t *Topic) dropLostIndexes(ctx context.Context) {
	var sound []*wire.ArchiveIndex
	if all(flat(inOrder(ctx, each(t.head.Indexes), lightest, func(ctx context.Context, x *wire.ArchiveIndex) ([]*wire.ArchiveIndex, error) {
		if x.Root != nil {
			if _, err := t.page(ctx, x, x.Root); isFault(err) {
				return nil, nil
			}
		}
		return []*wire.ArchiveIndex{x}, nil
	})), func(x *wire.ArchiveIndex) { sound = append(sound, x) }) == nil {
		t.head.Indexes = sound
	}
}

// indexed counts the steps that have an index, or have expired.
func (t *Topic) indexed() uint64 {
	count := t.head.First
	for _, x := range t.head.Indexes {
		count += x.End - max(x.First, t.head.First)
	}
	return count
}

// indexSteps reads back some of the steps that have no index: those that came from another archive, or whose index was lost.
func (k *keeper) indexSteps(ctx context.Context) (err error) {
	t, places := k.draft, []uint64{}
	for _, s := range t.stretches(t.head.First, t.head.End) {
		for n := s.first; s.index == nil && n < s.end && len(places) < stepsAhead; n++ {
			places = append(places, n)
		}
	}
	var jobs []*job
	err = all(inOrder(ctx, each(places), lightest, t.Step), func(s *Step) { jobs = append(jobs, &job{id: idOf(s.Seal), disk: s.Seal.Disk, first: true}) })
	err = cmp.Or(err, k.work(ctx, jobs, false))
	for i, j := range jobs {
		if x := j.note.GetIndex(); x != nil {
			x.First, x.End, k.dirty = places[i], places[i]+1, true
			t.head.Indexes = append(t.head.Indexes, x)
		}
	}
	t.cover(t.head.Indexes)
	return err
}

// mergeIndexes takes in the merges that have ended, and starts those that are due.
func (k *keeper) mergeIndexes(ctx context.Context) (err error) {
	t, running := k.draft, map[uint64]int{}
	earlier := k.merges
	k.merges = map[string]*merge{}
	for id, m := range earlier {
		select {
		case <-m.done:
			if delete(earlier, id); m.err == nil {
				t.cover(append(t.head.Indexes, m.result))
			} else if m.faulty == nil || hasIndex(t.head, m.faulty) { // or else another archiver has merged it
				t.head.Indexes = slices.DeleteFunc(t.head.Indexes, func(x *wire.ArchiveIndex) bool { return slices.Equal(x.Id, m.faulty.GetId()) })
				err = m.err
			}
			k.dirty = true
		default:
			if m.done != nil {
				k.merges[id] = m
				running[m.span]++
			}
		}
	}
	for span, inputs := range t.mergeable {
		x := mergedIndex(inputs)
		m := cmp.Or(earlier[string(x.Id)], &merge{span: span, seen: time.Now(), result: x})
		if k.merges[string(x.Id)] = m; m.done == nil && running[span] < maxMerges && k.due(x.First/span, m.seen, k.Overdue*time.Duration(span/spans[0])) {
			m.done = make(chan struct{})
			running[span]++
			k.merging.Go(func() {
				defer close(m.done)
				m.faulty, m.err = k.merge(ctx, m.result, inputs)
			})
		}
	}
	return err
}

// mergeable yields each run of like indexes within a span that is whole, and has no narrower merge left.
func (t *Topic) mergeable(yield func(span uint64, inputs []*wire.ArchiveIndex) bool) {
	h := t.head
	unready := []uint64{h.End}
	for _, s := range t.stretches(h.First, h.End) {
		if s.index == nil {
			unready = append(unready, s.first, s.end-1)
		}
	}
	for _, span := range spans {
		for rest := h.Indexes; len(rest) > 0; {
			n, column := 1, rest[0].First/span
			for n < len(rest) && rest[n].First/span == column && sameScheme(rest[n], rest[0]) {
				n++
			}
			if n > 1 && !slices.ContainsFunc(unready, func(step uint64) bool { return step/span == column }) {
				if unready = append(unready, rest[0].First); !yield(span, slices.Clone(rest[:n])) {
					return
				}
			}
			rest = rest[n:]
		}
	}
}
