package control_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
)

// The clocks are put back once, and later go an hour fast and are put right, time after time.
// A look-up of a date from before all that must still cover every block since.
func TestALookUpByTimeSkipsNothingAfterManyStepsOfTheClocks(t *testing.T) {
	const back = -3 * time.Second
	c := newChain()
	moment := run(c, 5*time.Second).Time
	var blocks []*control.Decided
	stepTo := func(skew time.Duration) {
		c.Skew = int64(skew)
		for range 10 {
			blocks = append(blocks, run(c, 100*time.Millisecond))
		}
	}
	stepTo(0)
	for step := 1; step <= 40; step++ {
		stepTo(back + time.Duration(1-step%2)*time.Hour)
		since := blocks[len(blocks)-1].Steps.Since(moment)
		for _, b := range blocks {
			if !since(b.Height, b.Time) {
				t.Fatalf("after %d steps, a look-up leaves out block %d, which came after its moment", step, b.Height)
			}
		}
	}
}

// Every date that a block was given must find that block and all after it, however the clocks stepped.
func TestALookUpOfAnyBlocksDateCoversItAfterAnySteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newChain()
		var blocks []*control.Decided
		for _, skew := range rapid.SliceOfN(rapid.Int64Range(-7200, 7200), 70, 90).Draw(t, "seconds") {
			c.Skew = skew * int64(time.Second)
			blocks = append(blocks, run(c, 100*time.Millisecond), run(c, 100*time.Millisecond))
		}
		for i, dated := range blocks {
			since := blocks[len(blocks)-1].Steps.Since(dated.Time)
			for _, b := range blocks[i:] {
				if !since(b.Height, b.Time) {
					t.Fatalf("a look-up of the date of block %d leaves out block %d", dated.Height, b.Height)
				}
			}
		}
	})
}

// Any leader can cause an outage, and so a step forward.
func TestStepsForwardAreBounded(t *testing.T) {
	c := newChain()
	var last *control.Decided
	for range 100 {
		c.Skew += int64(time.Minute)
		last = run(c, 100*time.Millisecond)
	}
	if len(last.Steps) != 32 {
		t.Errorf("%d steps are remembered", len(last.Steps))
	}
}
