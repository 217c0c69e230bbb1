package credit

import (
	"math"
	"testing"
	"time"
)

func TestGuestsCountForNoMoreInALongCountThanInAShortOne(t *testing.T) {
	const budget, own = 40_000, 3000
	guests := func(over time.Duration) float64 { return budget / (2 * SpareParts) * over.Seconds() }
	for _, over := range []time.Duration{CountEvery, time.Second, 2 * SlowestPace} {
		if got, want := BusyOver(budget, own+guests(over), over), own+guests(CountEvery); math.Abs(got-want) > 1 {
			t.Errorf("over %v, %.0f producers are busy, want %.0f", over, got, want)
		}
	}
}
