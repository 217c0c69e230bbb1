package datadir

import (
	"errors"
	"sync"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// extractWriter finds room for extracts, and writes them.
type extractWriter struct {
	extracts *extracts
	reserve  *reserve
	log      *bundlelog.Log

	sync.Mutex // held while an extract is written, since a peer may supply the same one
	loan       loan
	refused    map[wire.TopicID]uint64 // the height of the newest that a peer supplied, and that had no room
}

// PutExtract stores an extract that a chapter.Extractor has made.
func (s *Dir) PutExtract(summary *chapter.Summary, body []byte) error {
	return s.extracting.writer.put(summary, body)
}

// putAll writes finished builds together, since a chapter may have one for every topic, and syncs take longer than small writes.
// Any that would touch the reserve goes alone, so that each loan is judged by what the disk then has.
func (w *extractWriter) putAll(builds []*building) {
	for len(builds) > 0 {
		count := w.putSpared(builds)
		if count == 0 {
			builds[0].failed, count = w.put(builds[0].summary, builds[0].body), 1
		}
		builds = builds[count:]
	}
}

// putSpared writes as many of the first builds as the disk can spare room for, and returns their number.
func (w *extractWriter) putSpared(builds []*building) (count int) {
	w.Lock()
	defer w.Unlock()
	x := w.extracts
	room, files := w.reserve.beyond()
	for _, b := range builds[:min(int64(len(builds)), files)] {
		if room -= disk.RoundUp(disk.CheckedSize(b.summary.Bytes) + int64(len(b.body))); room < 0 {
			break
		}
		x.expect(b.summary)
		w.loan, count = loan{}, count+1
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

func (w *extractWriter) put(summary *chapter.Summary, body []byte) error {
	w.Lock()
	defer w.Unlock()
	_, hasChapter := w.extracts.chapters.present().at(summary.Height)
	err := w.makeRoom(int64(len(summary.Bytes)+len(body)), hasChapter)
	if err == nil {
		w.extracts.expect(summary)
		err = asFull(w.extracts.catalog(summary.Topic).putChapter(summary, body))
	}
	if errors.Is(err, ErrFull) && !hasChapter {
		w.refused[summary.Topic] = max(w.refused[summary.Topic], summary.Height)
	}
	return err
}

// makeRoom removes released segments. If that is not enough, an extract that lets a chapter go
// may borrow from the reserve.
func (w *extractWriter) makeRoom(size int64, freesChapter bool) error {
	for !w.reserve.spares(size) {
		if shed, err := w.log.Shed(); err != nil {
			return err
		} else if shed {
			continue
		}
		bundles, _ := w.log.Bytes()
		due := w.log.BytesThrough(w.extracts.floors.Load().GetChapters())
		if freesChapter && w.reserve.inodesLeft() > checkpointInodes && w.loan.take(size, w.reserve, bundles, due) {
			return nil
		}
		return ErrFull
	}
	w.loan = loan{}
	return nil
}
