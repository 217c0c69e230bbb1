package datadir

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Behind a gap in a copy of a folder, no hash leads to the files, so they may be forged. They are no gaps themselves, since
// those would be voted lost if every broker had them. Instead they answer no reader until a proved file names them.

// proveStep bounds the heights that one Tend proves.
const proveStep = 256

// withholds reports whether a file that starts after a height may be unproved. It does not block.
func (h *History) withholds(after uint64) bool { return after < h.withheld.Load() }

// proveWithheld goes down the withheld files for as long as those above name them. One that they contradict becomes a gap.
func (s *Dir) proveWithheld() error {
	for range proveStep {
		top := s.topWithheld()
		if len(top) == 0 {
			s.History.withheld.Store(0)
			return nil
		}
		s.History.withheld.Store(top[0].height)
		for _, k := range top {
			if settled, err := s.settle(k); IsAbsent(err) {
				return nil
			} else if !settled || err != nil {
				return err
			}
		}
		s.History.withheld.Store(top[0].height - 1)
	}
	return nil
}

// topWithheld returns the kept files of the greatest height that is withheld, with any chapter first.
func (s *Dir) topWithheld() (top []key) {
	height := s.History.withheld.Load()
	if height == 0 {
		return nil
	}
	for _, topic := range slices.Insert(s.History.extracts.topics(), 0, lost.Chapters) {
		if k, ok := s.keptOf(topic).upTo(height).last(); ok && (len(top) == 0 || k.height > top[0].height) {
			top = []key{k}
		} else if ok && k.height == top[0].height {
			top = append(top, k)
		}
	}
	return top
}

// keptOf returns a topic's sound extracts above its floor, or with no topic, such chapters.
func (s *Dir) keptOf(topic wire.TopicID) keys {
	if topic != lost.Chapters {
		return s.History.extracts.kept(topic)
	}
	return s.catalog.present().beyond(s.History.Floor())
}

// settle reports whether a file has been proved or made a gap, given that all above it are proved.
func (s *Dir) settle(k key) (bool, error) {
	f, unread := s.catalogOf(k.topic).summary(k)
	named, err := s.linkDownTo(k)
	if err = cmp.Or(unread, err); err != nil {
		return false, err
	}
	own := extract.Link{Height: f.Height, Hash: f.Hash}
	if k.topic != lost.Chapters {
		own = extract.Last(f.Seals[0])
	}
	if named.Height <= k.height && named != own {
		_ = s.catalogOf(k.topic).noteChapter(k, ErrDamaged)
	}
	return named.Height <= k.height, nil
}

// linkDownTo returns the lowest link of a file's chain to which those above it, and any votes of loss, lead.
func (s *Dir) linkDownTo(k key) (link extract.Link, _ error) {
	latest := s.latest().chapter
	if link = (extract.Link{Height: latest.Height, Hash: latest.Hash}); k.topic != lost.Chapters {
		link.Height++ // so that it names no extract
	}
	for _, topic := range slices.Compact([]wire.TopicID{lost.Chapters, k.topic}) {
		kept := s.keptOf(topic)
		next, beside := kept.at(k.height)
		if beside = beside && topic != k.topic; !beside && kept.top() > k.height {
			next = kept.beyond(k.height).get(0)
		} else if !beside {
			continue
		}
		f, err := s.catalogOf(topic).summary(next)
		if err != nil {
			return link, err
		}
		var named extract.Link
		switch i := slices.IndexFunc(f.Seals, func(seal *wire.ExtractSeal) bool { return wire.TopicID(seal.Topic) == k.topic }); {
		case next.height > latest.Height: // no checkpoint proves it yet
			continue
		case k.topic == lost.Chapters:
			named = extract.Link{Height: f.After, Hash: f.Previous}
		case i >= 0 && beside:
			named = extract.Last(f.Seals[i])
		case i >= 0:
			named = extract.Before(f.Seals[i])
		}
		if named.Height < link.Height {
			link = named
		}
	}
	for link.Height > k.height {
		run, voted := s.History.Voted().StepsAround(k.topic, link.Height)
		if !voted {
			break
		}
		link = extract.Link{Height: run.After, Hash: run.Previous}
	}
	return link, nil
}
