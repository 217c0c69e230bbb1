package fair_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/fair"
)

// New events take a third longer while more is moved than is spare, which is too little for them to count as late.
func TestAPaceSettlesAtWhatIsSpare(t *testing.T) {
	for _, spare := range []float64{50e6, 2e9} {
		now, rate, moved := time.Unix(1e9, 0), 0.0, 0.0
		p := fair.Pace{Least: 10e6, Delay: func() time.Duration {
			if rate > spare {
				return 40 * time.Millisecond
			}
			return 30 * time.Millisecond
		}}
		for step := range 2000 {
			now = now.Add(10 * time.Millisecond)
			if rate = p.Rate(now, int(rate/100)); step >= 1000 {
				moved += rate / 1000
			}
		}
		if moved < 0.8*spare || moved > 1.05*spare {
			t.Errorf("with %.0f bytes a second to spare, %.0f were moved", spare, moved)
		}
	}
}
