//go:build !race

package state_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// Under the race detector, Go's own SHA-256 allocates whenever its state is read.
func TestAllocationsDoNotGrowWithEvents(t *testing.T) {
	allocations := func(eventsPerBatch int) float64 {
		l := newLoad(identitytest.Lanes, 4, eventsPerBatch)
		return testing.AllocsPerRun(20, func() { l.step() })
	}
	if few, many := allocations(10), allocations(1000); many > few+50 {
		t.Errorf("a block of 40 events takes %v allocations, and one of 4000 takes %v", few, many)
	}
}
