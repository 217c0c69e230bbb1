package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// Chapters above the latest checkpoint were copied for a jump that may never come, perhaps to
// a history that a recovery gave up. So a checkpoint keeps only those that its own hash proves.

// PutChapterAhead is PutChapter for one that only a checkpoint yet to be installed proves.
// It stores nothing once the broker has a checkpoint of a chapter that ends past this one's start.
func (s *Dir) PutChapterAhead(summary *chapter.Summary, body []byte) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if summary.After < s.latest().chapter.Height {
		return nil
	}
	if k, ok := s.catalog.all().at(summary.Height); ok {
		if err := s.dropChapters(keysOf(k)); err != nil {
			return err
		}
	}
	return asFull(s.catalog.putChapter(summary, body))
}

// dropStrays removes the chapters that a next checkpoint would cover, and that are not on its chain.
func (s *Dir) dropStrays(next *chapter.Summary) error {
	latest := s.Latest().Height
	strays := s.catalog.all().between(latest, next.Height)
	for height, hash := next.LastFinished(); height > latest; {
		k, ok := strays.at(height)
		if !ok {
			break
		}
		f, err := s.catalog.summary(k)
		if errors.Is(err, ErrDamaged) || err == nil && f.Hash != hash {
			break
		} else if err != nil {
			return err
		}
		strays, height, hash = strays.except(k), f.After, f.Previous
	}
	return s.dropChapters(strays)
}

// dropChapters is durable, since a restart takes every chapter below its checkpoint for proved.
func (s *Dir) dropChapters(gone keys) error {
	if gone.len() == 0 {
		return nil
	}
	c := s.catalog
	for k := range gone.all() {
		if err := disk.Discard(c.fs, k.name(kindChapter)); err != nil {
			return err
		}
	}
	c.locked(func() {
		for k := range gone.all() {
			c.known, c.sound = c.known.except(k), c.sound.except(k)
		}
	})
	for k := range gone.all() {
		c.summaries.Remove(k)
		c.payloadIndexes.Remove(k)
		s.Bundles.searched.Remove(k)
	}
	return c.fs.SyncDir()
}

// all returns the chapters that have a file.
func (s *catalog) all() (ks keys) {
	s.locked(func() { ks = s.known })
	return ks
}
