package datadir

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// location is where a store has a bundle.
type location struct {
	bundlelog.Place
	chapter key // zero if it is loose
	index   int
}

// finder locates bundles, and remembers the places of the last chapter.
type finder struct {
	*Store
	chapter payloads.Chapter
	filed   []bundlelog.Place
	err     error
}

// find also looks among loose bundles, since one may be stored after its chapter.
func (f *finder) find(n *payloads.Name) location {
	if at := f.inChapter(n.Chapter, int(n.Index), n.Size); at.Exists() {
		return at
	}
	if p := f.log.Find(n.Ref); p.Exists() {
		return location{Place: p}
	}
	if last := f.newest.Load(); last != nil && (n.Chapter.Height == 0 || n.Chapter == last.chapter) {
		if index, ok := last.index().Find(n.Ref); ok {
			f.chapter = payloads.Chapter{} // it may have been filed just now
			return f.inChapter(last.chapter, index, n.Size)
		}
	}
	return location{}
}

func (f *finder) inChapter(c payloads.Chapter, index int, size uint32) location {
	if c.Height == 0 {
		return location{}
	}
	if c != f.chapter {
		places, err := f.places.of(c)
		f.chapter, f.filed, f.err = c, places, cmp.Or(f.err, err)
	}
	if index >= len(f.filed) || !f.filed[index].Exists() || f.places.isLost(keyOfChapter(c), index, f.filed[index]) {
		return location{}
	}
	p := f.filed[index]
	if p.Size = cmp.Or(p.Size, size); p.Size == 0 {
		return location{}
	}
	return location{p, keyOfChapter(c), index}
}

// ReadBundle returns one checked bundle, or ErrMissing or ErrDamaged. A name needs only its ref
// if the bundle is loose, in the newest chapter that was filed since the start, or in one that its voter has forgotten.
func (s *Store) ReadBundle(n payloads.Name) ([]byte, error) {
	return s.readBundleBy(s.log.ReadLoose, n)
}

func (s *Store) readBundleBy(read func(batch.Ref, bundlelog.Place) ([]byte, error), n payloads.Name) ([]byte, error) {
	var tried location
	for failure := ErrMissing; ; {
		f := finder{Store: s}
		at := f.find(&n)
		if !at.Exists() && n.Chapter.Height == 0 {
			if filed, found := s.nameAhead(n.Ref); found {
				n, at = filed, f.find(&filed)
			}
		}
		// A second place means that it was mended or carried forward meanwhile.
		if !at.Exists() || at == tried || s.places.isLost(at.chapter, at.index, at.Place) {
			return nil, cmp.Or(f.err, failure)
		}
		bundle, err := read(n.Ref, at.Place)
		if !IsAbsent(err) {
			return bundle, err
		}
		if tried, failure = at, err; at.chapter.height > 0 {
			s.places.noteLost(at.chapter, at.index, at.Place)
		}
	}
}

// ReadParts returns the bytes of each part, or nil if they are not here. It checks only a part
// that is a whole bundle. An error means that the disk is broken.
func (s *Store) ReadParts(parts []payloads.Part) ([][]byte, error) {
	found := make([][]byte, len(parts))
	return found, s.fill(len(parts), func(i int) (*payloads.Part, *[]byte) { return &parts[i], &found[i] })
}

// fill is ReadParts for so many parts, each with the place for its bytes. It passes over those that have some.
func (s *Store) fill(count int, part func(int) (*payloads.Part, *[]byte)) (err error) {
	f, size := finder{Store: s}, 0
	type placedPart struct {
		bundlelog.Place
		index int
	}
	var of []placedPart // one for each excerpt
	var shared sharedRead
	for i := range count {
		p, into := part(i)
		if *into != nil {
			continue
		}
		if name, ok := p.RemainsOf(); ok && p.Length == p.Size {
			*into = s.remains(name)
		} else if p.At == 0 && p.Length == p.Size {
			if *into, err = s.ReadBundle(p.Name); err != nil && !IsAbsent(err) {
				return err
			}
		} else if p.Shared {
			shared.want(&f, i, p)
		} else if at := f.find(&p.Name); at.Exists() && uint64(p.At)+uint64(p.Length) <= uint64(at.Size) {
			of, size = append(slices.Grow(of, count-i), placedPart{at.Place, i}), size+int(p.Length)
		}
	}
	if err := s.shared.fill(s, &shared, part); err != nil {
		return err
	}
	// A quiet lane has about one event in a segment, and opening that costs more than reading it.
	slices.SortStableFunc(of, func(a, b placedPart) int { return cmp.Compare(a.Segment, b.Segment) })
	excerpts, buffer := make([]bundlelog.Excerpt, len(of)), make([]byte, size)
	for j, at := range of {
		p, _ := part(at.index)
		excerpts[j], buffer = bundlelog.Excerpt{Place: at.Place, At: p.At, Into: buffer[:p.Length:p.Length]}, buffer[p.Length:]
	}
	for next := 0; next < len(excerpts); next++ {
		done, err := s.log.ReadExcerpts(excerpts[next:])
		for end := next + done; next < end; next++ {
			_, into := part(of[next].index)
			*into = excerpts[next].Into
		}
		if IsAbsent(err) && next < len(excerpts) {
			// This notes the loss, or finds where compaction has moved the bundle.
			p, into := part(of[next].index)
			var bundle []byte
			if bundle, err = s.ReadBundle(p.Name); uint64(p.At)+uint64(p.Length) <= uint64(len(bundle)) && err == nil {
				copy(excerpts[next].Into, bundle[p.At:])
				*into = excerpts[next].Into
			}
		}
		if err != nil && !IsAbsent(err) {
			return err
		}
	}
	return f.err
}
