package worker

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// braid is one epoch of a lane in all its group's topics. It keeps every commit a prefix of the order in
// which the user finished their events, so that the next owner repeats only the last of them, in the same order.
type braid struct {
	strands []*Lane   // by place
	steps   []step    // since what is known to be committed. There are none with one topic
	sitsOut time.Time // until when no commit with results names it, since it failed one
}

// step says that a strand's events below an offset were finished next.
type step struct {
	strand *Lane
	to     uint64
}

// cutting has an offset for each of a braid's strands.
type cutting [lane.MaxGroupTopics]uint64

func (l *Lane) place() int { return lane.PlaceOf(l.strand) }

func (b *braid) several() bool { return len(b.strands) > 1 }

func (b *braid) any(test func(*Lane) bool) bool { return slices.ContainsFunc(b.strands, test) }

func (b *braid) setReleasing(releasing bool) {
	for _, l := range b.strands {
		l.releasing = releasing
	}
}

// finished follows each rise of a strand's done.
func (b *braid) finished(l *Lane) {
	if n := len(b.steps); n > 0 && b.steps[n-1].strand == l {
		b.steps[n-1].to = l.done
	} else if b.several() {
		b.steps = append(b.steps, step{l, l.done})
	}
}

// forgetSteps follows each rise of a strand's committed, and each fall of its done.
func (b *braid) forgetSteps() {
	for i, s := range b.steps {
		b.steps[i].to = min(s.to, s.strand.done)
	}
	b.steps = slices.DeleteFunc(b.steps, func(s step) bool { return s.to <= s.strand.committed })
}

func (b *braid) offsets(of func(*Lane) uint64) (c cutting) {
	for place, l := range b.strands {
		c[place] = of(l)
	}
	return c
}

// prefix returns the longest that stays within some bounds.
func (b *braid) prefix(bounds cutting) cutting {
	if !b.several() {
		return bounds
	}
	ends := b.offsets((*Lane).Committed)
	for _, s := range b.steps {
		place := s.strand.place()
		if ends[place] = max(ends[place], min(s.to, bounds[place])); s.to > ends[place] {
			break
		}
	}
	return ends
}

// align cuts the entries of some of one braid's strands to a prefix. They release the lane only if that is all that was finished.
func align(lanes []*Lane, entries []*wire.LaneCommit) {
	b := lanes[0].braid
	if !b.several() {
		return
	}
	bounds := b.offsets((*Lane).Committed)
	for i, l := range lanes {
		bounds[l.place()] = entries[i].Offset
	}
	ends := b.prefix(bounds)
	whole := ends == b.offsets((*Lane).Next) && !slices.ContainsFunc(entries, func(e *wire.LaneCommit) bool { return !e.Release })
	for i, l := range lanes {
		if !whole {
			cut(entries[i], min(entries[i].Offset, ends[l.place()]))
		}
	}
}

// align must follow the last cut of a commit.
func (c *commit) align() {
	if len(c.lanes) == 0 || !c.lanes[0].braid.several() {
		return
	}
	for together := range byBraid(c.lanes) {
		entries := make([]*wire.LaneCommit, len(together))
		for i, l := range together {
			entries[i] = c.entries[c.index(l)]
		}
		align(together, entries)
	}
}

// index finds one of the commit's lanes.
func (c *commit) index(l *Lane) int {
	i, _ := slices.BinarySearchFunc(c.lanes, l, byStrand)
	return i
}

// sort puts a commit's lanes in the order that the group wants.
func (c *commit) sort() {
	slices.SortFunc(c.lanes, byStrand)
	slices.SortFunc(c.entries, func(a, b *wire.LaneCommit) int { return cmp.Compare(a.Lane, b.Lane) })
}

// byBraid yields those of some lanes that belong together, in the order of the first of each.
func byBraid(lanes []*Lane) iter.Seq[[]*Lane] {
	return func(yield func([]*Lane) bool) {
		var together map[*braid][]*Lane
		if len(lanes) > 0 && lanes[0].braid.several() {
			together = make(map[*braid][]*Lane, len(lanes))
			for _, l := range lanes {
				together[l.braid] = append(together[l.braid], l)
			}
		}
		for i, l := range lanes {
			own := lanes[i : i+1]
			if together != nil {
				own = together[l.braid]
			}
			if own[0] == l && !yield(own) {
				return
			}
		}
	}
}

// entriesOf returns the parts of a commit for some of one braid's strands, with as many rejections as one may carry.
func entriesOf(lanes []*Lane) []*wire.LaneCommit {
	entries := make([]*wire.LaneCommit, len(lanes))
	for i, l := range lanes {
		entries[i] = l.entry()
	}
	if countRejections(entries) > group.MaxRejections {
		limitRejections(lanes, entries)
	}
	align(lanes, entries)
	return entries
}

func countRejections(entries []*wire.LaneCommit) (n int) {
	for _, e := range entries {
		n += len(e.Rejections)
	}
	return n
}

// limitRejections cuts the strand that has the first rejection too many.
func limitRejections(lanes []*Lane, entries []*wire.LaneCommit) {
	room, counted := group.MaxRejections, make([]int, len(lanes))
	for _, s := range lanes[0].braid.steps {
		i := slices.Index(lanes, s.strand)
		for ; i >= 0 && counted[i] < len(entries[i].Rejections) && entries[i].Rejections[counted[i]].Offset < s.to; counted[i]++ {
			if room--; room < 0 {
				cut(entries[i], entries[i].Rejections[counted[i]].Offset)
				return
			}
		}
	}
}
