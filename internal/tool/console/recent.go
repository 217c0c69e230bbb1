package console

import (
	"context"
	"errors"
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

// recent is the newest entries of one kind in a group's history, oldest first.
type recent[T any] struct {
	entries []T
	// cut says that older entries were dropped to make room.
	cut     bool
	problem string
	// Every entry between from and since has been seen. A zero from stands for the oldest kept.
	from, since time.Time
}

// history is one kind of entry of one group.
type history[T any] struct {
	group  string
	read   func(context.Context, tallylog.HistoryFilter) iter.Seq2[T, error]
	timeOf func(T) time.Time
}

// keptSince starts at the oldest kept entry if retention has passed the time.
func (h history[T]) keptSince(ctx context.Context, since time.Time) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		begun := false
		for entry, err := range h.read(ctx, tallylog.HistoryFilter{Group: h.group, Since: since}) {
			if !begun && errors.Is(err, tallylog.ErrTrimmed) {
				h.read(ctx, tallylog.HistoryFilter{Group: h.group})(yield)
				return
			}
			if begun = true; !yield(entry, err) {
				return
			}
		}
	}
}

// in returns the part of a history that is kept with one of the group's topics.
func (h history[T]) in(topic string) history[T] {
	return history[T]{h.group, func(ctx context.Context, filter tallylog.HistoryFilter) iter.Seq2[T, error] {
		filter.Topic = topic
		return h.read(ctx, filter)
	}, h.timeOf}
}

// across merges several such parts. It gives no entry unless it has read them all, since readOn would go on from there.
func (h history[T]) across(topics []string) history[T] {
	return history[T]{h.group, func(ctx context.Context, filter tallylog.HistoryFilter) iter.Seq2[T, error] {
		return func(yield func(T, error) bool) {
			var all []T
			for _, topic := range topics {
				var own []T
				for entry, err := range h.in(topic).keptSince(ctx, filter.Since) {
					if err != nil {
						yield(entry, err)
						return
					}
					own = append(own[max(len(own)-maxRecent, 0):], entry) // one more than fits shows that some were cut
				}
				all = append(all, own...)
			}
			slices.SortStableFunc(all, func(a, b T) int { return h.timeOf(a).Compare(h.timeOf(b)) })
			for i := 0; i < len(all) && yield(all[i], nil); {
				i++
			}
		}
	}, h.timeOf}
}

func moveTime(m tallylog.LaneMove) time.Time           { return m.Time }
func rejectionTime(r tallylog.RejectedEvent) time.Time { return r.Time }

// update adds the entries that are new. At first, and after a long outage, it starts from now.
func (r recent[T]) update(ctx context.Context, h history[T], now time.Time) recent[T] {
	if r.since.Before(now.Add(-window)) {
		r.from, r.since = now.Add(-overlap), now.Add(-overlap)
	}
	return r.readOn(ctx, h, now)
}

// readOn goes on from where the last read got, even if that one failed part way. Entries
// from that moment on are read again and replaced, so none is missed or listed twice.
func (r recent[T]) readOn(ctx context.Context, h history[T], now time.Time) recent[T] {
	since := r.since
	r.problem = ""
	var fresh []T
	for entry, err := range h.keptSince(ctx, since) {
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
		r.entries = r.newest(slices.Concat(r.entries[:countBefore(r.entries, since, h.timeOf)], fresh))
	}
	return r
}

func countBefore[T any](entries []T, at time.Time, timeOf func(T) time.Time) int {
	n, _ := slices.BinarySearchFunc(entries, at, func(e T, at time.Time) int { return timeOf(e).Compare(at) })
	return n
}

func (r *recent[T]) newest(entries []T) []T {
	r.cut = r.cut || len(entries) > maxRecent
	return entries[max(len(entries)-maxRecent, 0):]
}
