package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestSilentLinksBetweenSiblingsStopDeliveriesForAboutASecond(t *testing.T) {
	t.Parallel()
	cutSiblings(t, 1500*time.Millisecond)
}

func TestSilentLinksBetweenSiblingsStopDeliveriesForUnderASecond(t *testing.T) {
	known.Bug(t)
	cutSiblings(t, time.Second)
}

// With two members dead and the other five in trouble, no choice of sources helps.
func cutSiblings(t *testing.T, longest time.Duration) {
	const rate, members = 200, 5
	for name, test := range map[string]struct {
		seed               uint64
		stores, eventBytes int
		cuts               [][2]int
	}{
		"under load":                     {1, 2, 128 << 10, [][2]int{{0, 1}, {1, 0}}},
		"one link of three":              {1, 3, 100, [][2]int{{0, 1}, {1, 0}}},
		"a worker loses all its sources": {6, 3, 100, [][2]int{{0, 1}, {1, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := site{
				characters: slices.Repeat([]character{sound}, 7), stores: test.stores, relays: 1, lanes: 16, producers: 7, workers: 7,
				eventBytes: test.eventBytes, roundTrip: 200 * time.Microsecond, betweenMembers: 10 * time.Millisecond, lateAfter: time.Second,
			}
			result := playLoad(test.seed, s, func(l *load) {
				for _, b := range l.brokers[members:] {
					for _, s := range b.servers() {
						s.kill()
						s.keepDown(6 * time.Second)
					}
				}
				l.phase(rate, 2*time.Second)
				for _, b := range l.brokers[:members] {
					for _, cut := range test.cuts {
						l.Cut(b.stores[cut[0]].Machine, b.stores[cut[1]].Machine)
					}
				}
				l.phase(rate, time.Second)
				l.phase(rate/10, 2*time.Second)
				worst := slices.MaxFunc(l.groups[0].handled, func(a, b handling) int { return cmp.Compare(a.delay, b.delay) })
				if worst.delay > longest || l.behind() > rate/10 || l.lanesLost > 0 {
					t.Errorf("an event took %v, %d are not handled, and %d lanes were lost", worst.delay, l.behind(), l.lanesLost)
				}
				l.Heal()
			})
			for _, v := range result.Violations {
				t.Error(v)
			}
		})
	}
}
