package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// putExtracts writes finished builds together, since a chapter may have one for every topic, and syncs take longer than small writes.
// Any that would touch the reserve goes alone, so that each loan is judged by what the disk then has.
func (s *Dir) putExtracts(builds []*building) {
	for len(builds) > 0 {
		count := s.putSpared(builds)
		if count == 0 {
			builds[0].failed, count = s.PutExtract(builds[0].summary, builds[0].body), 1
		}
		builds = builds[count:]
	}
}

// putSpared writes as many of the first builds as the disk can spare room for, and returns their number.
func (s *Dir) putSpared(builds []*building) (count int) {
	s.extracting.writing.Lock()
	defer s.extracting.writing.Unlock()
	x := s.History.extracts
	room, files := s.reserve.beyond()
	for _, b := range builds[:min(int64(len(builds)), files)] {
		if room -= disk.RoundUp(disk.CheckedSize(b.summary.Bytes) + int64(len(b.body))); room < 0 {
			break
		}
		x.expect(b.summary)
		s.extracting.loan, count = loan{}, count+1
	}
	write := func(i int, folder disk.FS) error { return writeChapter(folder, builds[i].summary, builds[i].body) }
	for i, err := range disk.Together(x.chapters.fs, count, write) {
		if builds[i].failed = asFull(err); err == nil {
			x.catalog(builds[i].summary.Topic).noteWritten(keyOf(builds[i].summary))
		}
	}
	return count
}

// expect comes before an extract is written, with the lock for that held.
func (x *extracts) expect(summary *chapter.Summary) {
	x.unchecked[summary.Topic] = x.unchecked[summary.Topic].with(keyOf(summary))
	x.catalog(summary.Topic).doubtBefore(summary)
}

// PutExtract stores an extract that a chapter.Extractor has made.
func (s *Dir) PutExtract(summary *chapter.Summary, body []byte) error {
	s.extracting.writing.Lock()
	defer s.extracting.writing.Unlock()
	_, hasChapter := s.catalog.present().at(summary.Height)
	err := s.makeRoom(int64(len(summary.Bytes)+len(body)), hasChapter)
	if err == nil {
		s.History.extracts.expect(summary)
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
		due := s.Bundles.log.BytesThrough(s.History.extracts.floors.Load().GetChapters())
		if freesChapter && s.reserve.inodesLeft() > checkpointInodes && s.extracting.loan.take(size, s.reserve, bundles, due) {
			return nil
		}
		return ErrFull
	}
	s.extracting.loan = loan{}
	return nil
}
