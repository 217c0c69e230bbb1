package fetch

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
)

// One member starts readers of 4,096 lanes until the brokers take no more. Two brokers then
// die, so that the rest must carry more of its lanes than they would take from a newcomer.
func TestReadersThatHaveStartedOutliveTheLimitOnOpenLanes(t *testing.T) {
	t.Parallel()
	const lanes = 4096
	r := newRig(t, setup{lanes: lanes})
	var started []*consumer
	for {
		c := r.consume(0, lanesUpTo(lanes)...)
		if r.world.RunFor(time.Second); errors.Is(c.failures[0], client.ErrLimit) {
			c.Close()
			break
		}
		if started = append(started, c); len(started) > 30 {
			t.Fatal("no reader is refused")
		}
	}
	r.brokers[0].process.Kill()
	r.brokers[1].process.Kill()
	r.brokers[0].cutOff, r.brokers[1].cutOff = true, true
	r.world.RunFor(2 * time.Second)
	r.append(1, 100, 0, lanes-1)
	for _, c := range started {
		c.mustCatchUp(2 * time.Second)
	}
	if i := slices.IndexFunc(started, func(c *consumer) bool { return len(c.failures) > 0 }); i >= 0 || len(started) < 14 {
		t.Errorf("of %d readers, number %d failed", len(started), i)
	}
}
