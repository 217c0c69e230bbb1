package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Gap is a chapter that is absent, or that lacks some of its bundles.
type Gap struct {
	Height uint64
	// Absent is set if the chapter itself is wanted, and Hash is then its summary's.
	Absent bool
	Hash   proof.Hash
	// Ahead is set if only a checkpoint that is yet to be installed proves Hash.
	Ahead bool
}

// bundlesTest reports whether the newest of some chapters lacks bundles, and of how many from there down it knows the same.
type bundlesTest func(chapters keys) (count int, lack bool)

// visitGaps goes from the latest checkpoint down to the floor, until visit returns
// false. Consecutive absent chapters are one gap, from top down to bottom, and newer
// is the chapter that follows them, if there is one. Those that lack bundles come in runs too.
// It is called many times a second, so its work must follow the runs, and not the chapters.
func (s *Dir) visitGaps(visit func(top, bottom uint64, absent bool, newer *key) bool) {
	s.visitUnvoted(s.latest().chapter.Height, s.lacking(false), visit)
}

// visitUnvoted is visitGaps below a height, by some test of bundles. Chapters that are voted lost are no gap.
func (s *Dir) visitUnvoted(height uint64, lacks bundlesTest, visit func(top, bottom uint64, absent bool, newer *key) bool) {
	s.catalog.visitGaps(s.History.Floor(), height, lacks, func(top, bottom uint64, absent bool, newer *key) bool {
		top = s.History.pastLost(Gap{Height: top}).Height
		return top <= bottom || visit(top, bottom, absent, newer)
	})
}

func (s *catalog) visitGaps(floor, top uint64, lacks bundlesTest, visit func(top, bottom uint64, absent bool, newer *key) bool) {
	var newer *key
	for left := s.present().between(floor, top); left.len() > 0 && top > floor; {
		run := left.unbrokenEnd()
		if run.top() < top && !visit(top, run.top(), true, newer) {
			return
		}
		oldest := run.get(0)
		for left = left.oldest(left.len() - run.len()); run.len() > 0; {
			count, lack := lacks(run)
			if lack && !visit(run.top(), run.newest(count).get(0).after, false, nil) {
				return
			}
			run = run.oldest(run.len() - count)
		}
		top, newer = oldest.after, &oldest
	}
	if top > floor {
		visit(top, floor, true, newer)
	}
}

// NextGap returns the newest gap below a height. Of several absent chapters it can name the newest, since each is
// proved by the one after it, and those to which a vote or NoteSummary leads from there.
func (s *Dir) NextGap(below uint64) (gap Gap, found bool, err error) {
	floor := s.History.Floor()
	s.catalog.visitGaps(floor, s.latest().chapter.Height, s.lacking(false), func(top, bottom uint64, absent bool, _ *key) bool {
		if !absent {
			top = s.catalog.present().between(bottom, min(top, max(below, 1)-1)).top()
		}
		if bottom >= below || top <= bottom {
			return true
		} else if gap, found, err = s.catalog.nextGap(floor, s.latest().chapter, s.lacking(false), top+1); !found || !gap.Absent || err != nil {
			found = found && gap.Height < below
			return err == nil && !found
		}
		for gap = s.History.pastLost(gap); gap.Height >= below && gap.Height > bottom; {
			before, _ := s.before.Get(gap.Hash)
			gap = s.History.pastLost(before)
		}
		found = gap.Height > bottom
		return !found
	})
	return gap, found, err
}

// NoteSummary takes the proved summary of a chapter whose body could not be had. It does not block.
func (s *Dir) NoteSummary(summary *chapter.Summary) {
	s.before.Add(summary.Hash, Gap{Height: summary.After, Absent: true, Hash: summary.Previous})
}

// nextGap is given the height and hash of the newest that the catalog should have.
func (s *catalog) nextGap(floor uint64, latest Gap, lacks bundlesTest, below uint64) (gap Gap, found bool, err error) {
	s.visitGaps(floor, latest.Height, lacks, func(top, bottom uint64, absent bool, newer *key) bool {
		if !absent {
			top = s.present().between(bottom, min(top, below-1)).top()
		}
		if top >= below || top <= bottom || absent && newer == nil && top != latest.Height {
			return true
		}
		gap, found = Gap{Height: top, Absent: absent}, true
		if absent && newer == nil {
			gap.Hash = latest.Hash
		} else if absent {
			var f *filed
			if f, err = s.summary(*newer); err == nil {
				gap.Hash = f.Previous
			}
		}
		return false
	})
	if errors.Is(err, ErrDamaged) {
		return s.nextGap(floor, latest, lacks, below) // the newer chapter has just become a gap itself
	}
	return gap, found, err
}

// LacksChapter reports whether a chapter that ends at a height is kept, and not here. It does not block.
func (s *Dir) LacksChapter(height uint64) bool {
	_, here := s.catalog.present().at(height)
	return !here && height > s.History.Floor()
}

// Incomplete returns the heights of the chapters that lack some of their bundles, newest first. It does not block.
func (s *Dir) Incomplete() (heights []uint64) {
	s.visitGaps(func(top, bottom uint64, absent bool, _ *key) bool {
		for k := range s.catalog.present().between(bottom, top).backward() {
			if !absent {
				heights = append(heights, k.height)
			}
		}
		return true
	})
	return heights
}

// WholeThrough returns the height at and below which no kept chapter lacks anything.
// It does not block.
func (s *Dir) WholeThrough() uint64 {
	latest := s.latest()
	height := latest.Height
	s.visitUnvoted(latest.chapter.Height, s.lacking(true), func(_, bottom uint64, _ bool, _ *key) bool {
		height = min(height, bottom)
		return true
	})
	return height
}

// PutChapter stores a chapter whose summary and pieces the caller has checked.
func (s *Dir) PutChapter(summary *chapter.Summary, body []byte) error {
	s.checkpointing.Lock() // execution may be writing the same one
	defer s.checkpointing.Unlock()
	s.catalog.doubtBefore(summary)
	return asFull(s.catalog.putChapter(summary, body))
}

// doubtBefore makes a gap of the file before a proved one, if that names another. One that lay behind a gap in a copy of the folder was never proved.
func (s *catalog) doubtBefore(next *chapter.Summary) {
	k, here := s.present().at(next.After)
	if !here {
		return
	}
	older, err := s.summary(k)
	if err == nil && (k.topic == 0 && older.Hash != next.Previous || k.topic != 0 && extract.Last(older.Seals[0]) != extract.Before(next.Seals[0])) {
		_ = s.noteChapter(k, ErrDamaged)
	}
}

func (s *Dir) filedAt(topic wire.TopicID, height uint64) (*filed, error) {
	if topic != 0 {
		return s.History.extracts.filedAt(topic, height)
	}
	k, ok := s.catalog.present().at(height)
	if !ok {
		return nil, ErrMissing
	}
	return s.catalog.summary(k)
}

func (s *catalog) openAt(height uint64) (*payloadIndex, error) {
	k, ok := s.present().at(height)
	if !ok {
		return nil, ErrMissing
	}
	return s.open(k)
}

// Summary returns the summary of the stored chapter at a height, or with a topic, of its extract.
func (s *Dir) Summary(topic wire.TopicID, height uint64) (*chapter.Summary, error) {
	f, err := s.filedAt(topic, height)
	if errors.Is(err, ErrMissing) && height <= s.History.Floor() { // no chapter has the seal any more
		f, err = s.History.extracts.damagedAt(topic, height)
	}
	if err != nil {
		return nil, err
	}
	return f.Summary, nil
}

// ReadPiece returns, for a peer, one checked piece of what Summary describes.
func (s *Dir) ReadPiece(topic wire.TopicID, height uint64, piece int) ([]byte, error) {
	f, err := s.filedAt(topic, height)
	if err != nil {
		return nil, err
	}
	return f.readPiece(piece)
}

// NamesIn returns the names of some bundles of the chapter at a height, up to one that it does not have.
func (s *Dir) NamesIn(height uint64, indexes []uint32) (names []payloads.Name, err error) {
	v, err := s.catalog.openAt(height)
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		if int64(index) >= int64(v.table.Len()) {
			break
		}
		names = append(names, v.name(int(index)))
	}
	return names, nil
}
