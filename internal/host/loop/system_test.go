package loop_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

func TestAStoppedTimerDoesNotRunEvenIfItWasDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := loop.New()
		var ran []string
		l.Post(func() {
			late := l.After(time.Millisecond, func() { ran = append(ran, "stopped") })
			l.After(2*time.Millisecond, func() { ran = append(ran, "kept") })
			time.Sleep(time.Second)
			late.Stop()
			l.Go(func() {}, func() { ran = append(ran, "done") })
		})
		time.Sleep(time.Minute)
		l.Stop()
		l.Wait()
		if want := []string{"kept", "done"}; !slices.Equal(ran, want) {
			t.Errorf("ran %v, want %v", ran, want)
		}
	})
}

func TestStopEndsForksAndTheirTickers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := loop.New()
		fork, ticks := l.Fork(), 0
		fork.Post(func() { loop.Every(fork, time.Second, func() { ticks++ }) })
		time.Sleep(3500 * time.Millisecond)
		l.Stop()
		l.Wait()
		time.Sleep(time.Minute)
		if ticks != 3 {
			t.Errorf("%d ticks, want 3", ticks)
		}
	})
}

func TestTickersOfALoopAndItsForksComeToTickTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := loop.New(), time.Now()
		time.Sleep(330 * time.Millisecond)
		fork, last := l.Fork(), time.Now()
		fork.Post(func() {
			loop.Every(fork, time.Second, func() {
				if gap := time.Since(last); (gap - time.Second).Abs() > time.Second/8 {
					t.Errorf("ticks were %v apart", gap)
				}
				last = time.Now()
			})
		})
		time.Sleep(10 * time.Second)
		l.Stop()
		if l.Wait(); last.Sub(began)%time.Second != 0 {
			t.Errorf("the last tick was at %v", last.Sub(began))
		}
	})
}

func TestTickersThatShareAnInstantStopOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := loop.New()
		var ticks [3]int
		var tickers [3]loop.Timer
		l.Post(func() {
			for i := range tickers {
				tickers[i] = loop.Every(l, time.Second, func() {
					if ticks[i]++; i == 0 && ticks[i] == 3 {
						tickers[0].Stop()
					} else if i == 2 && ticks[i] == 5 {
						l.After(time.Second/2, tickers[1].Stop)
					}
				})
			}
		})
		time.Sleep(7500 * time.Millisecond)
		l.Stop()
		if l.Wait(); ticks != [3]int{3, 5, 7} {
			t.Errorf("they ticked %v times", ticks)
		}
	})
}

// A time from time.Now steps with the calendar in all but Sub and comparisons.
func TestNowReadsOnlyTheMonotonicClock(t *testing.T) {
	l := loop.New()
	defer l.Stop()
	first := l.Now()
	for range 1000 {
		now := l.Now()
		if moved, measured := time.Duration(now.UnixNano()-first.UnixNano()), now.Sub(first); moved != measured {
			t.Fatalf("in %v, its date moved by %v", measured, moved)
		}
	}
}
