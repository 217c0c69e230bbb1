package datadir

import (
	"slices"

	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Stores tell of many chapters in one number. Each bundle has a weight that looks random, and those of a chapter add up
// to its key's digest. So the stores' sums come to the digest of the voter's chapters only if each bundle is at just one
// store, and the voter needs no file to tell. Weights are only in memory, so that none outlives the disk that it was taken from.

const (
	// One call of Weigh reads so many files at most, and lets filing go on after each step.
	maxWeighed, weighedStep = 1024, 32
	// maxWeighing bounds the chapters of one question, since to note a match takes time for each.
	maxWeighing = 8192
)

// Weigh adds up the bundles that are filed here, of the chapters that end above one height and at or below another.
func (s *Store) Weigh(after, height uint64) (payloads.Weight, error) {
	for range maxWeighed / weighedStep {
		if w, err := s.weighSome(after, height); err != nil || !w.Pending {
			return w, err
		}
	}
	return payloads.Weight{Pending: true}, nil
}

func (s *Store) weighSome(after, height uint64) (payloads.Weight, error) {
	s.filing.Lock()
	defer s.filing.Unlock()
	left, sum := s.places.unweighed(after, height)
	if left.len() == 0 {
		return payloads.Weight{Sum: sum}, nil
	}
	return payloads.Weight{Pending: true}, s.weighFiles(left.newest(weighedStep).get(0).height-1, left.top())
}

// weighFiles is called with filing held.
func (s *Store) weighFiles(after, height uint64) error {
	var weighed []key
	for k := range s.places.present().between(after, height).all() {
		file, err := s.places.open(k)
		if err != nil {
			return err
		} else if file != nil {
			k.cut = s.weightOf(k, file)
			weighed = append(weighed, k)
		}
	}
	s.places.locked(func() { s.places.weighed = s.places.weighed.replace(after, height, weighed) })
	return nil
}

// weightOf gives each bundle the distance between two marks. The first mark is 0, and the last is the key's digest.
func (s *Store) weightOf(k key, file *placed) (sum uint64) {
	count := len(file.places)
	if count == 0 {
		return k.digest()
	}
	var from uint64
	for i, p := range file.places {
		to := k.digest()
		if i < count-1 {
			to = scramble(to + uint64(count)<<32 + uint64(i))
		}
		if s.log.Covers(p) {
			sum += to - from
		}
		from = to
	}
	return sum
}

// unweighed returns the chapters of a range up to the newest that has no weight. If there are none, it returns their sum.
// Damage spoils that, even if a sibling has a sound copy, since the voter must then name the chapter to have it forgotten.
func (s *placeFiles) unweighed(after, height uint64) (left keys, sum uint64) {
	s.locked(func() {
		sound, weighed := s.sound.between(after, height), s.weighed.between(after, height)
		done := sound.longestEnd(func(end keys) bool { return end.tally().digest == weighed.newest(end.len()).tally().digest })
		left = sound.oldest(sound.len() - done.len())
		sum = weighed.tally().cuts + uint64(s.known.between(after, height).len()-sound.len())
		for l := range s.lost {
			if l.chapter.height > after && l.chapter.height <= height {
				sum++
			}
		}
	})
	return left, sum
}

// Weighing is a question to the stores about the chapters above After, up to Height. It goes by their heights
// alone, so it is of no use where a recovery may have left another history at the same heights.
type Weighing struct {
	After, Height uint64
	chapters      keys
	doubts        uint64 // when it was put
	elsewhere     *elsewhere
}

// NewWeighing returns the question about at most so many of the newest kept chapters up to a height. It does not block.
func NewWeighing(s *Dir, height uint64, most int) Weighing {
	chapters := s.catalog.present().between(s.History.Floor(), height).newest(min(most, maxWeighing)).unbrokenEnd()
	return Weighing{chapters.tally().bottom, chapters.top(), chapters, s.Again(Filing{}).doubts, &s.elsewhere}
}

// Len returns the number of its chapters.
func (w Weighing) Len() int { return w.chapters.len() }

// Note is Dir.NoteFiled for the sum of the stores' answers. It does not block.
func (w Weighing) Note(sum uint64) (whole bool) {
	if sum != w.chapters.tally().digest {
		return false
	}
	e, chapters := w.elsewhere, slices.Collect(w.chapters.all())
	e.locked(func() {
		if whole = w.doubts == e.doubts; whole {
			e.whole = e.whole.replace(w.After, w.Height, chapters)
		}
	})
	return whole
}
