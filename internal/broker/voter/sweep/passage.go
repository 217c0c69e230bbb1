package sweep

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Holes that lie within joinWithin of each other are filled in one pass from the oldest, so that their bundles are read
// once. Passes that lie further apart take turns, so that a lane which has stood still for a day holds up no others.
const joinWithin = time.Minute

// passage is the holes' events in one chapter.
type passage struct {
	*datadir.Passage
	ranges []hole
	survey uint64 // the number of the one that showed them
	rank   rank
	budget int64 // the bytes that it may still bring
}

// placed is a hole with the block time at which its chapter starts.
type placed struct {
	index int
	since int64
	ahead float64
}

// open blocks. It returns the passage whose turn it is, or nil, and the holes that cannot be read now.
func open(history *datadir.History, holes []hole, lead float64, turn uint64) (_ *passage, unreadable []hole) {
	reaches, places := make([]datadir.Reach, 0, len(holes)), make([]placed, 0, len(holes))
	for _, h := range holes {
		if r, err := history.Reach(h.lane, h.Range); err != nil {
			unreadable = append(unreadable, h)
		} else {
			reaches, places = append(reaches, r), append(places, placed{len(reaches), r.Since(), h.ahead})
		}
	}
	i, found := nextRear(places, lead, turn)
	if !found {
		return nil, unreadable
	}
	rear, p := reaches[i], &passage{}
	reaches = slices.DeleteFunc(reaches, func(r datadir.Reach) bool { return !r.Beside(&rear) })
	for _, r := range reaches {
		p.ranges = append(p.ranges, hole{lane: r.Lane, Range: r.Range})
	}
	var err error
	if p.Passage, err = history.Passage(reaches); err != nil {
		return nil, append(unreadable, p.ranges...)
	}
	return p, unreadable
}

// nextRear returns the index of the oldest hole in one pass. Each has turns by its number of lanes, until it has its lead.
func nextRear(places []placed, lead float64, turn uint64) (index int, found bool) {
	slices.SortStableFunc(places, func(a, b placed) int { return cmp.Compare(a.since, b.since) })
	var rears []int // one for each hole
	for len(places) > 0 {
		pass := 1
		for pass < len(places) && places[pass].since-places[pass-1].since <= int64(joinWithin) {
			pass++
		}
		// Lanes go at different speeds, and the quick ones must not wait for the others' owners. Nor must one that has joined late.
		short := quorum.Count(places[:pass], func(p placed) bool { return p.ahead <= lead })
		if leadParts*short >= pass || places[0].ahead < lead/leadParts {
			rears = append(rears, slices.Repeat([]int{places[0].index}, pass)...)
		}
		places = places[pass:]
	}
	if len(rears) == 0 {
		return 0, false
	}
	const stride = 1_000_003 // a prime, so that consecutive turns fall far apart
	return rears[turn*stride%uint64(len(rears))], true
}
