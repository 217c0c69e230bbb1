package datadir

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/broker/datadir/chapter"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// retryEvery so many calls of Extract try again a chapter that could not be extracted.
const retryEvery = 10

// extracting is the state of Extract.
type extracting struct {
	rest int // calls until a failure is tried again

	writing sync.Mutex // held while an extract is written, since a peer may supply the same one
	loan    loan
	refused map[wire.TopicID]uint64 // the height of the newest that a peer supplied, and that had no room
}

// Extract lets the oldest chapter go if the agreed floor of chapters has passed it, once
// every topic that still needs it has its extract here. Those that it cannot build become
// gaps. It reports whether to call it again at once; otherwise call it every TendPeriod.
// Calls must not overlap. A broker must stop if it fails.
func (s *Dir) Extract() (more bool, err error) {
	if more, err = s.extractOldest(); IsAbsent(err) || errors.Is(err, ErrFull) {
		return false, nil
	}
	return more, err
}

func (s *Dir) extractOldest() (bool, error) {
	h, x := s.History, s.History.extracts
	floor := h.Floor()
	oldest, upTo, err := s.oldestChapter(floor)
	if oldest == nil {
		return false, err
	}
	if oldest.After > floor || oldest.Height > upTo {
		return s.passAbsent(oldest), nil
	}
	err = s.buildExtracts(oldest)
	x.noteNewest(oldest.Height, oldest.Seals, extract.Last)
	return err == nil && h.raiseFloor(oldest.Height), err
}

// passAbsent raises the floor to the oldest chapter here, if the extracts of the absent ones
// below it are here. Until then, loose bundles may be the only honest copies of what those
// held. A disk does not wait for one that a peer has supplied and that it has no room for.
func (s *Dir) passAbsent(oldest *filed) bool {
	h, whole := s.History, true
	h.extracts.noteNewest(oldest.After, oldest.Seals, extract.Before)
	s.extracting.writing.Lock()
	defer s.extracting.writing.Unlock()
	h.extracts.visitGaps(func(topic wire.TopicID, top, _ uint64) {
		whole = whole && top <= max(h.Floor(), s.extracting.refused[topic])
	})
	return whole && h.raiseFloor(oldest.After)
}

// oldestChapter returns the first sound chapter above a floor, and the height up to which
// chapters may go. It returns nil if no topic has extracts, or repair has yet to get that far.
func (s *Dir) oldestChapter(floor uint64) (f *filed, upTo uint64, err error) {
	floors, present := s.History.extracts.floors.Load(), s.catalog.present()
	upTo = max(min(floors.GetChapters(), s.Latest().Height), floor)
	if i := present.above(floor); floors.GetAll() < floors.GetChapters() && i < len(present) && present[i].after <= upTo {
		f, err = s.catalog.summary(present[i])
	}
	return f, upTo, err
}

func (x *extracts) noteNewest(height uint64, seals []*wire.ExtractSeal, link func(*wire.ExtractSeal) extract.Link) {
	newest := &newestExtracts{height: height}
	for _, seal := range seals {
		newest.links = append(newest.links, link(seal))
	}
	x.newest.Store(newest)
}

func (s *Dir) buildExtracts(f *filed) error {
	x, failure := s.History.extracts, error(nil)
	for _, seal := range f.Seals {
		topic := wire.TopicID(seal.Topic)
		floor, _ := x.floor(topic)
		if _, built := x.kept(topic).at(f.Height); built || seal.Disk == 0 || f.Height <= floor {
			continue
		}
		if s.extracting.rest > 0 {
			s.extracting.rest--
			return ErrMissing
		}
		if err := s.buildExtract(f, seal); IsAbsent(err) || errors.Is(err, ErrFull) {
			failure = err
		} else if err != nil {
			return err
		}
	}
	if s.extracting.rest = 0; failure != nil {
		s.extracting.rest = retryEvery
	}
	return failure
}

func (s *Dir) buildExtract(f *filed, seal *wire.ExtractSeal) error {
	v, err := s.catalog.open(keyOf(f.Summary))
	if err != nil {
		return err
	}
	appended, err := f.appendedTo(wire.TopicID(seal.Topic))
	if err != nil {
		return err
	}
	x := chapter.NewExtractor(seal, f.Summary)
	for _, index := range slices.Sorted(maps.Keys(appended)) {
		bundle, err := v.parseBundle(s.Bundles, int(index))
		if err != nil {
			return err
		}
		entry := v.table.At(int(index))
		for i := range bundle.Batches {
			b := &bundle.Batches[i]
			first := slices.IndexFunc(b.Events, func(item batch.Item) bool { return item.Lane.Topic == wire.TopicID(seal.Topic) })
			if first < 0 {
				continue
			}
			if member, ok := appended[index][b.Events[first].At]; ok {
				x.AddBatch(extract.Appended{Batch: b, Member: member, Height: entry.Height, Time: entry.Time})
			}
		}
	}
	for _, span := range f.Records {
		records, err := f.readChecked(span.Span)
		if err != nil {
			return err
		}
		x.AddRecords(records)
	}
	summary, body, err := x.Finish()
	if err != nil {
		return errors.Join(ErrDamaged, err) // so the chapter stays, and peers are asked
	}
	return s.PutExtract(summary, body)
}

// appendedTo returns the member of each of a topic's events, by its bundle and its first byte in that.
func (f *filed) appendedTo(topic wire.TopicID) (map[uint32]map[uint32]wire.MemberID, error) {
	rows, err := f.readChecked(f.RowsOf(topic))
	appended := map[uint32]map[uint32]wire.MemberID{}
	for i := range chapter.Rows(rows).Len() {
		row := chapter.Rows(rows).At(i)
		if appended[row.Bundle] == nil {
			appended[row.Bundle] = map[uint32]wire.MemberID{}
		}
		appended[row.Bundle][row.At] = row.Member
	}
	return appended, err
}

// PutExtract stores an extract that a chapter.Extractor has made.
func (s *Dir) PutExtract(summary *chapter.Summary, body []byte) error {
	s.extracting.writing.Lock()
	defer s.extracting.writing.Unlock()
	_, hasChapter := s.catalog.present().at(summary.Height)
	err := s.makeRoom(int64(len(summary.Bytes)+len(body)), hasChapter)
	if err == nil {
		err = asFull(s.History.extracts.catalog(summary.Topic).putChapter(summary, body))
	}
	if errors.Is(err, ErrFull) && !hasChapter {
		s.extracting.refused[summary.Topic] = max(s.extracting.refused[summary.Topic], summary.Height)
	}
	return err
}

// makeRoom removes released segments. If that is not enough, an extract that lets a chapter go
// may borrow from the reserve.
func (s *Dir) makeRoom(size int64, freesChapter bool) error {
	for !s.reserve.spares(size) {
		if shed, err := s.Bundles.log.Shed(); err != nil {
			return err
		} else if shed {
			continue
		}
		bundles, _ := s.Bundles.log.Bytes()
		if freesChapter && s.extracting.loan.take(size, s.reserve, bundles) {
			return nil
		}
		return ErrFull
	}
	s.extracting.loan = loan{}
	return nil
}
