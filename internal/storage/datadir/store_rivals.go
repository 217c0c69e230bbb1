package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// A store may have filed chapters of a history that a recovery gave up. It makes their bundles loose
// again. Its voter then files those that the new era kept, and sets the others aside.

// maxLooseAhead is as many loose bundles as may wait for the voter before a further chapter must wait too.
const maxLooseAhead = 4096

// unfileRivals undoes the chapters that share a block with one of the voter's, and are not that one.
func (s *Store) unfileRivals(c payloads.Chapter) error {
	s.filing.Lock()
	defer s.filing.Unlock()
	s.ahead.passed(c.Height)
	present := s.places.present()
	for _, k := range present[present.above(c.After):] {
		if k.after >= c.Height {
			break
		}
		if k == keyOfChapter(c) {
			if same, err := s.places.fileOf(c); err != nil {
				return err
			} else if same != nil {
				continue
			}
		}
		if err := s.unfile(k); err != nil {
			return err
		}
	}
	return nil
}

// unfileAhead undoes the next chapter that followed a rival. The new era may take long to come to its height.
func (s *Store) unfileAhead() error {
	if !s.filing.TryLock() {
		return nil
	}
	defer s.filing.Unlock()
	at, present := s.ahead.voterAt.Load(), s.places.present()
	if s.forked = s.forked && at != nil && present.top() > *at; !s.forked || len(s.Loose()) > maxLooseAhead {
		return nil
	}
	if err := asFull(s.unfile(present[present.above(*at)])); !errors.Is(err, ErrFull) {
		return err
	}
	s.forked = false // until the next rival, since each try reads the whole chapter
	return nil
}

// unfile removes a chapter's places only once the restart file has its bundles as loose.
func (s *Store) unfile(k key) error {
	file, err := s.places.open(k)
	if file == nil {
		return err
	}
	found := map[batch.Ref]bundlelog.Place{}
	for i, p := range file.places {
		if b, err := file.read(s.log, i); err == nil {
			found[b.Ref] = p
		} else if !IsAbsent(err) {
			return err
		}
	}
	s.forked = true
	s.log.Loosen(found)
	if err := s.writeRestart(s.places.present().without(k)); err != nil {
		return err
	}
	return s.places.forget(k)
}
