package audit

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog"
)

// Workers 1 and 2 go in turn, and each had lane 0. It then goes to worker 3, which hands lane 1 to worker 4.
func TestOnlyALaneThatTwoOwnersLeftLateExplainsOneMoreMove(t *testing.T) {
	for name, c := range map[string]struct {
		lag    time.Duration
		epoch  uint64 // of lane 1 at the end
		broken bool
	}{
		"one more move":  {8 * time.Second, 2, false},
		"two more":       {8 * time.Second, 3, true},
		"a lane on time": {0, 2, true},
	} {
		var described []Entry
		for version, lanes := range [][]tallylog.GroupLane{
			{{Owner: 1, Epoch: 1, Lag: c.lag}, {Lane: 1, Owner: 3, Epoch: 1}},
			{{Owner: 2, Epoch: 2, Lag: c.lag}, {Lane: 1, Owner: 3, Epoch: 1}},
			{{Owner: 3, Epoch: 3}, {Lane: 1, Owner: 4, Epoch: c.epoch}},
		} {
			workers := []tallylog.GroupWorker{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}[version:]
			for range 2 {
				at := int64(len(described))
				described = append(described, Entry{Began: at, At: at, Group: &tallylog.GroupInfo{Version: uint64(version), Workers: workers, Lanes: lanes}})
			}
		}
		j := &judge{verdict: &Verdict{}, of: map[Kind][]Entry{Described: described}}
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: %+v", name, j.verdict.Violations)
		}
	}
}
