package stamps

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/tallyway/tallylog"
)

// stretchEvents is how many of a lane's events share an entry in the index.
const stretchEvents = 4096

// Index is what long searches have learnt of a topic, so that one that runs out of time leaves
// its progress to the retry. It is ready for use as it is, and safe for concurrent use.
type Index struct {
	mu    sync.Mutex
	lanes map[int][]stretch // in order
}

// span is the events [from, to) of a lane.
type span struct{ from, to uint64 }

// stretch is a span, and its latest timestamp.
type stretch struct {
	span
	newest int64
}

// keep drops what is not of the kept events.
func (x *Index) keep(kept map[int]span) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.lanes == nil {
		x.lanes = map[int][]stretch{}
	}
	for lane, s := range kept {
		x.lanes[lane] = slices.DeleteFunc(x.lanes[lane], func(one stretch) bool { return one.to <= s.from })
	}
}

// latestStamp has every search read a lost event, which may have had any.
func latestStamp(r *tallylog.Record) int64 {
	if errors.Is(r.Err, tallylog.ErrLost) {
		return math.MaxInt64
	}
	return r.Timestamp.UnixMilli()
}

// after returns the place of the first stretch that ends past an offset.
func after(all []stretch, offset uint64) int {
	i, _ := slices.BinarySearchFunc(all, offset+1, func(one stretch, end uint64) int { return cmp.Compare(one.to, end) })
	return i
}

func (x *Index) see(r *tallylog.Record) {
	x.mu.Lock()
	defer x.mu.Unlock()
	all, this := x.lanes[r.Lane], stretch{span{r.Offset, r.Offset + 1}, latestStamp(r)}
	switch i := after(all, r.Offset); {
	case i < len(all) && all[i].from <= r.Offset:
	case i > 0 && all[i-1].to == r.Offset && all[i-1].to-all[i-1].from < stretchEvents:
		all[i-1].to, all[i-1].newest = this.to, max(all[i-1].newest, this.newest)
	default:
		x.lanes[r.Lane] = slices.Insert(all, i, this)
	}
}

// skip returns the first offset, from one on, that is not known to be stamped before a time.
func (x *Index) skip(lane int, offset uint64, millis int64) uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	all := x.lanes[lane]
	for i := after(all, offset); i < len(all) && all[i].from <= offset && all[i].newest < millis; i++ {
		offset = all[i].to
	}
	return offset
}
