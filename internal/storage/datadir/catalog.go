package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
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
	// Each cut of an extract has a name of its own, so that no read mixes two.
	cutFormat = extractFormat + "-%020d"
)

const (
	// Lanes that catch up spread over all their backlog's chapters, and each read needs a summary and places.
	summaryCacheBytes, placesCacheBytes, tableCacheBytes = 192 << 20, 64 << 20, 48 << 20
	// trimStep bounds the chapters removed at once, since the floor can pass thousands.
	trimStep = 4
)

// key names the chapter of the blocks above after, up to height, or with a topic, an extract.
type key struct {
	after, height uint64
	topic         wire.TopicID
	cut           uint64 // see Summary.CutAt
}

func (k key) name(kind string) string {
	if k.cut != 0 {
		return fmt.Sprintf(cutFormat, k.topic, k.after, k.height, k.cut)
	}
	if k.topic != 0 {
		return fmt.Sprintf(extractFormat, k.topic, k.after, k.height)
	}
	return kind + fmt.Sprintf(keyFormat, k.after, k.height)
}

func parseExtractKey(name string) (k key, ok bool) {
	if !strings.HasPrefix(name, extractPrefix) {
		return k, false
	}
	_, _ = fmt.Sscanf(name, cutFormat, &k.topic, &k.after, &k.height, &k.cut) // a whole one's name ends early
	return k, k.name(kindChapter) == name && k.after < k.height
}

func parseKey(name, kind string) (k key, ok bool) {
	if !strings.HasPrefix(name, kind) { // much quicker than a scan that fails
		return k, false
	}
	_, err := fmt.Sscanf(name, kind+keyFormat, &k.after, &k.height)
	return k, err == nil && k.name(kind) == name && k.after < k.height
}

// keysNamed returns those of the files of one kind.
func keysNamed(names []string, kind string) (ks keys) {
	for _, name := range names {
		if k, ok := parseKey(name, kind); ok {
			ks = append(ks, k)
		}
	}
	slices.SortStableFunc(ks, func(a, b key) int { return cmp.Compare(a.height, b.height) })
	return ks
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

func (ks keys) has(k key) bool {
	found, ok := ks.at(k.height)
	return ok && found == k
}

// top returns the height of the highest, or 0.
func (ks keys) top() uint64 {
	if len(ks) == 0 {
		return 0
	}
	return ks[len(ks)-1].height
}

// oldest returns the first few at or below a height.
func (ks keys) oldest(floor uint64) keys { return ks[:min(ks.above(floor), trimStep)] }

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
	summaries      *cache[key, *filed]
	payloadIndexes *cache[key, *payloadIndex]

	mu    sync.Mutex // never held during a disk call
	known keys       // with a file
	sound keys       // with one that is not known to be damaged
	// replaced are files of extracts whose place another cut has taken.
	replaced []key
}

func newCatalog(folder disk.FS, names []string) *catalog {
	s := &catalog{fs: folder, known: keysNamed(names, kindChapter)}
	s.sound = s.known
	s.summaries, s.payloadIndexes = newCache[key, *filed](summaryCacheBytes), newCache[key, *payloadIndex](tableCacheBytes)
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

// noteChapter makes a gap of a chapter if err says that its file is damaged.
func (s *catalog) noteChapter(k key, err error) error {
	if errors.Is(err, ErrDamaged) {
		s.locked(func() {
			if k.topic == 0 || s.sound.has(k) { // and not another cut of it
				s.sound = s.sound.without(k)
			}
		})
		s.summaries.Remove(k)
		s.payloadIndexes.Remove(k)
	}
	return err
}

func (s *catalog) putChapter(summary *chapter.Summary, body ...[]byte) error {
	k := keyOf(summary)
	if err := disk.WriteChecked(s.fs, k.name(kindChapter), summary.Bytes, body...); err != nil {
		return err
	}
	s.locked(func() {
		s.noteReplaced(k)
		s.known, s.sound = s.known.with(k), s.sound.with(k)
	})
	return nil
}

// noteReplaced is called, with the lock held, before a file becomes known.
func (s *catalog) noteReplaced(k key) {
	s.replaced = slices.DeleteFunc(s.replaced, func(old key) bool { return old == k })
	if old, ok := s.known.at(k.height); ok && old.cut != k.cut {
		s.replaced = append(s.replaced, old)
	}
}

func keyOf(summary *chapter.Summary) key {
	return key{summary.After, summary.Height, summary.Topic, summary.CutAt()}
}

// trim removes the oldest few of the chapters at or below a height, and returns them.
func (s *catalog) trim(floor uint64) (old keys, err error) {
	s.locked(func() {
		if old = s.known.oldest(floor); len(old) > 0 {
			s.known, s.sound = s.known[len(old):], s.sound[s.sound.above(old.top()):]
		}
	})
	return old, s.discard(old)
}

// discardReplaced must not overlap with putChapter.
func (s *catalog) discardReplaced() error {
	var old []key
	s.locked(func() { old, s.replaced = s.replaced, nil })
	return s.discard(old)
}

func (s *catalog) discard(old []key) (err error) {
	for _, k := range old {
		s.summaries.Remove(k)
		s.payloadIndexes.Remove(k)
		err = errors.Join(err, disk.DiscardSlowly(s.fs, k.name(kindChapter)))
	}
	return err
}
