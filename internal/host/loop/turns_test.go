package loop_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

func TestWhoeverDrivesFunctionsRunOneAtATimeAndInOrder(t *testing.T) {
	const posters, each = 6, 3000
	l := loop.New()
	var all sync.WaitGroup
	var inside atomic.Bool
	var next [posters]int
	all.Add(3 * posters * each)
	for poster := range posters {
		go func() {
			guest := loop.NewGuest(l)
			defer guest.Drive()
			for i := range each {
				post := guest.Post
				if i%(poster+2) == 0 {
					post = l.Post
				}
				post(func() {
					if inside.Swap(true) || next[poster] != i {
						t.Errorf("function %d of poster %d ran beside another, or out of turn", i, poster)
					}
					next[poster]++
					loop.Chore(l, all.Done)
					l.Go(func() {}, all.Done)
					inside.Store(false)
					all.Done()
				})
				if i%3 == 0 {
					guest.Drive()
				}
			}
		}()
	}
	all.Wait()
	l.Stop()
	l.Wait()
}

func TestALoopThatIsNeverIdleLetsItsGuestGoAndHasItsChoresDone(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		l := loop.New()
		var again func()
		again = func() { l.Post(again) }
		guest := loop.NewGuest(l)
		guest.Post(again)
		guest.Drive()
		done := make(chan struct{})
		loop.Chore(l, func() { close(done) })
		<-done
		l.Stop()
		l.Wait()
	})
}

func TestWaitCoversAGuestsTurnAndChoresOutliveTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := loop.New()
		var ended bool
		var chores atomic.Int32
		guest := loop.NewGuest(l)
		guest.Post(func() {
			loop.Chore(l, func() { chores.Add(1) })
			time.Sleep(time.Second)
			loop.Chore(l, func() { chores.Add(1) })
			ended = true
		})
		guest.Post(func() { t.Error("a function ran after Stop") })
		go guest.Drive()
		synctest.Wait()
		l.Stop()
		if l.Wait(); !ended {
			t.Error("Wait returned during a turn")
		}
		if synctest.Wait(); chores.Load() != 2 {
			t.Errorf("%d chores of 2 were done", chores.Load())
		}
	})
}

func TestAForkRunsNothingUntilTheFunctionThatMadeItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := loop.New()
		var built, ran bool
		l.Post(func() {
			guest := loop.NewGuest(l.Fork())
			guest.Post(func() { ran = built })
			go guest.Drive()
			time.Sleep(time.Second)
			built = true
		})
		time.Sleep(time.Minute)
		l.Stop()
		if l.Wait(); !ran {
			t.Error("the fork's function ran early, or never")
		}
	})
}

func TestALazyPostKeepsItsPlaceAndRunsEvenIfNothingFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ran := loop.New(), make(chan int, 2)
		defer l.Stop()
		for range 3 {
			began := time.Now()
			loop.PostLazily(l, func() { ran <- 1 })
			l.Post(func() { ran <- 2 })
			if <-ran != 1 || <-ran != 2 || time.Since(began) > 0 {
				t.Fatal("it lost its place, or held up the next")
			}
			synctest.Wait()
			loop.PostLazily(l, func() { ran <- 3 })
			<-ran
		}
	})
}
