package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyway/tallylog/internal/broker/datadir/bundlelog"
	"github.com/tallyway/tallylog/internal/broker/datadir/chapter"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// A chapter has up to three files, each named KIND-AFTER-HEIGHT. So a listing of the
// folder shows every gap, and a restart opens none of them.
const (
	kindChapter    = "chapter"    // checked: the summary, and then the body
	kindPlaces     = "places"     // checked: a wire.StoredPlaces
	kindIncomplete = "incomplete" // empty: some of the places are nowhere

	keyFormat = "-%016d-%016d"

	// An extract is one checked file, like that of a chapter.
	extractPrefix = "extract"
	extractFormat = extractPrefix + "-%d" + keyFormat
)

const (
	cachedSummaries      = 64
	summaryCacheBytes    = 32 << 20
	cachedPayloadIndexes = 24
	// maxLost bounds the notes of damaged bundles. The scrub finds the rest later.
	maxLost = 1 << 16
	// trimStep bounds the chapters removed at once, since the floor can pass thousands.
	trimStep = 4
)

// key names the chapter of the blocks above after, up to height, or with a topic, an extract.
type key struct {
	after, height uint64
	topic         wire.TopicID
}

func (k key) name(kind string) string {
	if k.topic != 0 {
		return fmt.Sprintf(extractFormat, k.topic, k.after, k.height)
	}
	return kind + fmt.Sprintf(keyFormat, k.after, k.height)
}

func parseExtractKey(name string) (k key, ok bool) {
	if !strings.HasPrefix(name, extractPrefix) {
		return k, false
	}
	_, err := fmt.Sscanf(name, extractFormat, &k.topic, &k.after, &k.height)
	return k, err == nil && k.name(kindChapter) == name && k.after < k.height
}

func parseKey(name, kind string) (k key, ok bool) {
	if !strings.HasPrefix(name, kind) { // much quicker than a scan that fails
		return k, false
	}
	_, err := fmt.Sscanf(name, kind+keyFormat, &k.after, &k.height)
	return k, err == nil && k.name(kind) == name && k.after < k.height
}

// keys is a set in order of height. It is never changed in place.
type keys []key

// above returns the index of the first chapter that ends above a height.
func (ks keys) above(height uint64) int {
	i, found := slices.BinarySearchFunc(ks, height, func(k key, h uint64) int { return cmp.Compare(k.height, h) })
	if found {
		i++
	}
	return i
}

// at returns the chapter that ends at a height.
func (ks keys) at(height uint64) (key, bool) {
	if i := ks.above(height); i > 0 && ks[i-1].height == height {
		return ks[i-1], true
	}
	return key{}, false
}

func (ks keys) without(k key) keys {
	if _, ok := ks.at(k.height); !ok {
		return ks
	}
	i := ks.above(k.height)
	return slices.Concat(ks[:i-1], ks[i:])
}

func (ks keys) with(k key) keys {
	ks = ks.without(k)
	i := ks.above(k.height)
	return slices.Concat(ks[:i], keys{k}, ks[i:])
}

// catalog is the chapters on disk, or one topic's extracts. Damage that a read finds is noted
// only in memory, so reads never write; after a restart it is found again.
type catalog struct {
	fs             disk.FS
	summaries      *lru.Cache[key, *filed]
	payloadIndexes *lru.Cache[key, *payloadIndex]

	mu         sync.Mutex // never held during a disk call
	known      keys       // with any file
	sound      keys       // with a chapter file that is not known to be damaged
	incomplete keys       // that lack a bundle
	lost       map[bundlelog.Place]key
	placings   int // counts putPlaces, so that places read before one are neither cached nor blamed
}

func newCatalog(folder disk.FS, names []string) *catalog {
	s := &catalog{fs: folder, lost: map[bundlelog.Place]key{}}
	// New fails only for a size below 1.
	s.summaries, _ = lru.New[key, *filed](cachedSummaries)
	s.payloadIndexes, _ = lru.New[key, *payloadIndex](cachedPayloadIndexes)
	found := map[string]keys{}
	for _, name := range names {
		for _, kind := range []string{kindChapter, kindPlaces, kindIncomplete} {
			if k, ok := parseKey(name, kind); ok {
				found[kind], s.known = append(found[kind], k), append(s.known, k)
				break
			}
		}
	}
	slices.SortFunc(s.known, func(a, b key) int { return cmp.Compare(a.height, b.height) })
	s.known, s.sound = slices.Compact(s.known), found[kindChapter]
	for _, k := range s.known {
		_, placed := found[kindPlaces].at(k.height)
		if _, marked := found[kindIncomplete].at(k.height); marked || !placed {
			s.incomplete = append(s.incomplete, k)
		}
	}
	return s
}

func (s *catalog) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// present returns the chapters that can be read.
func (s *catalog) present() (ks keys) {
	s.locked(func() { ks = s.sound })
	return ks
}

// top returns the height of the highest chapter that has any file.
func (s *catalog) top() (height uint64) {
	s.locked(func() {
		if n := len(s.known); n > 0 {
			height = s.known[n-1].height
		}
	})
	return height
}

// noteChapter makes a gap of a chapter if err says that its file is damaged.
func (s *catalog) noteChapter(k key, err error) error {
	if errors.Is(err, ErrDamaged) {
		s.locked(func() { s.sound = s.sound.without(k) })
		s.summaries.Remove(k)
		s.payloadIndexes.Remove(k)
	}
	return err
}

// noteLost makes a gap of one bundle of a chapter, or with the zero Place, of whichever have none.
// It does nothing, and returns false, if places were put since the caller counted placings.
func (s *catalog) noteLost(k key, p bundlelog.Place, placings int) (current bool) {
	s.locked(func() {
		current = placings == s.placings
		if _, kept := s.known.at(k.height); !current || !kept || len(s.lost) >= maxLost {
			return
		}
		if _, noted := s.incomplete.at(k.height); !noted {
			s.incomplete = s.incomplete.with(k)
		}
		if p.Exists() {
			s.lost[p] = k
		}
	})
	return current
}

func (s *catalog) countPlacings() (placings int) {
	s.locked(func() { placings = s.placings })
	return placings
}

func (s *catalog) isLost(p bundlelog.Place) (lost bool) {
	s.locked(func() { _, lost = s.lost[p] })
	return lost
}

func (s *catalog) putChapter(summary *chapter.Summary, body []byte) error {
	k := keyOf(summary)
	if err := disk.WriteChecked(s.fs, k.name(kindChapter), summary.Bytes, body); err != nil {
		return err
	}
	s.locked(func() {
		if _, ok := s.known.at(k.height); !ok {
			if s.known = s.known.with(k); k.topic == 0 {
				s.incomplete = s.incomplete.with(k)
			}
		}
		s.sound = s.sound.with(k)
	})
	return nil
}

func keyOf(summary *chapter.Summary) key { return key{summary.After, summary.Height, summary.Topic} }

// putPlaces records where a chapter's bundles are.
func (s *catalog) putPlaces(k key, places []bundlelog.Place) error {
	complete := !slices.Contains(places, bundlelog.Place{})
	if !complete {
		if err := disk.WriteFile(s.fs, k.name(kindIncomplete)); err != nil {
			return err
		}
	}
	if err := disk.WriteChecked(s.fs, k.name(kindPlaces), encodePlaces(places), nil); err != nil {
		return err
	}
	if complete {
		if err := disk.Discard(s.fs, k.name(kindIncomplete)); err != nil {
			return err
		}
	}
	s.locked(func() {
		s.payloadIndexes.Remove(k)
		s.placings++
		maps.DeleteFunc(s.lost, func(p bundlelog.Place, of key) bool {
			if of != k {
				return false
			}
			mended := !slices.Contains(places, p)
			complete = complete && mended
			return mended
		})
		s.known, s.incomplete = s.known.with(k), s.incomplete.without(k)
		if !complete {
			s.incomplete = s.incomplete.with(k)
		}
	})
	return nil
}

// trim removes the oldest few of the chapters at or below a height.
func (s *catalog) trim(floor uint64) error {
	var old keys
	s.locked(func() {
		if old = s.known[:min(s.known.above(floor), trimStep)]; len(old) == 0 {
			return
		}
		floor = old[len(old)-1].height
		for _, ks := range []*keys{&s.known, &s.sound, &s.incomplete} {
			*ks = (*ks)[ks.above(floor):]
		}
		maps.DeleteFunc(s.lost, func(_ bundlelog.Place, k key) bool { return k.height <= floor })
	})
	var err error
	for _, k := range old {
		s.summaries.Remove(k)
		s.payloadIndexes.Remove(k)
		for _, kind := range []string{kindChapter, kindPlaces, kindIncomplete} {
			err = errors.Join(err, disk.DiscardSlowly(s.fs, k.name(kind)))
		}
	}
	return err
}
