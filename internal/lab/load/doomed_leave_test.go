package load

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// The scenario has no quorum from 10 s to 25 s.
func TestOnlyALeaveThatNeverHadAQuorumEndsLanesWithoutLosingThem(t *testing.T) {
	s, err := scenario.Read("../../../scenarios/faults/crowd-without-quorum.toml")
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		ending        check.Ending
		leavesAt, now time.Duration
		cause         tallylog.Cause
		want          uint64
	}{
		"its time ran out":          {check.Left, 12, 22, tallylog.CauseEnded, 0},
		"before its time ran out":   {check.Left, 15, 15, tallylog.CauseEnded, 1},
		"the brokers took the lane": {check.Left, 12, 22, tallylog.CauseSilence, 1},
		"the quorum was back":       {check.Left, 16, 26, tallylog.CauseEnded, 1},
		"it was to stay":            {check.Staying, 12, 22, tallylog.CauseEnded, 1},
	} {
		p := &process{Config: Config{Scenario: s, Clock: clock.New(time.Now().Add(-c.now * time.Second))}, record: &record.Load{Losses: map[record.Loss]uint64{}}}
		w := p.newWorker(scenario.Worker{Stay: check.Stay{To: c.leavesAt * time.Second, Ending: c.ending}, Group: &s.Groups[0]})
		tenure := &check.Tenure{}
		w.holds[0] = &hold{tenure: tenure}
		if w.lost(tallylog.Loss{Cause: c.cause}); p.record.LanesLost != c.want {
			t.Errorf("%s: %d lanes count as lost", name, p.record.LanesLost)
		}
		if left := tenure.GaveUpAt == c.now*time.Second; left != (c.want == 0) {
			t.Errorf("%s: the checker is told that it gave up at %v", name, tenure.GaveUpAt)
		}
	}
}
