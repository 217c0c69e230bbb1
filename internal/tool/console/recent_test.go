package console

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog"
)

type entry struct {
	number int
	time   time.Time
}

// historyOf fails after it has yielded limit entries.
func historyOf(all []entry, limit int) history[entry] {
	return func(_ context.Context, filter tallylog.HistoryFilter) iter.Seq2[entry, error] {
		return func(yield func(entry, error) bool) {
			for _, e := range all {
				if e.time.Before(filter.Since) {
					continue
				}
				if limit--; limit < 0 {
					yield(entry{}, errors.New("cut off"))
					return
				}
				if !yield(e, nil) {
					return
				}
			}
		}
	}
}

func TestRecentEntriesAreListedOnceHoweverReadsFail(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var all []entry
		var list recent[entry]
		now := time.Unix(1e9, 0)
		update := func(limit int) {
			list = list.update(t.Context(), "g", now, historyOf(all, limit), func(e entry) time.Time { return e.time })
		}
		for range rapid.IntRange(1, 20).Draw(r, "blocks") {
			now = now.Add(time.Duration(rapid.IntRange(0, 20).Draw(r, "seconds")) * time.Second)
			for range rapid.IntRange(0, maxRecent/2).Draw(r, "entries") {
				all = append(all, entry{len(all), now})
			}
			update(rapid.IntRange(0, maxRecent).Draw(r, "limit"))
		}
		want := all[max(len(all)-maxRecent, 0):]
		if update(len(all)); !slices.Equal(list.Entries, want) || list.Problem != "" || list.Cut != (len(want) < len(all)) {
			r.Fatalf("listed %v (%s, cut: %v), want %v", list.Entries, list.Problem, list.Cut, want)
		}
	})
}

func TestSamplesSpanOnlyTheWindow(t *testing.T) {
	info := &tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Committed: 1, End: 5, Lag: time.Second}, {Committed: 2, End: 3, Lag: 2 * time.Second}}}
	var samples []sample
	for minute := range int64(30) {
		samples = withSample(samples, info, time.Unix(60*minute, 0))
	}
	if want := (sample{At: (29*time.Minute - window).Milliseconds(), End: 8, Committed: 3, Oldest: 2}); samples[0] != want {
		t.Errorf("the oldest sample is %+v, want %+v", samples[0], want)
	}
}
