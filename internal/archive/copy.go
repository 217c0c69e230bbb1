package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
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
	// Gap is set if it cannot, since neither archive has the steps between the two.
	Gap bool `json:"gap"`
}

// Copy gives one archive all that it lacks of another, or has only damaged. It checks what it copies, and goes on past faults.
func Copy(ctx context.Context, from, to bucket.Bucket, chain *identity.Chain, progress func(done, total uint64)) (copied []Copied, _ []error) {
	topics, faults := openAll(ctx, from, chain)
	v := &verifier{faults: faults, tick: ticker(topics, progress)}
	for _, t := range slices.DeleteFunc(topics, (*Topic).keptNothing) {
		if later, err := Open(ctx, from, chain, t.name); err == nil && later.First > t.First { // the topics before it took time
			t = later
		}
		c := Copied{Topic: t.name}
		v.note(v.copy(ctx, t, folder{to, t.name}, &c))
		copied = append(copied, c)
	}
	v.note(to.Sync(ctx))
	return copied, v.faults
}

// copy stores the head last, and only if the target then has all that it had. The source's oldest
// step and index may expire meanwhile, so whatever needs those comes first.
func (v *verifier) copy(ctx context.Context, t *Topic, to folder, c *Copied) error {
	stored, err := to.get(ctx, headObject, 0, maxObject)
	var own *Topic
	if err == nil {
		own, _, err = parseHead(ctx, to, t.chain, stored)
	}
	if err != nil && !isFault(err) {
		return err
	} else if own == nil {
		return v.copyOntoNoHead(ctx, t, to, stored, c)
	}
	v.note(own.mendTiles(ctx, t))
	indexed := true
	replace, err := t.outdoes(ctx, own)
	for _, x := range t.head.Indexes {
		if replace || hasIndex(own.head, x) {
			fault := t.copyIndex(ctx, x, to)
			indexed = indexed && fault == nil
			v.note(fault)
		}
	}
	whole, failed := v.copySteps(ctx, t, to, c)
	if failed != nil {
		return failed
	} else if isFault(err) { // the target may have lacked an object by which to compare the two
		if _, err = t.outdoes(ctx, own); err == nil {
			return v.copy(ctx, t, to, c)
		}
	}
	switch {
	case err != nil || !replace:
		c.Gap = own.End > 0 && t.End > 0 && (t.head.Last.Height < own.head.Origin.GetAfter() || own.head.Last.Height < t.head.Origin.GetAfter())
		return cmp.Or(err, list(ctx, to.bucket, t.name))
	case !whole || !indexed:
		return fmt.Errorf("%s/%s: the target keeps its own, since the source lacks some of what its head names", t.name, headObject)
	case !own.kept(own.head.Last.GetHeight()):
		err = own.setAside(ctx)
	}
	if err == nil {
		err = t.copyHead(ctx, to, stored, c)
	}
	for _, x := range own.head.Indexes {
		if err == nil && !hasIndex(t.head, x) {
			err = to.delete(ctx, indexObjects(x))
		}
	}
	return err
}

// copySteps reports whether the target then has every step of the source's head.
func (v *verifier) copySteps(ctx context.Context, t *Topic, to folder, c *Copied) (whole bool, err error) {
	target, seen := *t, make([]bool, t.End-t.First)
	target.folder, target.tiles, t.tiles = to, newTileCache(), newTileCache()
	t.tiles.loaded = func(name string, object []byte) error { return to.ensure(ctx, name, object) }
	err = v.loadEach(ctx, t, t.First, t.End, func(ctx context.Context, l loaded) (func(), error) {
		seen[l.n-t.First] = true
		if has, err := target.has(ctx, l); has || err != nil {
			return func() {}, err
		}
		bytes := uint64(len(l.object))
		return func() { c.Steps, c.Bytes = c.Steps+1, c.Bytes+bytes }, to.put(ctx, idOf(l.Seals[0]).object(), l.object)
	})
	for n := t.First; n < t.End && err == nil; n++ {
		if !seen[n-t.First] {
			var p probe
			if p, err = target.probe(ctx, n); err == nil {
				p, err = p.whole(ctx)
			}
			if p.Step == nil {
				return false, err
			}
		}
	}
	return true, err
}

func hasIndex(h *wire.ArchiveHead, x *wire.ArchiveIndex) bool {
	return slices.ContainsFunc(h.Indexes, func(other *wire.ArchiveIndex) bool { return bytes.Equal(other.Id, x.Id) })
}

// has reports whether the topic's own object of a step is sound, and has no less.
func (t *Topic) has(ctx context.Context, l loaded) (bool, error) {
	var own whole
	var object []byte
	s, err := t.openStep(ctx, idOf(l.Seals[0]))
	if err == nil {
		own, object, err = s.load(ctx)
	}
	if isFault(err) {
		return false, nil
	}
	return err == nil && (s.follows || own.Events() > l.Events() || bytes.Equal(object, l.object)), err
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
