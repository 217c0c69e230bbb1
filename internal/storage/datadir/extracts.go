package datadir

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// extracts is the history that topics keep at or below the floor of chapters. Each topic's
// extracts are in a catalog of their own, and each is proved by the next.
type extracts struct {
	chapters *catalog
	floors   atomic.Pointer[wire.Floors] // nil under the first rules
	newest   atomic.Pointer[newestExtracts]
	starts   atomic.Pointer[laneStarts] // nil until a block is added
	voted    func() lost.Set

	unchecked map[wire.TopicID]keys // may be hollow; used with the lock for writing extracts

	mu       sync.Mutex // never held during a disk call
	catalogs map[wire.TopicID]*catalog
	// before has the links in those seals of absent extracts that peers have shown.
	before map[extract.Link]extract.Link
}

// newestExtracts names each topic's last extract at or below a height.
type newestExtracts struct {
	height uint64
	links  map[wire.TopicID]extract.Link
}

func newExtracts(chapters *catalog, names []string) *extracts {
	x := &extracts{chapters: chapters, catalogs: map[wire.TopicID]*catalog{}, unchecked: map[wire.TopicID]keys{}, before: map[extract.Link]extract.Link{}}
	found := map[wire.TopicID][]key{}
	for _, name := range names {
		if k, ok := parseExtractKey(name); ok {
			list := found[k.topic]
			if n := len(list); n > 0 && list[n-1].height == k.height { // a crash has left two cuts
				s := x.catalog(k.topic)
				s.replaced, list = append(s.replaced, list[n-1]), list[:n-1]
			}
			found[k.topic] = append(list, k)
		}
	}
	for topic, list := range found {
		s := x.catalog(topic)
		s.known = keysOf(list...)
		s.sound, x.unchecked[topic] = s.known, s.known
	}
	return x
}

func (x *extracts) catalog(topic wire.TopicID) *catalog {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.catalogs[topic] == nil {
		x.catalogs[topic] = &catalog{fs: x.chapters.fs, summaries: x.chapters.summaries, payloadIndexes: x.chapters.payloadIndexes, searched: x.chapters.searched}
	}
	return x.catalogs[topic]
}

// topics returns those that may have any extract, in order.
func (x *extracts) topics() []wire.TopicID {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Sorted(maps.Keys(x.catalogs))
}

// floor returns a topic's floor, unless there is no such topic or the first rules are in force.
func (x *extracts) floor(topic wire.TopicID) (uint64, bool) {
	return floorIn(x.floors.Load(), topic)
}

func floorIn(all *wire.Floors, topic wire.TopicID) (uint64, bool) {
	if i, ok := all.Find(topic); ok {
		return all.Topics[i], true
	} else if all.Forgot(topic) {
		return math.MaxInt64, true
	}
	return 0, false
}

// kept returns a topic's sound extracts above its floor.
func (x *extracts) kept(topic wire.TopicID) keys {
	floor, ok := x.floor(topic)
	if !ok || floor == math.MaxInt64 {
		return keys{}
	}
	return x.catalog(topic).present().beyond(floor)
}

// noneBetween reports whether a topic is known to keep nothing above one height and at or below another.
func (x *extracts) noneBetween(topic wire.TopicID, above, upTo uint64) bool {
	floor, ok := x.floor(topic)
	if above = max(above, floor); !ok || max(above, x.floors.Load().GetAll()) >= upTo {
		return true
	}
	newest := x.newest.Load()
	return newest != nil && newest.height >= upTo && newest.links[topic].Height <= above
}

// find is History.find, for a goal that is met before the oldest chapter here, whose laneSpan it is given.
func (x *extracts) find(id lane.ID, met Goal, oldest laneSpan, floor uint64) (p laneSpan, err error) {
	kept := x.kept(id.Topic)
	var found *filed
	if kept.len() > 0 {
		if found, err = x.catalog(id.Topic).search(kept, id, met); err != nil {
			return laneSpan{}, err
		}
	}
	if found == nil {
		if oldest.After <= floor && x.noneBetween(id.Topic, kept.top(), floor) {
			return oldest, ErrTrimmed
		}
		if oldest.After <= floor {
			return x.absent(id, floor)
		}
		return laneSpan{}, ErrMissing
	}
	topicFloor, _ := x.floor(id.Topic)
	switch p.Extent, p.rowsAt = found.Lane(id); {
	case met.Holds(p.Extent):
		p.payloadIndex, err = found.catalog.open(keyOf(found.Summary))
		return p, err
	case p.After <= topicFloor:
		return p, ErrTrimmed
	}
	return x.absent(id, p.After)
}

// visitCatalogs calls visit with each topic that should have extracts, its floor and its newest.
func (x *extracts) visitCatalogs(visit func(topic wire.TopicID, floor uint64, newest extract.Link)) {
	newest := x.newest.Load()
	if newest == nil {
		return
	}
	for _, topic := range slices.Sorted(maps.Keys(newest.links)) {
		if floor, ok := x.floor(topic); ok && newest.links[topic].Height > floor {
			visit(topic, floor, newest.links[topic])
		}
	}
}

// lacksNothing is the test for extracts, which have their own payloads.
func lacksNothing(ks keys) (int, bool) { return ks.len(), false }

// visitAbsent calls visit with each run of absent extracts. If the newest of them are voted lost, top is below those.
func (x *extracts) visitAbsent(visit func(topic wire.TopicID, top, bottom uint64)) {
	x.visitCatalogs(func(topic wire.TopicID, floor uint64, newest extract.Link) {
		x.catalog(topic).visitGaps(floor, newest.Height, lacksNothing, func(top, bottom uint64, _ bool, _ *key) bool {
			visit(topic, max(x.pastLost(topic, extract.Link{Height: top}).Height, bottom), bottom)
			return true
		})
	})
}

// visitGaps calls visit with each run of absent extracts that are not voted lost.
func (x *extracts) visitGaps(visit func(topic wire.TopicID, top, bottom uint64)) {
	x.visitAbsent(func(topic wire.TopicID, top, bottom uint64) {
		if top > bottom {
			visit(topic, top, bottom)
		}
	})
}

// trim removes the oldest few extracts of each topic that its floor has passed, up to a height.
func (x *extracts) trim(upTo uint64) (err error) {
	for _, topic := range x.topics() {
		floor, _ := x.floor(topic)
		_, trimErr := x.catalog(topic).trim(min(floor, upTo))
		if err = errors.Join(err, trimErr); trimErr == nil && x.floors.Load().Forgot(topic) && x.catalog(topic).all().len() == 0 {
			x.mu.Lock()
			delete(x.catalogs, topic)
			x.mu.Unlock()
		}
	}
	return err
}

// ExtractGap is an extract that is absent or damaged.
type ExtractGap struct {
	Topic wire.TopicID
	extract.Link
	Floors *wire.Floors // which say how much of it may be absent
	begins beginning
	voted  lost.Set
	of     *extracts
}

// ParseSummary reads a peer's. Its seal leads to the extract before, even if nobody can supply the rest of this one. It does not block.
func (g ExtractGap) ParseSummary(b []byte) (*chapter.Summary, error) {
	s, err := chapter.ParseExtractSummary(b, g.Topic, g.Link)
	if err == nil {
		g.of.mu.Lock()
		defer g.of.mu.Unlock()
		g.of.before[g.Link] = extract.Before(s.Seals[0])
	}
	return s, err
}

// Check builds again a peer's extract, whose summary ParseSummary returned. It does not block.
func (g ExtractGap) Check(s *chapter.Summary, body []byte) (*chapter.Summary, []byte, error) {
	s, body, err := chapter.CheckExtract(s, body, s.CutIn(g.Floors), g.voted)
	if err == nil && g.begins.isHollow(s) {
		return nil, nil, chapter.ErrUnsealed
	}
	return s, body, err
}

// ExtractGaps returns the newest extract of each run of absent ones, and those to which its seal has been seen to lead.
func (s *Dir) ExtractGaps() (gaps []ExtractGap, err error) {
	x := s.History.extracts
	s.extracting.writer.Lock()
	err = x.dropHollow(0, hollowStep)
	s.extracting.writer.Unlock()
	x.mu.Lock()
	before := maps.Clone(x.before)
	x.mu.Unlock()
	x.visitCatalogs(func(topic wire.TopicID, floor uint64, newest extract.Link) {
		for below := newest.Height + 1; err == nil; {
			var gap Gap
			var found bool
			if gap, found, err = x.catalog(topic).nextGap(floor, Gap{Height: newest.Height, Hash: newest.Hash}, lacksNothing, below); !found {
				break
			}
			below = gap.Height
			for link := x.pastLost(topic, extract.Link{Height: gap.Height, Hash: gap.Hash}); link.Height > floor && err == nil; link = x.pastLost(topic, before[link]) {
				if _, here := x.kept(topic).at(link.Height); here {
					break
				}
				var b beginning
				if b, err = x.beginningOf(topic, link.Height); IsAbsent(err) {
					err = nil // the one below is a gap too
				}
				gaps = append(gaps, ExtractGap{topic, link, x.floors.Load(), b, x.voted(), x})
			}
		}
	})
	x.mu.Lock()
	defer x.mu.Unlock()
	maps.DeleteFunc(x.before, func(link, _ extract.Link) bool {
		return !slices.ContainsFunc(gaps, func(g ExtractGap) bool { return g.Link == link })
	})
	return gaps, err
}

// damagedAt returns the summary of a kept extract whose body is damaged.
func (x *extracts) damagedAt(topic wire.TopicID, height uint64) (*filed, error) {
	if floor, ok := x.floor(topic); ok && height > floor {
		if k, ok := x.catalog(topic).all().at(height); ok {
			return x.catalog(topic).readSummary(k)
		}
	}
	return nil, ErrMissing
}

func (x *extracts) filedAt(topic wire.TopicID, height uint64) (*filed, error) {
	k, ok := x.kept(topic).at(height)
	if !ok {
		return nil, ErrMissing
	}
	return x.catalog(topic).summary(k)
}
