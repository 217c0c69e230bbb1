package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// Only the link to consumers is full, so new events are executed as soon as ever.
func TestOldEventsLeaveAnOwnerOnTimeItsPartOfTheLinkToConsumers(t *testing.T) {
	known.Bug(t)
	const link, readers, size, perSecond = 20 << 20, 32, 50_000, 40
	r := newRig(t, Config{Delay: func() time.Duration { return 20 * ms }})
	r.machine.Link, r.fullReads = &simhost.Link{BytesPerSecond: link}, true
	for range 20 {
		r.append(500_000, 1)
		r.RunFor(50 * ms)
	}
	owner := r.worker()
	owner.subscribe(plenty, 0)
	for range readers {
		r.reader(2).subscribe(plenty, 1)
	}
	for range 8 * perSecond {
		r.append(size, 0)
		r.RunFor(time.Second / perSecond)
	}
	if behind := uint64(len(r.truth[payments(0)])) - owner.lastPart().GetEnd(); behind > perSecond {
		t.Errorf("it is %d events behind, of %d a second", behind, perSecond)
	}
}
