package loop_test

import (
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

// On Linux, the machine's time and made-up time have different bells.
func TestEveryTimerThatIsNotStoppedRunsOnceAndNeverEarly(t *testing.T) {
	play := func(t *testing.T) {
		t.Helper()
		l, random := loop.New(), rand.New(rand.NewPCG(1, 1))
		var all sync.WaitGroup
		var set func(left int)
		set = func(left int) {
			wait := time.Duration(random.Int64N(int64(time.Millisecond))) * time.Duration(random.IntN(3))
			if random.IntN(200) == 0 {
				wait += 100 * time.Millisecond
			}
			l.After(wait/2, func() { t.Error("a stopped timer ran") }).Stop()
			due := l.Now().Add(wait)
			l.After(wait, func() {
				if early := due.Sub(l.Now()); early > 0 {
					t.Errorf("a timer ran %v early", early)
				}
				switch {
				case left == 0:
					all.Done()
				case left%2 == 0:
					set(left - 1)
				default:
					l.Go(func() {}, func() { set(left - 1) })
				}
			})
		}
		for chains := range 4 {
			all.Add(1 + chains)
			for range 1 + chains {
				l.Post(func() { set(50) })
			}
			all.Wait()
		}
		l.Stop()
		l.Wait()
	}
	t.Run("real time", play)
	t.Run("made-up time", func(t *testing.T) { synctest.Test(t, play) })
}

func TestALoopThatHasStoppedKeepsNoDescriptor(t *testing.T) {
	open := func() int {
		files, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Skip("this system does not list descriptors")
		}
		return len(files)
	}
	before := open()
	for range 100 {
		l, ran := loop.New(), make(chan struct{})
		l.After(0, func() { close(ran) })
		<-ran
		l.Stop()
		l.After(0, func() { t.Error("a timer ran after Stop") })
		l.Wait()
	}
	if more := open() - before; more > 10 {
		t.Errorf("%d more descriptors are open", more)
	}
}
