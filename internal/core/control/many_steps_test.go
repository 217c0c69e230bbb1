package control_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// The clocks are put back once, and later go an hour fast and are put right, time after time.
// A look-up of a date from before all that must still cover every block since.
func TestALookUpByTimeSkipsNothingAfterManyStepsOfTheClocks(t *testing.T) {
	known.Bug(t)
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
