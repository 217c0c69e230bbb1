package datadir

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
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
	// A search by time goes through the lanes in order, so each needs only its latest few pieces.
	searchedCacheBytes = 16 << 20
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

// cutNumber undoes "-%0*d" at the start of a name. Starts parse millions of names, which fmt would take seconds over.
func cutNumber(name string, width int) (number uint64, rest string, ok bool) {
	name, ok = strings.CutPrefix(name, "-")
	end := strings.IndexByte(name, '-')
	if end < 0 {
		end = len(name)
	}
	number, err := strconv.ParseUint(name[:end], 10, 64)
	return number, name[end:], ok && err == nil && (end == width || end > width && name[0] != '0')
}

// cutKey undoes keyFormat at the start of a name.
func cutKey(name string) (k key, rest string, ok bool) {
	if k.after, rest, ok = cutNumber(name, 16); ok {
		k.height, rest, ok = cutNumber(rest, 16)
	}
	return k, rest, ok && k.after < k.height
}

func parseExtractKey(name string) (k key, ok bool) {
	var topic uint64
	if name, ok = strings.CutPrefix(name, extractPrefix); ok {
		topic, name, ok = cutNumber(name, 1)
	}
	if !ok || topic == 0 || topic > math.MaxUint32 {
		return k, false
	}
	if k, name, ok = cutKey(name); ok && name != "" {
		k.cut, name, ok = cutNumber(name, 20)
		ok = ok && k.cut > 0
	}
	k.topic = wire.TopicID(topic)
	return k, ok && name == ""
}

func parseKey(name, kind string) (k key, ok bool) {
	if name, ok = strings.CutPrefix(name, kind); ok {
		k, name, ok = cutKey(name)
	}
	return k, ok && name == ""
}

// keysNamed returns those of the files of one kind.
func keysNamed(names []string, kind string) keys {
	var list []key
	for _, name := range names {
		if k, ok := parseKey(name, kind); ok {
			list = append(list, k)
		}
	}
	return keysOf(list...)
}

// catalog is the chapters on disk, or one topic's extracts. Damage that a read finds is noted
// only in memory, so reads never write; after a restart it is found again.
type catalog struct {
	fs             disk.FS
	summaries      *cache[key, *filed]
	payloadIndexes *cache[key, *payloadIndex]
	searched       *cache[pieceName, piece]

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
	s.searched = newCache[pieceName, piece](searchedCacheBytes)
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
				s.sound = s.sound.without(k.height)
			}
		})
		s.summaries.Remove(k)
		s.payloadIndexes.Remove(k)
	}
	return err
}

func (s *catalog) putChapter(summary *chapter.Summary, body ...[]byte) error {
	err := writeChapter(s.fs, summary, body...)
	if err == nil {
		s.noteWritten(keyOf(summary))
	}
	return err
}

func writeChapter(folder disk.FS, summary *chapter.Summary, body ...[]byte) error {
	return disk.WriteChecked(folder, keyOf(summary).name(kindChapter), summary.Bytes, body...)
}

// noteWritten is for a file that is durable.
func (s *catalog) noteWritten(k key) {
	s.locked(func() {
		s.noteReplaced(k)
		s.known, s.sound = s.known.with(k), s.sound.with(k)
	})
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
		old = s.known.upTo(s.known.upTo(floor).oldest(trimStep).top())
		s.known, s.sound = s.known.beyond(old.top()), s.sound.beyond(old.top())
	})
	return old, s.discard(slices.Collect(old.all()))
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
