package order

import (
	"testing"
	"time"
)

func TestSchedule(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		lead, queueing time.Duration
		want           schedule
	}{
		"one site":         {2 * ms, 0, schedule{5 * ms, 5 * ms, 8 * ms}},
		"busy links":       {4 * ms, 2 * ms, schedule{3 * ms, 5 * ms, 8 * ms}},
		"distant sites":    {60 * ms, ms, schedule{0, 5 * ms, 8 * ms}},
		"a shared machine": {9 * ms, 6 * ms, schedule{14 * ms, 5 * ms, 24 * ms}},
		"a starved one":    {time.Second, time.Second, schedule{0, 5 * ms, 40 * ms}},
	} {
		if got := scheduleFor(c.lead, c.queueing); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
