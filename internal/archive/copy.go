package archive

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Copied is what Copy did for one topic.
type Copied struct {
	Topic string `json:"topic"`
	Steps uint64 `json:"steps"`
	Bytes uint64 `json:"bytes"`
	// Head is false if the target keeps its own, whose archiver takes in the steps.
	Head bool `json:"head"`
}

// Copy gives one archive all that it lacks of another, or has only damaged. It checks what it copies, and goes on past faults.
func Copy(ctx context.Context, from, to bucket.Bucket, chain *identity.Chain, progress func(done, total uint64)) (copied []Copied, _ []error) {
	topics, faults := openAll(ctx, from, chain)
	v := &verifier{faults: faults, tick: ticker(topics, progress)}
	for _, t := range slices.DeleteFunc(topics, (*Topic).keptNothing) {
		c := Copied{Topic: t.name}
		v.note(v.copy(ctx, t, folder{to, t.name}, &c))
		copied = append(copied, c)
	}
	return copied, v.faults
}

func (v *verifier) copy(ctx context.Context, t *Topic, to folder, c *Copied) error {
	own, _, err := readHead(ctx, to, t.chain)
	if c.Head = isFault(err); err != nil && !c.Head {
		return err
	} else if !c.Head {
		from := t.listing().From
		if own.End > 0 { // the source may have been listed later, and nothing but the target's head leads to its steps
			from = min(from, own.head.Origin.GetAfter())
		}
		c.Head = t.checkAbove(ctx, from) == nil && (own.Member == t.Member && own.Time <= t.Time || errors.Is(own.checkStart(ctx), errLateStart))
	}
	target := *t
	target.folder, t.tiles = to, newTileCache()
	t.tiles.loaded = func(name string, object []byte) error { return to.ensure(ctx, name, object) }
	err = v.loadEach(ctx, t, t.First, t.End, func(ctx context.Context, l loaded) (func(), error) {
		if target.has(ctx, l) {
			return func() {}, nil
		}
		bytes := uint64(len(l.object))
		return func() { c.Steps, c.Bytes = c.Steps+1, c.Bytes+bytes }, to.put(ctx, idOf(l.Seals[0]).object(), l.object)
	})
	for _, x := range t.head.Indexes {
		if err == nil && (c.Head || hasIndex(own.head, x)) {
			v.note(t.copyIndex(ctx, x, to))
		}
	}
	if err != nil || !c.Head {
		return err
	}
	if err = errors.Join(to.put(ctx, headObject, t.stored), list(ctx, to.bucket, t.name)); err != nil || own == nil {
		return err
	}
	for _, x := range own.head.Indexes {
		if !hasIndex(t.head, x) {
			err = errors.Join(err, to.delete(ctx, indexObjects(x)))
		}
	}
	return err
}

func hasIndex(h *wire.ArchiveHead, x *wire.ArchiveIndex) bool {
	return slices.ContainsFunc(h.Indexes, func(other *wire.ArchiveIndex) bool { return bytes.Equal(other.Id, x.Id) })
}

// has reports whether the topic's own object of a step is sound, and has no less.
func (t *Topic) has(ctx context.Context, l loaded) bool {
	s, err := t.openStep(ctx, idOf(l.Seals[0]))
	if err != nil {
		return false
	}
	_, object, err := s.load(ctx)
	return err == nil && (s.follows || s.Events() > l.Events() || bytes.Equal(object, l.object))
}

func (f folder) ensure(ctx context.Context, name string, object []byte) error {
	if old, err := f.get(ctx, name, 0, int64(len(object))+1); err == nil && bytes.Equal(old, object) {
		return nil
	}
	return f.put(ctx, name, object)
}

func (t *Topic) copyIndex(ctx context.Context, x *wire.ArchiveIndex, to folder) error {
	if all(to.scan(ctx, x, 0, math.MaxUint64), func([]entry) {}) == nil {
		return nil
	}
	// The same entries make the same pages, also where they must be picked out of a later index.
	return t.consult(ctx, x, func(from *wire.ArchiveIndex) error {
		return to.writeIndex(ctx, &wire.ArchiveIndex{First: x.First, End: x.End, Id: x.Id}, func(yield func([]entry, error) bool) {
			for page, err := range t.scan(ctx, from, 0, math.MaxUint64) {
				var own []entry
				for _, e := range page {
					if n := from.First + e.step(); x.First <= n && n < x.End {
						own = append(own, e-entry(x.First-from.First)<<laneBits)
					}
				}
				if !yield(own, err) {
					return
				}
			}
		})
	})
}
