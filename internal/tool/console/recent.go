package console

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

const (
	// maxRecent has room for every lane of a usual topic to move twice.
	maxRecent = 1024
	// overlap allows for a block whose time is earlier than the moment it was decided.
	overlap = 10 * time.Second
)

// recent is the newest entries of one kind in a group's history, oldest first.
type recent[T any] struct {
	Entries []T `json:"entries"`
	// Cut says that older entries were dropped to make room.
	Cut     bool   `json:"cut"`
	Problem string `json:"problem,omitempty"`
	// Every entry before since has been seen.
	since time.Time
}

type history[T any] func(context.Context, tallylog.HistoryFilter) iter.Seq2[T, error]

// update reads on from where the last one got, even if that one failed part way. Entries
// from that moment on are read again and replaced, so none is missed or listed twice.
func (r recent[T]) update(ctx context.Context, group string, now time.Time, read history[T], timeOf func(T) time.Time) recent[T] {
	since := later(r.since, now.Add(-window))
	next := recent[T]{since: since, Cut: r.Cut}
	var fresh []T
	for entry, err := range read(ctx, tallylog.HistoryFilter{Group: group, Since: since}) {
		if err != nil {
			next.Problem = err.Error()
			break
		}
		fresh, next.since = next.newest(append(fresh, entry)), timeOf(entry)
	}
	if next.Problem == "" {
		next.since = later(next.since, now.Add(-overlap))
	}
	kept := slices.DeleteFunc(slices.Clone(r.Entries), func(e T) bool { return len(fresh) > 0 && !timeOf(e).Before(since) })
	next.Entries = next.newest(append(kept, fresh...))
	return next
}

func (r *recent[T]) newest(entries []T) []T {
	r.Cut = r.Cut || len(entries) > maxRecent
	return entries[max(len(entries)-maxRecent, 0):]
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
