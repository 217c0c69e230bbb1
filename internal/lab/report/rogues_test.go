package report

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/record"
)

// An outage lasts from 6 to 9 s, and so excuses late lanes until 17 s.
func TestASlowRecoveryFailsTheRunAndIsNotBlamedOnRogues(t *testing.T) {
	for name, c := range map[string]struct {
		lateBefore, harmed int
		rogues, recovery   bool
	}{
		"late ever since":          {26, 0, false, true},
		"and rogues hold as many":  {26, 26, true, true},
		"on time, then late again": {0, 0, true, false},
	} {
		r := judgedAfter(t, 100, func(l *record.Load) {
			l.Groups["g"].RogueGrants = []uint64{1}
			l.Lags = []record.Lag{
				{At: 16 * time.Second, Group: "g", LateLanes: c.lateBefore},
				{At: 20 * time.Second, Group: "g", LateLanes: 26, HarmedLanes: c.harmed},
			}
			l.Sent.DueBySecond = append(l.Sent.DueBySecond, make([]uint64, 39)...)
			for at := time.Duration(0); at < 40*time.Second; at += ms {
				l.Sent.AckedByMilli = append(l.Sent.AckedByMilli, at < 6*time.Second || at >= 9*time.Second)
			}
		}, `faults=[{at="6s", for="3s", do="freeze", targets=["broker-0", "broker-2", "broker-3"]}]`, "duration=40s", `groups.0.rogues=[{member=1, workers=1, habit="idle"}]`)
		problems := strings.Join(r.Problems, "; ")
		if strings.Contains(problems, "not contained") != c.rogues || strings.Contains(problems, "were still so at 20s") != c.recovery {
			t.Errorf("%s: %s", name, problems)
		}
	}
}
