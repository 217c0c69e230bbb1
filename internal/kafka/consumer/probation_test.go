package consumer

import (
	"testing"
	"testing/synctest"
	"time"
)

const fetchWait = 500 * time.Millisecond

var alikeCaller = Caller{ClientID: "rdkafka"}

// waits makes one fetch of a topic whose only group is "g", and reports whether the link was still on probation.
func waits(l *Link, offset uint64) bool {
	time.Sleep(time.Millisecond)
	l.BeginFetch(alikeCaller, nil)
	_, on := l.OnProbation("t", []string{"g"}, 0, offset)
	if on {
		time.Sleep(fetchWait)
		l.OnProbation("t", []string{"g"}, 0, offset)
	}
	time.Sleep(time.Millisecond)
	return on
}

// wantProbation counts the fetches that wait.
func wantProbation(t *testing.T, want time.Duration, fetch func() bool) {
	t.Helper()
	var got time.Duration
	for got < time.Minute && fetch() {
		got += fetchWait
	}
	if got < want || got > want+fetchWait {
		t.Errorf("the probation lasted for %v of fetching, want %v", got, want)
	}
}

func TestProbationEndsWhateverElseGoesOn(t *testing.T) {
	unknown := func(group, id string) func(*testing.T, *Registry) {
		return func(_ *testing.T, r *Registry) { _, _ = r.Find(alikeCaller, group, id) }
	}
	for name, c := range map[string]struct {
		meanwhile func(*testing.T, *Registry)
		want      time.Duration
	}{
		"nothing":                             {func(*testing.T, *Registry) {}, 6 * time.Second},
		"it commits from outside the group":   {unknown("g", ""), 6 * time.Second},
		"members of another topic's group go": {unknown("other", "id"), 6 * time.Second},
		"members of its topic's group go":     {unknown("g", "id"), 12 * time.Second},
		"readers like it come and go": {func(t *testing.T, r *Registry) {
			l := r.NewLink(t.Context())
			l.BeginFetch(alikeCaller, nil)
			l.OnProbation("t", []string{"g"}, 0, 5)
			l.Close()
		}, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := NewRegistry(nil)
				l := r.NewLink(t.Context())
				wantProbation(t, c.want, func() bool {
					defer c.meanwhile(t, r)
					return waits(l, 5)
				})
			})
		})
	}
}

func TestConsumerThatHearsLateStillGetsItsTimeToJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRegistry(nil)
		l := r.NewLink(t.Context())
		for range 11 {
			waits(l, 5)
		}
		_, _ = r.Find(alikeCaller, "g", "from before")
		wantProbation(t, 6*time.Second, func() bool { return waits(l, 5) })
	})
}

func TestProbationEndsForAReaderThatDialsForEachFetchAndTrailsABusyGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, offset := NewRegistry(nil), uint64(0)
		wantProbation(t, 12*time.Second, func() bool {
			l := r.NewLink(t.Context())
			defer l.Close()
			on := waits(l, offset)
			l.ServeOutside("t", 0, offset, offset+1)
			offset++
			_, _ = r.Find(alikeCaller, "g", "id")
			return on
		})
	})
}

func TestProbationEndsForAReaderThatStartsOverEveryFewSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRegistry(nil)
		l, fetches := r.NewLink(t.Context()), 0
		wantProbation(t, 6*time.Second, func() bool {
			if fetches++; fetches%8 == 0 {
				l.Close()
				l = r.NewLink(t.Context())
				l.BeginFetch(alikeCaller, nil)
				l.OnProbation("t", []string{"g"}, 0, 0)
				l.ServeOutside("t", 0, 0, 5)
			}
			return waits(l, 5)
		})
	})
}
