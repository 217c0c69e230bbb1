package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// maxLost bounds the notes of damaged bundles. The scrub finds the rest later.
const maxLost = 1 << 16

// placeFiles says where one store has each chapter's bundles. Damage that a read finds is noted
// only in memory, so reads never write; after a restart it is found again.
type placeFiles struct {
	fs disk.FS
	// alone is set if the chapters are in another folder. The files then have
	// the chapter's hash. Otherwise a marker tells a listing which chapters are not all here.
	alone   bool
	cache   *cache[key, *placed]
	damaged func(key)

	mu         sync.Mutex // never held during a disk call
	known      keys       // with any file
	sound      keys       // with a places file that is not known to be damaged
	incomplete keys       // that are marked, or have lost a bundle
	whole      keys       // that are sound, and not incomplete
	weighed    keys       // those whose weights are known, each with that as its cut
	lost       map[loss]bool
	found      keys  // at the start, until takeChanged has given them
	changed    []key // whose files have come or gone since takeChanged
	puts       int   // so that places read before one are neither cached nor blamed
}

// placed is one places file. It is immutable.
type placed struct {
	places  []bundlelog.Place
	chapter []byte // its hash, if the file has it
	// marks, if the file has them, tell each bundle from another at its place. The log writes
	// there again if it went back and the places did not, as in a restore over the same files.
	marks []uint32
	// remains are where bundles that have no place were found damaged, by index.
	remains map[uint32]bundlelog.Place
}

func (p *placed) size() int { return 20 * len(p.places) }

func markOf(ref batch.Ref) uint32 { return binary.LittleEndian.Uint32(ref.Hash[:]) }

// read returns one of the file's bundles from the disk itself, with no need of its chapter.
func (p *placed) read(log *bundlelog.Log, index int) (*batch.Bundle, error) {
	b, err := log.ReadAny(p.places[index])
	if err == nil && len(p.marks) > 0 && markOf(b.Ref) != p.marks[index] {
		return nil, ErrDamaged
	}
	return b, err
}

// loss is a bundle of a chapter that is not at its place. Another may be sound there.
type loss struct {
	chapter key
	index   int
	at      bundlelog.Place // a spot
}

func newPlaceFiles(folder disk.FS, names []string, alone bool, damaged func(key)) *placeFiles {
	s := &placeFiles{fs: folder, alone: alone, damaged: damaged, lost: map[loss]bool{}}
	s.cache = newCache[key, *placed](placesCacheBytes)
	s.sound, s.incomplete = keysNamed(names, kindPlaces), keysNamed(names, kindIncomplete)
	if s.known, s.whole, s.found = s.sound, s.sound, s.sound; s.incomplete.len() > 0 {
		sound := slices.Collect(s.sound.all())
		s.known = keysOf(slices.Concat(sound, slices.DeleteFunc(slices.Collect(s.incomplete.all()), s.sound.has))...)
		s.whole = keysOf(slices.DeleteFunc(sound, s.incomplete.has)...)
	}
	return s
}

func keyOfChapter(c payloads.Chapter) key { return key{after: c.After, height: c.Height} }

func (s *placeFiles) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *placeFiles) sets() []*keys {
	return []*keys{&s.known, &s.sound, &s.incomplete, &s.whole, &s.weighed}
}

// present returns the chapters that have any bundle here.
func (s *placeFiles) present() (ks keys) {
	s.locked(func() { ks = s.sound })
	return ks
}

// distrustAbove takes the files above a height for damaged, until they are written again.
func (s *placeFiles) distrustAbove(height uint64) {
	s.locked(func() { s.sound, s.whole = s.sound.upTo(height), s.whole.upTo(height) })
}

// complete returns the chapters that have all their bundles here.
func (s *placeFiles) complete() (ks keys) {
	s.locked(func() { ks = s.whole })
	return ks
}

// of returns a chapter's places, or none.
func (s *placeFiles) of(c payloads.Chapter) ([]bundlelog.Place, error) {
	p, err := s.fileOf(c)
	if p == nil {
		return nil, err
	}
	return p.places, nil
}

// fileOf is open, but gives nil for the file of another history's chapter.
func (s *placeFiles) fileOf(c payloads.Chapter) (*placed, error) {
	p, err := s.open(keyOfChapter(c))
	if p == nil || len(p.chapter) > 0 && !bytes.Equal(p.chapter, c.Hash[:]) {
		return nil, err
	}
	return p, nil
}

// open returns nil if there is no sound file.
func (s *placeFiles) open(k key) (*placed, error) {
	if p, ok := s.cache.Get(k); ok {
		return p, nil
	}
	var puts int
	var exists, current bool
	if s.locked(func() { puts, exists = s.puts, s.sound.has(k) }); !exists {
		return nil, nil
	}
	section, _, err := disk.ReadChecked(s.fs, k.name(kindPlaces))
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	var p *placed
	if err == nil {
		p = decodePlaces(section)
	}
	s.locked(func() {
		if current = puts == s.puts && s.sound.has(k); current && p == nil {
			s.sound, s.whole, s.weighed = s.sound.without(k.height), s.whole.without(k.height), s.weighed.without(k.height)
		} else if current {
			s.cache.put(k, p)
		}
	})
	if p == nil && !current {
		return s.open(k)
	} else if p == nil {
		s.damaged(k)
	}
	return p, nil
}

// noteLost makes a gap of one bundle of a chapter, unless that has been mended or trimmed meanwhile.
func (s *placeFiles) noteLost(k key, index int, p bundlelog.Place) {
	var puts int
	s.locked(func() { puts = s.puts })
	now, _ := s.open(k)
	if now == nil || index >= len(now.places) || spot(now.places[index]) != spot(p) {
		return
	}
	var current, fresh bool
	s.locked(func() {
		lost := loss{k, index, spot(p)}
		current = puts == s.puts
		if fresh = current && !s.lost[lost] && s.sound.has(k) && len(s.lost) < maxLost; fresh {
			s.lost[lost], s.incomplete, s.whole = true, s.incomplete.with(k), s.whole.without(k.height)
		}
	})
	if fresh {
		s.damaged(k)
	} else if !current {
		s.noteLost(k, index, p)
	}
}

// spot leaves out the size, which a broker's files from earlier releases lack.
func spot(p bundlelog.Place) bundlelog.Place {
	return bundlelog.Place{Segment: p.Segment, Offset: p.Offset}
}

func (s *placeFiles) isLost(k key, index int, p bundlelog.Place) (lost bool) {
	s.locked(func() { lost = s.lost[loss{k, index, spot(p)}] })
	return lost
}

// withoutLost returns a copy of a chapter's places, in which damaged ones are nowhere.
func (s *placeFiles) withoutLost(k key, places []bundlelog.Place) []bundlelog.Place {
	places = slices.Clone(places)
	s.locked(func() {
		for i := 0; i < len(places) && len(s.lost) > 0; i++ {
			if s.lost[loss{k, i, spot(places[i])}] {
				places[i] = bundlelog.Place{}
			}
		}
	})
	return places
}

// hasLost reports whether a chapter's places, or a bundle that they name, are known to be damaged.
func (s *placeFiles) hasLost(k key) (lost bool) {
	s.locked(func() {
		lost = slices.ContainsFunc(slices.Collect(maps.Keys(s.lost)), func(l loss) bool { return l.chapter == k })
	})
	return lost || s.isDamaged(k)
}

// isDamaged reports whether a chapter has a file, but no sound one.
func (s *placeFiles) isDamaged(k key) (damaged bool) {
	s.locked(func() { damaged = s.known.has(k) && !s.sound.has(k) })
	return damaged
}

// beforeLoss returns the height at and below which no bundle is known to be damaged, up to a limit.
func (s *placeFiles) beforeLoss(limit uint64) uint64 {
	s.locked(func() {
		for l := range s.lost {
			limit = min(limit, l.chapter.after)
		}
	})
	return limit
}

// put records where a chapter's bundles are. Calls of put and trim must not overlap.
func (s *placeFiles) put(c payloads.Chapter, places []bundlelog.Place, refs []batch.Ref) error {
	file := &placed{places: places, chapter: c.Hash[:]}
	for i := 0; i < len(refs) && s.alone; i++ {
		file.marks = append(file.marks, markOf(refs[i]))
	}
	return s.write(keyOfChapter(c), file)
}

// remainsAfter returns those of a chapter that is to have these places.
func (s *placeFiles) remainsAfter(k key, places []bundlelog.Place) map[uint32]bundlelog.Place {
	if !slices.Contains(places, bundlelog.Place{}) {
		return nil
	}
	remains := map[uint32]bundlelog.Place{}
	if old, _ := s.open(k); old != nil {
		maps.Copy(remains, old.remains)
	}
	s.locked(func() {
		for l := range s.lost {
			if l.chapter == k {
				remains[uint32(l.index)] = l.at
			}
		}
	})
	maps.DeleteFunc(remains, func(i uint32, _ bundlelog.Place) bool { return int(i) >= len(places) || places[i].Exists() })
	return remains
}

func (s *placeFiles) write(k key, file *placed) error {
	places := file.places
	file.remains = s.remainsAfter(k, places)
	marked := !s.alone && slices.Contains(places, bundlelog.Place{})
	var rival key // of a history that a recovery gave up
	s.locked(func() {
		rival, _ = s.known.at(k.height)
		s.weighed = s.weighed.without(k.height)
	})
	if rival != k && rival != (key{}) {
		if err := s.remove(rival); err != nil {
			return err
		}
	}
	if marked {
		if err := disk.WriteFile(s.fs, k.name(kindIncomplete)); err != nil {
			return err
		}
	}
	if err := disk.WriteChecked(s.fs, k.name(kindPlaces), s.encode(file), nil); err != nil {
		return err
	}
	if !marked && !s.alone {
		if err := disk.Discard(s.fs, k.name(kindIncomplete)); err != nil {
			return err
		}
	}
	s.locked(func() {
		s.cache.put(k, file)
		s.changed = append(s.changed, k)
		s.puts++
		maps.DeleteFunc(s.lost, func(lost loss, _ bool) bool {
			if lost.chapter.height != k.height {
				return false
			}
			stays := lost.chapter == k && lost.index < len(places) && spot(places[lost.index]) == lost.at
			marked = marked || stays
			return !stays
		})
		if s.known, s.sound = s.known.with(k), s.sound.with(k); marked {
			s.incomplete, s.whole = s.incomplete.with(k), s.whole.without(k.height)
		} else {
			s.incomplete, s.whole = s.incomplete.without(k.height), s.whole.with(k)
		}
	})
	return nil
}

// trim removes the files of the oldest few chapters at or below a height.
func (s *placeFiles) trim(floor uint64) (err error) {
	var old keys
	s.locked(func() {
		floor = s.known.upTo(floor).oldest(trimStep).top()
		old = s.known.upTo(floor)
		for _, ks := range s.sets() {
			*ks = ks.beyond(floor)
		}
		maps.DeleteFunc(s.lost, func(l loss, _ bool) bool { return l.chapter.height <= floor })
	})
	for k := range old.all() {
		err = errors.Join(err, s.remove(k))
	}
	return err
}

// forget removes one chapter's file. It must not overlap with put or trim.
func (s *placeFiles) forget(k key) error {
	s.locked(func() {
		for _, ks := range s.sets() {
			*ks = ks.without(k.height)
		}
		maps.DeleteFunc(s.lost, func(l loss, _ bool) bool { return l.chapter == k })
		s.puts++
	})
	return errors.Join(s.remove(k), s.fs.SyncDir())
}

// takeChanged returns a few of the chapters whose places are new or gone, at first all, and whether there are more.
func (s *placeFiles) takeChanged(most int) (ks []key, more bool) {
	s.locked(func() {
		ks = slices.Collect(s.found.oldest(most).all())
		s.found = s.found.newest(s.found.len() - len(ks))
		n := min(most-len(ks), len(s.changed))
		ks, s.changed = append(ks, s.changed[:n]...), s.changed[n:]
		more = s.found.len()+len(s.changed) > 0
	})
	return ks, more
}

func (s *placeFiles) remove(k key) error {
	s.locked(func() { s.changed = append(s.changed, k) })
	s.cache.Remove(k)
	return errors.Join(disk.DiscardSlowly(s.fs, k.name(kindPlaces)), disk.Discard(s.fs, k.name(kindIncomplete)))
}

func (s *placeFiles) encode(file *placed) []byte {
	m := &wire.StoredPlaces{Count: new(uint32(len(file.places)))}
	for _, p := range file.places {
		m.Segments, m.Offsets, m.Sizes = append(m.Segments, p.Segment), append(m.Offsets, p.Offset), append(m.Sizes, p.Size)
	}
	for _, i := range slices.Sorted(maps.Keys(file.remains)) {
		m.Remains = append(m.Remains, &wire.StoredRemains{Index: i, Segment: file.remains[i].Segment, Offset: file.remains[i].Offset})
	}
	if s.alone {
		m.Chapter, m.Marks = file.chapter, file.marks
	}
	return wire.Encode(m)
}

// bytes returns the pages that some places take, with their bundles.
func (s *placeFiles) bytes(places []bundlelog.Place) int64 {
	return disk.RoundUp(int64(len(s.encode(&placed{places: places, chapter: make([]byte, proof.Size), marks: make([]uint32, len(places))})))) + bundlelog.Occupied(places)
}

// decodePlaces returns nil for a malformed section.
func decodePlaces(section []byte) *placed {
	var m wire.StoredPlaces
	if wire.Decode(section, &m) != nil {
		return nil
	}
	n := len(m.Segments)
	if int(m.GetCount()) != n || len(m.Offsets) != n || len(m.Sizes) != n && len(m.Sizes) != 0 || len(m.Marks) != n && len(m.Marks) != 0 {
		return nil
	}
	places := make([]bundlelog.Place, n)
	for i, number := range m.Segments {
		if number == 0 {
			continue
		}
		if places[i] = (bundlelog.Place{Segment: number, Offset: m.Offsets[i]}); len(m.Sizes) > 0 {
			places[i].Size = m.Sizes[i]
		}
	}
	remains := map[uint32]bundlelog.Place{}
	for _, r := range m.Remains {
		remains[r.Index] = bundlelog.Place{Segment: r.Segment, Offset: r.Offset}
	}
	return &placed{places, m.Chapter, m.Marks, remains}
}
