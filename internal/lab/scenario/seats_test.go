package scenario_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func TestWithAFewSpareProcessesNoTwoWorkersShareOne(t *testing.T) {
	s, err := scenario.Read("../../../scenarios/clearing.toml")
	if err != nil {
		t.Fatal(err)
	}
	workers := s.Workers()
	last := map[int]scenario.Worker{}
	for i, seat := range scenario.Seats(workers, 302) {
		if before, used := last[seat]; used && (before.Ending == check.Staying || before.To > workers[i].From) {
			t.Errorf("%s joins process %d, which %s still uses", workers[i].Worker, seat, before.Worker)
		}
		last[seat] = workers[i]
	}
}
