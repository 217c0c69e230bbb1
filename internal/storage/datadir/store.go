package datadir

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// restartName is a checked file that holds a wire.StoredRestart. A voter's checkpoints do that job for its own store.
const restartName = "restart"

// Store is the bundles in one folder: a store's, or a voter's own. A bundle is loose from Append
// until it is filed in a chapter, or until Discard. A store knows no chapter but those that it is
// offered, and deletes nothing of its own accord. Trim, Tend and Scrub are for a store's folder
// alone, since Dir does those for its own.
type Store struct {
	log        *bundlelog.Log
	reserve    *reserve
	places     *placeFiles
	floor      atomic.Uint64 // of the last Trim
	scrub      progress
	written    atomic.Int64
	compacting atomic.Bool
	ahead      ahead
	census     census
	fresh      fresh
	shared     sharedBundles

	unwritten *Label // until there is room for it

	filing  sync.Mutex // held while places are written or removed
	forked  bool       // under filing: the chapters ahead of the voter followed one that a recovery gave up
	named   keys       // under filing: the chapters that the present voter has named by their hashes
	namedBy uint64     // as ahead.voters counts it
	cleared clearing
	newest  atomic.Pointer[contents] // for readers that name a bundle just as its chapter is written

	mu      sync.Mutex
	damaged []payloads.Chapter
}

// contents finds a chapter's bundles by ref.
type contents struct {
	chapter payloads.Chapter
	table   chapter.Table
	index   func() chapter.Index
}

func newContents(c payloads.Chapter, table chapter.Table) *contents {
	return &contents{c, table, sync.OnceValue(table.Index)}
}

// OpenStore recovers a store's folder, or starts one in an empty folder. That of a voter, or of
// another cluster, member or format, is left as it is, with ErrForeign.
func OpenStore(folder disk.FS, cluster proof.Hash, member wire.MemberID) (*Store, error) {
	label := Label{StoreFormat, cluster, member}
	_, exact, err := checkLabel(folder, label)
	if err != nil {
		return nil, err
	}
	names, err := sweep(folder)
	if err != nil {
		return nil, err
	}
	s, err := loadStore(folder, names)
	if err != nil {
		return nil, err
	}
	if err := s.reserve.resume(names); err != nil {
		return nil, err
	}
	if !exact {
		s.unwritten = &label
	}
	if err := s.writeLabel(); err != nil {
		return nil, err
	}
	_, err = s.reserve.measure()
	return s, errors.Join(err, s.log.Resync())
}

// writeLabel leaves it for the next call if the disk is full. An older format's cannot wait, since its build would misread what is added.
func (s *Store) writeLabel() error {
	if s.unwritten == nil {
		return nil
	}
	err := disk.WriteFile(s.reserve, labelName, s.unwritten.file())
	if err == nil {
		s.unwritten = nil
	} else if disk.IsFull(err) {
		data, _ := disk.ReadFile(s.reserve, labelName)
		if got, readable := parseLabel(data); !readable || got == *s.unwritten {
			return nil
		}
	}
	return err
}

// loadStore changes no file.
func loadStore(folder disk.FS, names []string) (*Store, error) {
	restart, err := readRestart(folder)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	s := &Store{reserve: newReserve(folder, false)}
	s.places = newPlaceFiles(s.reserve, names, true, s.noteDamaged)
	s.scrub.done.Store(restart.GetScrubbed())
	if restart.GetFiled() > s.places.known.top() {
		// A copy of a running store gets a restart file that is later than its places, and only a scan finds the bundles between.
		restart = nil
	}
	if err := s.openLog(names, restart.GetManifest(), 0); err != nil {
		return nil, err
	}
	filed, all := restart.GetFiled(), s.places.present()
	return s, errors.Join(s.noteAbsent(all.upTo(min(s.log.GoneUpTo(), filed))), s.noteAbsent(all.beyond(filed)))
}

func readRestart(folder disk.FS) (*wire.StoredRestart, error) {
	section, _, err := disk.ReadChecked(folder, restartName)
	if err != nil {
		return nil, err
	}
	restart := &wire.StoredRestart{}
	if wire.Decode(section, restart) != nil {
		return nil, disk.AsDamage(restartName, ErrDamaged)
	}
	return restart, nil
}

// openLog is given the height of the highest chapter that the caller knows of.
func (s *Store) openLog(names []string, manifest *wire.BundleManifest, top uint64) (err error) {
	top = max(top, s.places.known.top())
	s.log, err = bundlelog.Open(bundlelog.Config{FS: s.reserve.FS, Names: names, Manifest: manifest, Height: top, Fits: s.fits, Squeezed: s.squeezed})
	return err
}

// noteAbsent makes gaps of the bundles that the log does not have where some chapters' places say, as when a segment was deleted
// or cut short, or an old copy was laid over the folder. The scrub would take hours to come to them, and the member would count as whole meanwhile.
func (s *Store) noteAbsent(chapters keys) error {
	for k := range chapters.all() {
		file, err := s.places.open(k)
		if err != nil {
			return err
		} else if file == nil {
			continue
		}
		// Notes are few, and one has the rest of a segment that is gone forgotten with it.
		first := slices.IndexFunc(file.places, func(p bundlelog.Place) bool { return p.Exists() && !s.log.Covers(p) })
		for i, p := range file.places {
			if i == first || s.log.PastEnd(p) {
				s.places.noteLost(k, i, p)
			}
		}
	}
	return nil
}

// sound returns a copy of a chapter's places, in which damaged ones and those of segments that are gone are nowhere.
func (s *Store) sound(k key, places []bundlelog.Place) []bundlelog.Place {
	places = s.places.withoutLost(k, places)
	for i, p := range places {
		if !s.log.Covers(p) {
			places[i] = bundlelog.Place{}
		}
	}
	return places
}

// Append writes and syncs loose bundles, but leaves the last of the room for Mend. Calls may
// overlap. After any error but ErrFull, every later call fails, and the process must stop.
func (s *Store) Append(bundles []*batch.Bundle) error {
	if s.IsLow() {
		return ErrFull
	}
	for _, b := range bundles {
		s.written.Add(max(int64(len(b.Bytes)), minScrubCost))
	}
	s.fresh.add(bundles)
	return s.log.Append(bundles)
}

// Expect says that a load has come which calls for segments of a size.
func (s *Store) Expect(size int64) { s.log.Expect(size) }

// Mend is Append for bundles that a chapter lacks. Offer it to File afterwards.
func (s *Store) Mend(bundles []*batch.Bundle) error {
	if len(bundles) == 0 {
		return nil
	}
	if _, err := s.reserve.measure(); err != nil || s.IsFull() {
		return cmp.Or(err, ErrFull)
	}
	return s.log.AppendOld(bundles)
}

// Loose returns the bundles that are on disk and not filed, in order. After a restart it may
// again include some that were filed or discarded. It does not block.
func (s *Store) Loose() []batch.Ref { return s.log.Loose() }

// Has reports whether a bundle is loose here. It does not block.
func (s *Store) Has(ref batch.Ref) bool { return s.log.Find(ref).Exists() }

// Discard frees loose bundles. It does not block.
func (s *Store) Discard(refs ...batch.Ref) { s.log.Discard(refs...) }

// File keeps for a chapter those of its bundles that are loose here, and says which of them all are
// now filed here. The chapter's checkpoint must be durable. With a nil table it only asks, and the
// answer is empty if none is here. The answer holds even with ErrFull.
func (s *Store) File(c payloads.Chapter, table chapter.Table) (held []bool, err error) {
	// An unfinished chapter has an empty table, and a name that no file has.
	if s.places.alone && (table == nil || table.Len() > 0) {
		if err := s.unfileRivals(c); err != nil {
			return nil, asFull(err)
		}
	}
	if s.ahead.passed(c.Height); table != nil {
		var adopted []batch.Ref
		if adopted, err = s.place(c, table); err == nil && len(adopted) > 0 {
			s.log.Discard(adopted...)
			err = s.saveRestart()
		}
	}
	if err == nil && s.places.hasLost(keyOfChapter(c)) {
		err = s.forgetLost(c)
	}
	places, askErr := s.places.of(c)
	for _, p := range s.sound(keyOfChapter(c), places) {
		held = append(held, p.Exists())
	}
	return held, cmp.Or(askErr, asFull(err))
}

// place adds a chapter's loose bundles to its places, and returns them. They stay loose too.
func (s *Store) place(c payloads.Chapter, table chapter.Table) (adopted []batch.Ref, err error) {
	s.filing.Lock()
	defer s.filing.Unlock()
	before, err := s.places.of(c)
	if err != nil {
		return nil, err
	}
	if len(before) != table.Len() {
		before = make([]bundlelog.Place, table.Len())
	}
	places, refs := s.sound(keyOfChapter(c), before), table.Refs()
	for i, p := range s.log.File(refs, c.Height) {
		if p.Exists() {
			places[i], adopted = p, append(adopted, refs[i])
		}
	}
	// A crash may have left the marker beside complete places, and a chapter may have no bundles.
	misjudged := !s.places.alone && !slices.Contains(places, bundlelog.Place{}) && !s.places.complete().has(keyOfChapter(c))
	if slices.Equal(places, before) && !misjudged {
		return adopted, nil
	}
	if err := s.places.put(c, places, refs); err != nil {
		return nil, err
	}
	if s.places.alone {
		s.named = s.namedByVoter().with(keyOfChapter(c))
	}
	if last := s.newest.Load(); last == nil || last.chapter.Height <= c.Height {
		s.newest.Store(newContents(c, table))
	}
	return adopted, nil
}

// forgetLost takes damaged bundles out of a chapter's places, or removes those if they are damaged themselves.
// If a sibling has sound copies, no mending follows, and after a restart the damaged ones would be read in their stead.
func (s *Store) forgetLost(c payloads.Chapter) error {
	s.filing.Lock()
	defer s.filing.Unlock()
	k := keyOfChapter(c)
	file, err := s.places.fileOf(c)
	if s.places.isDamaged(k) {
		return s.places.forget(k)
	} else if file == nil {
		return err
	}
	return s.places.write(k, &placed{places: s.sound(k, file.places), chapter: c.Hash[:], marks: file.marks})
}

// saveRestart shortens the next start. Without it, filed bundles would be loose again.
func (s *Store) saveRestart() error {
	if !s.places.alone {
		return nil
	}
	s.filing.Lock()
	defer s.filing.Unlock()
	return s.writeRestart(s.places.present())
}

func (s *Store) writeRestart(filed keys) error {
	// Damage is noted only in memory, so after a restart the scrub must come to it again.
	restart := &wire.StoredRestart{Manifest: s.log.Manifest(nil), Scrubbed: s.places.beforeLoss(s.scrub.done.Load())}
	restart.Filed = filed.top()
	return disk.WriteChecked(s.reserve, restartName, wire.Encode(restart), nil)
}

// Trim removes the chapters at or below a floor. It does a little at a time: call it again and again.
func (s *Store) Trim(floor uint64) error {
	if !s.filing.TryLock() {
		return nil
	}
	defer s.filing.Unlock()
	s.floor.Store(floor)
	err := s.places.trim(floor)
	// A store cannot tell after a restart that a file which is left has expired.
	if left, ok := s.places.present().first(); s.places.alone && ok {
		floor = min(floor, left.height-1)
	}
	s.named = s.named.beyond(floor)
	s.log.Trim(floor)
	return err
}

func (s *Store) noteDamaged(k key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := (payloads.Chapter{After: k.after, Height: k.height}); !slices.Contains(s.damaged, c) {
		s.damaged = append(s.damaged, c)
	}
}

// TakeDamaged returns the chapters, without their hashes, that have lost bundles since the last
// call. It has none for a voter's own store, whose Dir knows already. It does not block.
func (s *Store) TakeDamaged() (damaged []payloads.Chapter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged, s.damaged = s.damaged, nil
	return damaged
}
