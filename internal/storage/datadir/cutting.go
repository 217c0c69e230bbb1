package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// cutExtracts writes again, without what has expired, each extract inside which a floor lies.
// It goes by a written checkpoint, so that a restart never looks for what was cut.
func (s *Dir) cutExtracts() error {
	if s.extracting.cutRest > 0 {
		s.extracting.cutRest--
		return nil
	}
	x, floors := s.History.extracts, s.latest().floors
	s.extracting.writer.Lock()
	defer s.extracting.writer.Unlock()
	for _, topic := range x.topics() {
		from := x.catalog(topic)
		err := s.cutExtract(from, chapter.CutOf(floors, topic))
		if errors.Is(err, ErrFull) {
			err, s.extracting.cutRest = nil, retryEvery
		} else if IsAbsent(err) {
			err = nil // it is a gap now
		}
		if err = errors.Join(err, from.discardReplaced()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Dir) cutExtract(from *catalog, cut *wire.Cut) error {
	if cut == nil {
		return nil
	}
	var events uint64
	for _, start := range cut.Starts {
		events += start
	}
	oldest, ok := s.History.extracts.kept(wire.TopicID(cut.Topic)).first()
	if !ok || cut.Height <= oldest.after || cut.Height > oldest.height || oldest.cut >= events {
		return nil
	}
	f, err := from.summary(oldest)
	if err != nil || !f.HasBelow(cut) {
		return err
	}
	body, err := f.readChecked(chapter.Span{Length: f.BodySize})
	if err != nil {
		return err
	}
	summary, body, err := chapter.CutExtract(f.Summary, body, cut)
	if err != nil {
		return from.noteChapter(oldest, errors.Join(ErrDamaged, err))
	}
	if err = s.extracting.writer.makeRoom(int64(len(summary.Bytes)+len(body)), true); err != nil {
		return err
	}
	return asFull(from.putChapter(summary, body))
}
