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
	read := func(_ context.Context, filter tallylog.HistoryFilter) iter.Seq2[entry, error] {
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
	return history[entry]{"g", read, func(e entry) time.Time { return e.time }}
}

func TestRecentEntriesAreListedOnceHoweverReadsFail(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var all []entry
		var list recent[entry]
		now := time.Unix(1e9, 0)
		update := func(limit int) {
			list = list.update(t.Context(), historyOf(all, limit), now)
		}
		for range rapid.IntRange(1, 20).Draw(r, "blocks") {
			now = now.Add(time.Duration(rapid.IntRange(0, 20).Draw(r, "seconds")) * time.Second)
			for range rapid.IntRange(0, maxRecent/2).Draw(r, "entries") {
				all = append(all, entry{len(all), now})
			}
			update(rapid.IntRange(0, maxRecent).Draw(r, "limit"))
		}
		want := all[max(len(all)-maxRecent, 0):]
		if update(len(all)); !slices.Equal(list.entries, want) || list.problem != "" || list.cut != (len(want) < len(all)) {
			r.Fatalf("listed %d (%s, cut: %v), want %d", len(list.entries), list.problem, list.cut, len(want))
		}
	})
}

func TestOldEntriesAreListedAsFarBackAsASearchCanFinish(t *testing.T) {
	now := time.Unix(1e9, 0)
	all := []entry{{0, now.AddDate(0, 0, -6)}, {1, now.Add(-5 * time.Hour)}, {2, now.Add(-11 * time.Minute)}}
	for _, c := range []struct {
		limit, want int
		from        time.Time
	}{{0, 0, now.Add(-window)}, {1, 1, now.Add(-reaches[0])}, {3, 2, now.Add(-reaches[1])}, {6, 3, time.Time{}}} {
		var list recent[entry]
		h := historyOf(all, c.limit)
		for range 10 {
			list = list.update(t.Context(), h, now)
		}
		if want := all[len(all)-c.want:]; !slices.Equal(list.entries, want) || !list.from.Equal(c.from) || list.problem != "" {
			t.Errorf("listed %v from %v (%s), want %v from %v", list.entries, list.from, list.problem, want, c.from)
		}
	}
}

func TestEntriesOfALongOutageAreListedAfterIt(t *testing.T) {
	now := time.Unix(1e9, 0)
	var list recent[entry]
	for range 10 {
		list = list.update(t.Context(), historyOf(nil, 0), now)
	}
	missed := []entry{{0, now.Add(time.Minute)}}
	if list = list.update(t.Context(), historyOf(missed, 1), now.Add(time.Hour)); !slices.Equal(list.entries, missed) {
		t.Errorf("listed %v, want %v", list.entries, missed)
	}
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
