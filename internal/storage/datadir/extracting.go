package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// retryEvery so many calls of Extract try again a chapter that could not be extracted.
	retryEvery = 10
	// awaitedBytes bounds one read from the stores, which shares the voter's link with votes.
	awaitedBytes = 4 << 20
	// togetherBytes bounds the extracts that are built in one pass over a chapter's bundles.
	togetherBytes = 128 << 20
)

// errAwaiting means that an extract goes on once the stores have been read, or after a rest.
var errAwaiting = fmt.Errorf("%w, until the next try", ErrMissing)

// extracting is the state of Extract.
type extracting struct {
	rest     int                        // calls until a failure is tried again
	cutRest  int                        // likewise, for cuts that had no room
	chapter  proof.Hash                 // of the builds
	builds   map[wire.TopicID]*building // unfinished
	awaited  []payloads.Part
	supplied map[batch.Ref][]byte // nil for one that no store had
	waitsFor atomic.Uint64
	thinned  atomic.Pointer[keys]
	writer   *extractWriter
}

// Extract lets the oldest chapter go if the agreed floor of chapters has passed it, once
// every topic that still needs it has its extract here. Those that it cannot build become
// gaps. It reports whether to call it again at once; otherwise call it every TendPeriod.
// Calls must not overlap, nor with Awaited or Supply. A broker must stop if it fails.
func (s *Dir) Extract() (more bool, err error) {
	s.extracting.awaited = nil
	if err := s.cutExtracts(); err != nil {
		return false, err
	}
	if more, err = s.extractOldest(); errors.Is(err, ErrFull) {
		err = cmp.Or(s.thinChapters(), err)
	}
	return s.extracted(more, err)
}

// ExtractUncut is Extract for a folder from which nothing may go yet.
func (s *Dir) ExtractUncut() (more bool, err error) { return s.extracted(s.extractOldest()) }

// extracted ends one try, and keeps its builds if another may finish them.
func (s *Dir) extracted(more bool, err error) (bool, error) {
	if s.extracting.supplied = nil; IsAbsent(err) || errors.Is(err, ErrFull) {
		return false, nil
	}
	s.extracting.builds = nil
	s.extracting.waitsFor.Store(0)
	return more, err
}

// Awaited returns the bundles that the last Extract needs from the stores. It does not block.
func (s *Dir) Awaited() []payloads.Part { return s.extracting.awaited }

// Supply gives the next Extract what the stores returned for Awaited. It does not block.
func (s *Dir) Supply(found [][]byte) {
	s.extracting.supplied = map[batch.Ref][]byte{}
	for i, part := range s.extracting.awaited {
		s.extracting.supplied[part.Ref] = found[i]
	}
}

// ExtractWaitsFor returns the height of a chapter that cannot go until it is mended, or 0. It does not block.
func (s *Dir) ExtractWaitsFor() uint64 { return s.extracting.waitsFor.Load() }

// Unextracted counts the chapters that only their extracts keep from going. It does not block.
func (s *Dir) Unextracted() int {
	floors := s.History.extracts.floors.Load()
	if floors.GetAll() >= floors.GetChapters() {
		return 0
	}
	return s.catalog.present().beyond(s.History.Floor()).upTo(min(floors.GetChapters(), s.Latest().Height)).len()
}

// CanExtract reports whether the chapter at a height is still here to make extracts from. One that then
// waits for room leaves no history missing. It does not block.
func (s *Dir) CanExtract(height uint64) bool {
	_, kept := s.catalog.present().at(height)
	return kept && height > s.History.Floor() && height != s.ExtractWaitsFor()
}

func (s *Dir) extractOldest() (bool, error) {
	h, x := s.History, s.History.extracts
	floor := h.Floor()
	oldest, upTo, err := s.oldestChapter(floor)
	if oldest == nil {
		return false, err
	}
	if oldest.After > floor || oldest.Height > upTo {
		return s.passAbsent(oldest)
	}
	if err = s.buildExtracts(oldest); errors.Is(err, errAwaiting) {
		return false, err
	} else if IsAbsent(err) {
		s.extracting.waitsFor.Store(oldest.Height)
	} else {
		s.extracting.waitsFor.Store(0)
	}
	x.noteNewest(oldest.Height, oldest.Seals, extract.Last)
	return err == nil && h.raiseFloor(oldest.Height), err
}

// passAbsent raises the floor to the oldest chapter here, if the extracts of the absent ones
// below it are here. Until then, loose bundles may be the only honest copies of what those
// held. A disk does not wait for one that a peer has supplied and that it has no room for.
func (s *Dir) passAbsent(oldest *filed) (bool, error) {
	h, whole := s.History, true
	h.extracts.noteNewest(oldest.After, oldest.Seals, extract.Before)
	s.extracting.writer.Lock()
	defer s.extracting.writer.Unlock()
	if err := h.extracts.dropHollow(h.Floor(), math.MaxInt); err != nil {
		return false, err
	}
	h.extracts.visitGaps(func(topic wire.TopicID, top, _ uint64) {
		whole = whole && top <= max(h.Floor(), s.extracting.writer.refused[topic])
	})
	return whole && h.raiseFloor(oldest.After), nil
}

// oldestChapter returns the first sound chapter above a floor, and the height up to which
// chapters may go. It returns nil if no topic has extracts, or repair has yet to get that far.
func (s *Dir) oldestChapter(floor uint64) (f *filed, upTo uint64, err error) {
	floors, present := s.History.extracts.floors.Load(), s.catalog.present()
	upTo = max(min(floors.GetChapters(), s.Latest().Height), floor)
	if k, ok := present.beyond(floor).first(); ok && floors.GetAll() < floors.GetChapters() && k.after <= upTo {
		f, err = s.catalog.summary(k)
	}
	return f, upTo, err
}

func (x *extracts) noteNewest(height uint64, seals []*wire.ExtractSeal, link func(*wire.ExtractSeal) extract.Link) {
	newest := &newestExtracts{height, make(map[wire.TopicID]extract.Link, len(seals))}
	for _, seal := range seals {
		newest.links[wire.TopicID(seal.Topic)] = link(seal)
	}
	x.newest.Store(newest)
}

// buildExtracts tries each topic once, over as many calls as the stores take.
func (s *Dir) buildExtracts(f *filed) error {
	e, x := &s.extracting, s.History.extracts
	if e.builds == nil || e.chapter != f.Hash {
		e.chapter, e.builds = f.Hash, map[wire.TopicID]*building{}
	}
	var builds []*building
	for _, seal := range f.Seals {
		topic := wire.TopicID(seal.Topic)
		floor, _ := x.floor(topic)
		if _, built := x.kept(topic).at(f.Height); built || seal.Disk == 0 || f.Height <= floor {
			delete(e.builds, topic)
			continue
		}
		if e.rest > 0 {
			e.rest--
			return errAwaiting
		}
		if e.builds[topic] == nil {
			e.builds[topic] = &building{seal: seal}
		}
		builds = append(builds, e.builds[topic])
	}
	for left := builds; len(left) > 0; {
		count := 1
		for size := left[0].seal.Disk; count < len(left) && size+left[count].seal.Disk <= togetherBytes; count++ {
			size += left[count].seal.Disk
		}
		if err := s.buildTogether(f, left[:count]); err != nil {
			return err
		}
		left = left[count:]
	}
	var failure error
	for _, b := range builds {
		failure, b.failed = cmp.Or(b.failed, failure), nil
	}
	if e.rest = 0; failure != nil {
		e.rest = retryEvery
	}
	return failure
}

// building is one extract so far. A later try goes on from the bundle that was missing.
type building struct {
	seal      *wire.ExtractSeal
	extractor *chapter.Extractor
	appended  map[uint32]map[uint32]wire.MemberID // of each event, by its bundle and its first byte in that
	left      []uint32                            // the bundles still to add
	failed    error                               // in this try
	// These are read once a bundle is missing.
	events  map[uint32][]chapter.Stretch
	digests chapter.Digests

	summary *chapter.Summary // once it needs only room
	body    []byte
}

// buildTogether reads each bundle once for all the topics in it. One that is missing, or a want of room, stops only the builds that it concerns.
func (s *Dir) buildTogether(f *filed, builds []*building) error {
	if err := f.begin(builds); err != nil {
		return err
	}
	wanting := map[uint32][]*building{}
	for _, b := range builds {
		for _, index := range b.left {
			wanting[index] = append(wanting[index], b)
		}
	}
	v, err := s.catalog.open(keyOf(f.Summary))
	if err != nil {
		return err
	}
	for left := slices.Sorted(maps.Keys(wanting)); len(left) > 0; left = left[1:] {
		if err := s.extractBundle(f, v, left, wanting[left[0]]); err != nil {
			return err
		}
	}
	records := sync.OnceValues(f.allRecords)
	for _, b := range builds {
		if b.failed == nil {
			b.failed = s.finishExtract(b, records)
		}
	}
	s.extracting.writer.putAll(slices.DeleteFunc(slices.Clone(builds), func(b *building) bool { return b.failed != nil }))
	for _, b := range builds {
		if b.failed == nil {
			*b = building{seal: b.seal}
		} else if !IsAbsent(b.failed) && !errors.Is(b.failed, ErrFull) {
			return b.failed
		}
	}
	return nil
}

// extractBundle gives the first of some bundles to the builds that want it.
func (s *Dir) extractBundle(f *filed, v *payloadIndex, indexes []uint32, builds []*building) error {
	if builds = slices.DeleteFunc(builds, func(b *building) bool { return b.failed != nil }); len(builds) == 0 {
		return nil
	}
	entry := v.table.At(int(indexes[0]))
	bundle, err := s.bundleToExtract(v, indexes)
	if err != nil && (!IsAbsent(err) || errors.Is(err, errAwaiting)) {
		return err
	}
	for _, b := range builds {
		if err == nil {
			b.add(bundle, entry, b.appended[indexes[0]])
		} else if passed, readErr := s.passLost(f, b, entry); !passed {
			b.failed = cmp.Or(readErr, err)
			continue
		}
		b.left = b.left[1:]
	}
	return nil
}

func (s *Dir) finishExtract(b *building, records func() ([]byte, error)) (err error) {
	if b.summary == nil {
		if err := b.finish(records); err != nil {
			*b = building{seal: b.seal}
			return err
		}
	}
	if cut := b.summary.CutIn(s.latest().floors); b.summary.HasBelow(cut) {
		b.summary, b.body, err = chapter.CutExtract(b.summary, b.body, cut)
	}
	return err
}

// bundleToExtract returns the first of some bundles. If the stores must be asked, that is for the next few too.
func (s *Dir) bundleToExtract(v *payloadIndex, indexes []uint32) (*batch.Bundle, error) {
	e, ref := &s.extracting, v.table.At(int(indexes[0])).Ref
	stored, asked := e.supplied[ref]
	if asked {
		return parseStored(stored, ref)
	}
	bundle, err := v.parseBundle(s.Bundles, int(indexes[0]))
	if !IsAbsent(err) || !s.elsewhere.any() {
		return bundle, err
	}
	for i, size := 0, 0; i < len(indexes) && size < awaitedBytes; i++ {
		n := v.name(int(indexes[i]))
		e.awaited, size = append(e.awaited, n.Whole()), size+int(n.Size)
	}
	return nil, errAwaiting
}

// add takes the batches of a bundle that added to the topic, given the member of each such event.
func (b *building) add(bundle *batch.Bundle, entry chapter.Bundle, members map[uint32]wire.MemberID) {
	for i := range bundle.Batches {
		one := &bundle.Batches[i]
		first := slices.IndexFunc(one.Events, func(item batch.Item) bool { return item.Lane.Topic == wire.TopicID(b.seal.Topic) })
		if first < 0 {
			continue
		}
		if member, ok := members[one.Events[first].At]; ok {
			b.extractor.AddBatch(extract.Appended{Batch: one, Member: member, Block: entry.Block})
		}
	}
}

func (b *building) finish(read func() ([]byte, error)) error {
	records, err := read()
	if err != nil {
		return err
	}
	b.extractor.AddRecords(records)
	if b.summary, b.body, err = b.extractor.Finish(); err != nil {
		return errors.Join(ErrDamaged, err) // so the chapter stays, and peers are asked
	}
	return nil
}

func (f *filed) allRecords() ([]byte, error) {
	if len(f.Records) == 0 {
		return nil, nil
	}
	return f.readChecked(f.Records[0].To(f.Records[len(f.Records)-1].Span))
}

// begin tells each new build where its events are. The builds are in order of topic.
func (f *filed) begin(builds []*building) error {
	if builds = slices.DeleteFunc(slices.Clone(builds), func(b *building) bool { return b.extractor != nil }); len(builds) == 0 {
		return nil
	}
	rowsOf := func(b *building) chapter.Span { return f.RowsOf(wire.TopicID(b.seal.Topic)) }
	all := rowsOf(builds[0]).To(rowsOf(builds[len(builds)-1]))
	read, err := f.readChecked(all)
	if err != nil {
		return err
	}
	for _, b := range builds {
		b.begin(f.Summary, read[rowsOf(b).Offset-all.Offset:][:rowsOf(b).Length])
	}
	return nil
}
