package datadir

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// elsewhere is what a voter knows of its other stores. It is only in memory, and is asked for
// again whenever one goes, so that an old or empty disk shows as ordinary gaps.
type elsewhere struct {
	mu       sync.Mutex
	stores   bool   // some are listed or connected
	draining bool   // none of them is listed
	low      bool   // none of them has room for new bundles
	room     *int64 // for new bundles at those that take any, if some do
	whole    keys   // the chapters that all stores together have filed
	awaiting keys   // new chapters, until their first answer
	doubts   uint64
	keptTo   *uint64 // the last block of which they synced a bundle, if the voter has said
}

func (e *elsewhere) locked(f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f()
}

func (e *elsewhere) any() (stores bool) {
	e.locked(func() { stores = e.stores })
	return stores
}

// NoteStores takes the conditions of the stores that are listed or connected. It does not block.
func (s *Dir) NoteStores(stores []*wire.StoreCondition) {
	in := func(states ...wire.StoreCondition_State) bool {
		return slices.ContainsFunc(stores, func(c *wire.StoreCondition) bool { return slices.Contains(states, c.State) })
	}
	low := in(wire.StoreCondition_FULL) && !in(wire.StoreCondition_SERVING, wire.StoreCondition_SLOW)
	listed := slices.ContainsFunc(stores, func(c *wire.StoreCondition) bool { return c.State != wire.StoreCondition_UNLISTED })
	var room *int64
	for _, c := range stores {
		if c.State != wire.StoreCondition_UNLISTED && c.State != wire.StoreCondition_UNREACHABLE {
			room = new(*cmp.Or(room, new(int64)) + c.DiskRoom)
		}
	}
	e := &s.elsewhere
	e.locked(func() { e.stores, e.draining, e.low, e.room = len(stores) > 0, len(stores) > 0 && !listed, low, room })
}

// NoteKept says that the stores have synced no bundle of any block above a height. It does not block.
func (s *Dir) NoteKept(height uint64) { s.elsewhere.locked(func() { s.elsewhere.keptTo = &height }) }

// mayHaveAbove reports whether a store may have a bundle of a block above a height.
func (e *elsewhere) mayHaveAbove(height uint64) (may bool) {
	e.locked(func() { may = e.stores && (e.keptTo == nil || *e.keptTo > height) })
	return may
}

// Filing is a question to the stores about one chapter.
type Filing struct {
	payloads.Chapter
	Table      chapter.Table
	bundles    int    // in the chapter, even if Table is not given
	doubts     uint64 // when it was put
	unfinished bool   // so it is of no chapter yet
}

// Filing returns the question about the chapter at a height. Give its answer to NoteFiled.
func (s *Dir) Filing(height uint64) (Filing, error) {
	v, err := s.catalog.openAt(height)
	if err != nil {
		return Filing{}, err
	}
	return s.Again(Filing{Chapter: v.chapter(), Table: v.table, bundles: v.table.Len()}), nil
}

// Doubted returns questions, without their tables, about so many of the newest chapters up to a height that lack bundles.
// It returns none if there are fewer.
func (s *Dir) Doubted(height uint64, count int) (filings []Filing, _ error) {
	var doubted []key
	s.visitUnvoted(height, s.lacking(false), func(top, bottom uint64, absent bool, _ *key) bool {
		if !absent {
			doubted = slices.AppendSeq(doubted, s.catalog.present().between(bottom, top).newest(count-len(doubted)).backward())
		}
		return len(doubted) < count
	})
	for i := 0; i < len(doubted) && len(doubted) == count; i++ {
		f, err := s.catalog.readSummary(doubted[i]) // past the cache, which has what readers need
		if err == nil {
			filings = append(filings, s.Again(Filing{Chapter: chapterOf(f.Summary), bundles: f.Bundles()}))
		} else if !IsAbsent(err) {
			return nil, err
		}
	}
	return filings, nil
}

// FilingOf is Filing for the chapter of the latest checkpoint. It does not block.
func (s *Dir) FilingOf(c *Chapter) Filing {
	return s.Again(Filing{Chapter: payloads.Chapter{After: c.After, Height: c.Height, Hash: s.latest().chapter.Hash}, Table: c.Table, bundles: c.Table.Len(), unfinished: c.Unfinished})
}

// Again returns the same question, to be put now. It does not block.
func (s *Dir) Again(f Filing) Filing {
	s.elsewhere.locked(func() { f.doubts = s.elsewhere.doubts })
	return f
}

// Lacking returns the bundles that an answer leaves out.
func (f Filing) Lacking(held []bool) (names []payloads.Name) {
	for i := range f.Table.Len() {
		if i >= len(held) || !held[i] {
			names = append(names, nameIn(f.Chapter, f.Table, i))
		}
	}
	return names
}

// NoteFiled takes the stores' answer, and reports whether it closes the gap: they have every
// bundle, and none has gone or found damage since they were asked. It does not block.
func (s *Dir) NoteFiled(f Filing, held []bool) (whole bool) {
	e, all := &s.elsewhere, len(held) >= f.bundles && !slices.Contains(held, false)
	e.locked(func() {
		// Answers may pass each other, and intake takes this one for all before it.
		e.awaiting = e.awaiting.beyond(f.Height)
		if whole = all && f.doubts == e.doubts; whole && !f.unfinished {
			e.whole = e.whole.with(keyOfChapter(f.Chapter))
		}
	})
	return whole
}

// Doubt makes a gap of the chapter at a height, or with 0 of every one, until the stores have
// answered again. Those that are whole in the voter's own folder stay so. It does not block.
func (s *Dir) Doubt(height uint64) {
	e := &s.elsewhere
	e.locked(func() {
		e.doubts++
		if e.whole = e.whole.without(height); height == 0 {
			e.whole, e.awaiting = keys{}, keys{}
		}
	})
}

// lacking tells which chapters lack bundles, as of now. A new one that the stores have yet
// to answer for does so only if the caller must be sure, or no store's answer would count.
func (s *Dir) lacking(sure bool) bundlesTest {
	e, own, thinned := &s.elsewhere, s.Bundles.places.complete(), s.extracting.thinnedNow()
	var filed, awaited keys
	e.locked(func() {
		if filed = e.whole; !sure && !e.draining {
			awaited = e.awaiting
		}
	})
	return func(chapters keys) (count int, lack bool) {
		newest, _ := chapters.last()
		if count = max(chapters.sharedEnd(own).len(), chapters.sharedEnd(filed).len()); count > 0 {
			return count, false
		} else if awaited.has(newest) || s.isThinned(newest) {
			return 1, false
		}
		for _, others := range []keys{own, filed, awaited, thinned} {
			chapters = chapters.beyond(others.upTo(newest.height - 1).top())
		}
		return chapters.len(), true
	}
}
