package archive

import (
	"context"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// edge is where a step begins or ends.
type edge struct {
	height uint64
	time   int64
	offset func(number uint32) uint64
}

func (s *Step) start() edge {
	return edge{s.After, s.Since, func(number uint32) uint64 { return s.Extent(number).Start.End }}
}

func (s *Step) end() edge {
	return edge{s.Height, s.Time, func(number uint32) uint64 { return s.Extent(number).End.End }}
}

// probe is a step, or the fault of one that is lost.
type probe struct {
	n uint64
	*Step
	fault error
}

// probe fails only if the bucket does.
func (t *Topic) probe(ctx context.Context, n uint64) (probe, error) {
	s, err := t.Step(ctx, n)
	if isFault(err) {
		return probe{n, nil, err}, nil
	}
	return probe{n, s, nil}, err
}

// whole reads and checks the rest of the step.
func (p probe) whole(ctx context.Context) (_ probe, err error) {
	if p.Step != nil {
		if _, _, err = p.load(ctx); isFault(err) {
			return probe{p.n, nil, err}, nil
		}
	}
	return p, err
}

// search returns the first step by whose end something holds that then holds for good, or End. A lost step's neighbours speak
// for it, so it fails only if the answer lies among several that are lost. It then returns the first that could be the answer.
func (t *Topic) search(ctx context.Context, holds func(edge) bool) (uint64, error) {
	return t.searchFrom(ctx, t.head.First, holds)
}

func (t *Topic) searchFrom(ctx context.Context, from uint64, holds func(edge) bool) (uint64, error) {
	const probes = 7
	to, lost := t.head.End, map[uint64]error{}
	for from < to {
		var at []uint64
		for i := range uint64(probes) {
			at = append(at, from+(to-from)*(i+1)/(probes+1))
		}
		at = slices.DeleteFunc(slices.Compact(at), func(n uint64) bool { return lost[n] != nil })
		if len(at) == 0 {
			for n := from; n <= to && n < t.head.End && len(at) < window; n++ {
				if lost[n] == nil {
					at = append(at, n)
				}
			}
		}
		if len(at) == 0 {
			return from, lost[from]
		}
		for p, err := range inOrder(ctx, each(at), lightest, t.probe) {
			switch {
			case err != nil:
				return from, err
			case p.fault != nil:
				lost[p.n] = p.fault
			case !holds(p.end()):
				from = p.n + 1
			case p.n == from || !holds(p.start()):
				return p.n, nil
			default:
				to = min(to, p.n-1)
			}
		}
	}
	return from, nil
}

// firstAbove is search for a height that is recent. It looks from the end back, since a bucket may have put older steps in cold storage.
func (t *Topic) firstAbove(ctx context.Context, height uint64) (uint64, error) {
	from := t.head.End
	for back := uint64(1); from > t.head.First; back *= 2 {
		from = t.head.End - min(back, t.head.End-t.head.First)
		if p, err := t.probe(ctx, from); err != nil {
			return 0, err
		} else if p.fault == nil && p.After <= height {
			break
		}
	}
	return t.searchFrom(ctx, from, func(e edge) bool { return e.height > height })
}

// Find is search for a goal in one lane.
func (t *Topic) Find(ctx context.Context, number uint32, met datadir.Goal) (uint64, error) {
	return t.search(ctx, func(e edge) bool { return met(lane.Head{End: e.offset(number)}, e.height, e.time) })
}
