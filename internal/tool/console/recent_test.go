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

// historyOf fails each read that has yielded limit entries.
func historyOf(all []entry, limit int) history[entry] {
	read := func(_ context.Context, filter tallylog.HistoryFilter) iter.Seq2[entry, error] {
		return func(yield func(entry, error) bool) {
			limit := limit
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

// watchFor runs both kinds of read for some minutes, and returns what is then listed.
func watchFor(t *testing.T, minutes int, h history[entry], r *recent[entry], o *older[entry], now time.Time) recent[entry] {
	for range minutes {
		*r = r.update(t.Context(), h, now)
		*o = o.search(t.Context(), h, *r, now)
		now = now.Add(time.Minute)
	}
	return o.before(*r, h.timeOf)
}

func TestOldEntriesAreListedAsFarBackAsASearchCanFinish(t *testing.T) {
	now := time.Unix(1e9, 0)
	all := []entry{{0, now.AddDate(0, 0, -6)}, {1, now.Add(-5 * time.Hour)}, {2, now.Add(-11 * time.Minute)}, {3, now.Add(-overlap)}}
	for limit := 1; limit <= len(all); limit++ {
		list := watchFor(t, 10, historyOf(all, limit), new(recent[entry]), new(older[entry]), now)
		unlisted := len(all) - limit
		if !slices.Equal(list.entries, all[unlisted:]) || list.problem != "" {
			t.Errorf("listed %v (%s), want %v", list.entries, list.problem, all[unlisted:])
		}
		if list.from.IsZero() != (unlisted == 0) || countBefore(all, list.from, historyOf(nil, 0).timeOf) != unlisted {
			t.Errorf("with %d unlisted, it claims to be whole from %v", unlisted, list.from)
		}
	}
}

func TestEntriesOfALongOutageAreListedAfterIt(t *testing.T) {
	now := time.Unix(1e9, 0)
	all := []entry{{0, now}, {1, now.Add(20 * time.Minute)}}
	var r recent[entry]
	var o older[entry]
	watchFor(t, 10, historyOf(all[:1], 1), &r, &o, now)
	if list := watchFor(t, 5, historyOf(all, 0), &r, &o, now.Add(time.Hour)); list.from.Before(all[1].time) {
		t.Errorf("while searches fail, it claims to be whole from %v", list.from)
	}
	if list := watchFor(t, 10, historyOf(all, 2), &r, &o, now.Add(65*time.Minute)); !slices.Equal(list.entries, all) {
		t.Errorf("listed %v, want %v", list.entries, all)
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
