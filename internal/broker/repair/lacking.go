package repair

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// The gaps that a round has left are looked into at most this often, and so many of them at once.
	assessPeriod = time.Second
	maxAssessed  = 256
)

// lacking is what the keeper has tried in vain to get. Members go by it when they vote events lost.
type lacking struct {
	next     time.Time
	chapters map[uint64]*lackedChapter
	extracts lost.Set
	absent   lost.Set // chapters, and all that they had
	encoded  atomic.Pointer[[]byte]
}

// lackedChapter spares reading a chapter's rows again and again.
type lackedChapter struct {
	bundles []uint32
	events  lost.Set // that those have, and that were kept
	// Only these decide which were. They stand still on full disks, where gaps are many.
	floor  uint64
	floors *wire.Floors
}

// Lacking returns an encoded lost.Set: the history that this broker has failed to get, and all that is voted
// lost and has not expired. It is nil if there is nothing to vote on.
func (r *Repair) Lacking() []byte { return *cmp.Or(r.keeper.lacking.encoded.Load(), new([]byte)) }

func (k *keeper) publishLacking() {
	l := &k.lacking
	sets := []lost.Set{l.extracts, l.absent}
	for _, c := range l.chapters {
		sets = append(sets, c.events)
	}
	lacked := lost.Union(sets...)
	if lacked.Len() > 0 {
		voted := k.cfg.Store.History.StillVoted()
		lacked = lost.Union(voted, lacked.First(lost.MaxEntries-voted.Len()))
	}
	l.encoded.Store(new(lacked.Encode()))
}

// assessIfDue follows a broker's round. "Not found" counts only once all its stores have answered.
func (k *keeper) assessIfDue(whole bool, done func()) {
	l, now := &k.lacking, k.cfg.Loop.Now()
	switch {
	// Chapters that are voted lost are no gap, but the vote may have left out some of their events.
	case whole && k.cfg.Store.History.Voted().Of(lost.Chapters).Len() == 0 || k.anyStore(wire.StoreCondition_UNREACHABLE):
		if len(l.chapters)+l.absent.Len() > 0 {
			l.chapters, l.absent = nil, lost.Set{}
			k.publishLacking()
		}
	case !now.Before(l.next):
		l.next = now.Add(assessPeriod)
		askedAll := k.pause == maxRetry && k.refused == nil && quorum.Count(k.peers, (*peer).ready) == len(k.peers)
		k.assess(askedAll, done)
		return
	}
	done()
}

// assess closes each gap in which only events that are voted lost are missing, and notes the events of the
// others. No vote can name a bundle with no kept event, so with givesUp those close a gap by themselves.
func (k *keeper) assess(givesUp bool, done func()) {
	st, changes, found := k.cfg.Store, k.changes, map[uint64]*lackedChapter{}
	heights := st.Incomplete()
	heights = heights[max(len(heights)-maxAssessed, 0):] // the oldest hold up retention
	var next func()
	next = func() {
		if len(heights) == 0 || k.changes != changes {
			var absent lost.Set
			k.onDisk(func() (err error) {
				absent, err = st.LackedChapters()
				return err
			}, func(error) {
				k.lacking.chapters, k.lacking.absent = found, absent
				k.publishLacking()
				done()
			})
			return
		}
		height := heights[0]
		heights = heights[1:]
		k.lookInto(height, func(f datadir.Filing, c *lackedChapter) {
			switch {
			case c == nil:
			case c.events.Beyond(st.History.Voted()).Len() > 0:
				found[height] = c
			case givesUp || c.events.Len() > 0:
				st.NoteFiled(f, slices.Repeat([]bool{true}, f.Table.Len()))
			}
			next()
		})
	}
	next()
}

// lookInto asks the stores about a chapter. It gives nil if that cannot be read.
func (k *keeper) lookInto(height uint64, done func(datadir.Filing, *lackedChapter)) {
	st := k.cfg.Store
	var f datadir.Filing
	k.onDisk(func() (err error) {
		f, err = st.Filing(height)
		return err
	}, func(err error) {
		if err != nil {
			done(f, nil)
			return
		}
		k.stores.File(k.cfg.Loop, f.Chapter, f.Table, func(held []bool) {
			c := &lackedChapter{floor: st.History.Floor(), floors: st.History.Floors()}
			for _, name := range f.Lacking(held) {
				c.bundles = append(c.bundles, name.Index)
			}
			if known := k.lacking.chapters[height]; known != nil && known.floor == c.floor && proto.Equal(known.floors, c.floors) && slices.Equal(known.bundles, c.bundles) {
				done(f, known)
				return
			}
			k.onDisk(func() (err error) {
				c.events, err = st.Lacked(height, c.bundles)
				return err
			}, func(err error) {
				if err != nil {
					c = nil
				}
				done(f, c)
			})
		})
	})
}

// noteLackedExtracts follows a try at each gap.
func (k *keeper) noteLackedExtracts(inVain bool, done func()) {
	if !inVain && k.lacking.extracts.Len() == 0 && len(k.cfg.Store.History.Voted().Steps) == 0 {
		done()
		return
	}
	var lacked lost.Set
	k.onDisk(func() (err error) {
		lacked, err = k.cfg.Store.LackedExtracts(inVain)
		return err
	}, func(error) {
		k.lacking.extracts = lacked
		k.publishLacking()
		done()
	})
}
