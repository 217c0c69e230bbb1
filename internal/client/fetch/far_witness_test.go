package fetch

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// The consumer's link has no limit. Two sources drip, and the third is honest and keeps up with ease,
// though each large event takes it a moment. That makes f+1 whose frames are slow to arrive.
func TestSourcesThatDripGainLittleFromAnHonestOneThatTakesAMoment(t *testing.T) {
	for _, test := range []struct {
		lanes        uint32
		drip, honest int // KiB a second
	}{{1, 100, 6000}, {1, 500, 6000}, {128, 500, 6000}, {1, 100, 3000}, {1, 800, 3000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			outlastDripping(t, test.lanes, test.drip, test.honest)
		})
	}
}

// The honest sources need 0.6 s for each event.
func TestSourcesThatDripGainLittleFromAnHonestOneThatIsMostlyBusy(t *testing.T) {
	outlastDripping(t, 1, 100, 1500)
}

func TestSourcesThatDripGainLittleWhereHonestLinksAreNearlyFull(t *testing.T) {
	outlastDripping(t, 1, 700, 1100)
}

func TestSourcesThatDripJustUnderTheLoadGainLittleWhereHonestLinksAreNearlyFull(t *testing.T) {
	known.Bug(t)
	outlastDripping(t, 1, 800, 1100)
}

// outlastDripping has two liars and the honest sources each send so many KiB a second.
func outlastDripping(t *testing.T, lanes uint32, drip, honest int) {
	r := newRig(t, setup{lanes: lanes})
	c := r.consume(1, lanesUpTo(lanes)...)
	r.flow(time.Second, 0)
	dripping := c.sourceIDs()[:2]
	for id := range wire.Seat(7) {
		r.brokers[id].process.Machine.Link = &simhost.Link{BytesPerSecond: honest << 10}
	}
	for _, id := range dripping {
		r.brokers[id].process.Machine.Link = &simhost.Link{BytesPerSecond: drip << 10}
	}
	for range 60 {
		r.append(1, 900<<10, 0)
		r.idle(time.Second)
	}
	c.mustCatchUp(time.Second)
	c.mustHaveWaitedAtMost(time.Second)
}
