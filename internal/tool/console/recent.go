package console

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

const (
	// maxRecent has room for every lane of the largest topic to move four times.
	maxRecent = 16 << 10
	// overlap allows for a block whose time is earlier than the moment it was decided.
	overlap = 10 * time.Second
)

// reaches are how far back successive searches go, before a last one through all that is
// kept. A search reads every commit on its way, so on a busy topic only the first may finish.
var reaches = []time.Duration{2 * time.Hour, 24 * time.Hour}

// recent is the newest entries of one kind in a group's history, oldest first.
type recent[T any] struct {
	entries []T
	// cut says that older entries were dropped to make room.
	cut     bool
	problem string
	// Every entry between from and since has been seen. A zero from stands for the oldest kept.
	from, since time.Time
	// searches counts those for older entries that need not be made again.
	searches int
}

// history is one kind of entry of one group.
type history[T any] struct {
	group  string
	read   func(context.Context, tallylog.HistoryFilter) iter.Seq2[T, error]
	timeOf func(T) time.Time
}

// update adds the entries that are new, and then looks further back if it has yet to.
func (r recent[T]) update(ctx context.Context, h history[T], now time.Time) recent[T] {
	if floor := now.Add(-window); r.since.Before(floor) {
		r.from, r.since, r.searches = floor, floor, 0
	}
	if r = r.readOn(ctx, h, now); r.problem != "" || r.cut || r.searches > len(reaches) {
		return r
	}
	longer := recent[T]{searches: r.searches + 1}
	if r.searches < len(reaches) {
		longer.from = now.Add(-reaches[r.searches])
		longer.since = longer.from
	}
	if longer = longer.readOn(ctx, h, now); longer.problem == "" {
		return longer
	}
	r.searches = len(reaches) + 1
	return r
}

// readOn goes on from where the last read got, even if that one failed part way. Entries
// from that moment on are read again and replaced, so none is missed or listed twice.
func (r recent[T]) readOn(ctx context.Context, h history[T], now time.Time) recent[T] {
	since := r.since
	r.problem = ""
	var fresh []T
	for entry, err := range h.read(ctx, tallylog.HistoryFilter{Group: h.group, Since: since}) {
		if err != nil {
			r.problem = err.Error()
			break
		}
		fresh, r.since = r.newest(append(fresh, entry)), h.timeOf(entry)
	}
	if settled := now.Add(-overlap); r.problem == "" && settled.After(r.since) {
		r.since = settled
	}
	if len(fresh) > 0 {
		kept := slices.DeleteFunc(slices.Clone(r.entries), func(e T) bool { return !h.timeOf(e).Before(since) })
		r.entries = r.newest(append(kept, fresh...))
	}
	return r
}

func (r *recent[T]) newest(entries []T) []T {
	r.cut = r.cut || len(entries) > maxRecent
	return entries[max(len(entries)-maxRecent, 0):]
}
