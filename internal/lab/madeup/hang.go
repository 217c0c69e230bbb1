package madeup

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// A test cannot be stopped alone, so one that hangs ends its process. It prints only its own goroutines,
// since a log that is cut short would otherwise keep nothing but other tests'.

const (
	// lifetime is the made-up time that a test may take.
	lifetime = time.Hour
	// A test has frozen if its clock and goroutines are the same at two looks, and none of those can run.
	// A busy machine cannot cause that. It could cause what is taken for a spin, so that takes far more looks.
	looksToFreeze, looksToSpin = 2, 60
)

// lookEvery is in the machine's time.
var lookEvery = 15 * time.Second

// watch looks at one test from outside its bubble.
type watch struct {
	name    string
	bubble  atomic.Pointer[string] // as stacks name it
	seconds atomic.Int64           // of made-up time
	done    chan struct{}
}

var (
	bubbleName = regexp.MustCompile(`synctest bubble \d+\b`)
	// passing is what differs between like goroutines, or between two looks at one.
	passing = regexp.MustCompile(`(?m)^goroutine \d+ |, \d+ minutes|, synctest bubble \d+|\([^()]*\)$| \+0x\w+$| in goroutine \d+$`)
	// blocked matches a goroutine that waits for another, or for the clock.
	blocked = regexp.MustCompile(`^\[(chan |select|sleep|sync|coroutine)`)
)

func newWatch(name string) *watch {
	w := &watch{name: name, done: make(chan struct{})}
	go w.look()
	return w
}

// tick runs in the bubble.
func (w *watch) tick(over <-chan struct{}) {
	header := make([]byte, 256)
	w.bubble.Store(new(string(bubbleName.Find(header[:runtime.Stack(header, false)]))))
	for time.Duration(w.seconds.Add(1))*time.Second <= lifetime {
		select {
		case <-time.After(time.Second):
		case <-over:
			return
		}
	}
	w.fail(fmt.Sprintf("it has not ended in %v of made-up time", lifetime))
}

func (w *watch) look() {
	var seconds int64
	var last map[string]int
	for still := 0; ; {
		select {
		case <-time.After(lookEvery):
		case <-w.done:
			return
		}
		if now := w.seconds.Load(); now == 0 || now != seconds {
			seconds, still, last = now, 0, nil
			continue
		}
		stacks := w.stacks()
		canRun := slices.ContainsFunc(slices.Collect(maps.Keys(stacks)), func(stack string) bool { return !blocked.MatchString(stack) })
		switch still++; {
		case still >= looksToFreeze && !canRun && len(stacks) > 0 && maps.Equal(stacks, last):
			w.fail("its clock has stopped, since a goroutine waits for something outside made-up time, such as a mutex")
		case still >= looksToSpin:
			w.fail("its clock has stopped, since a goroutine spins or waits for the machine")
		}
		last = stacks
	}
}

// stacks counts the test's goroutines that have each.
func (w *watch) stacks() map[string]int {
	all := make([]byte, 1<<20)
	for ; ; all = make([]byte, 4*len(all)) {
		if n := runtime.Stack(all, true); n < len(all) {
			all = all[:n]
			break
		}
	}
	own := map[string]int{}
	for stack := range strings.SplitSeq(string(all), "\n\n") {
		if header, _, _ := strings.Cut(stack, "\n"); bubbleName.FindString(header) == *w.bubble.Load() {
			own[passing.ReplaceAllString(stack, "")]++
		}
	}
	return own
}

// fail prints the likeliest culprits both first and last: the test's own goroutine, and those that stop the clock.
func (w *watch) fail(why string) {
	culprits, others := fmt.Sprintf("--- FAIL: %s (hung): %s\n\n", w.name, why), ""
	stacks := w.stacks()
	for _, stack := range slices.Sorted(maps.Keys(stacks)) {
		text := fmt.Sprintf("%d × %s\n\n", stacks[stack], stack)
		if strings.Contains(stack, "testing.tRunner") || !strings.Contains(stack, "(durable)") {
			culprits += text
		} else {
			others += text
		}
	}
	fmt.Fprint(os.Stderr, culprits, others, culprits)
	os.Exit(2)
}
