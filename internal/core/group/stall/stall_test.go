package stall

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// heldUp plays seven members' workers with four lanes each, which have had them for a minute. The first lane stands for a
// time, as if one source held it up. Its worker then gains on its others, while the lane gets so many of the eight events
// that come at each review. It returns the first finding that would move the lane, and how long after the holdup that came.
func heldUp(stands time.Duration, gets uint64, afterOutage, seventhRules bool) (Finding, time.Duration) {
	const period, came = int64(time.Second / 2), 8
	r := Review{Now: int64(time.Minute), Passed: period, Period: period, StallAge: int64(5 * time.Second), Notice: int64(3500 * time.Millisecond), Faulty: 2, AfterOutage: afterOutage}
	r.SeventhRules = seventhRules
	var lanes []Lane
	for member := range 7 {
		r.Members = append(r.Members, Member{Workers: 1})
		for range 4 {
			lanes = append(lanes, Lane{Worker: uint64(1 + member), Member: member, Arrived: came, Load: came * SumScale * SumDecay, Progress: came * SumScale * SumDecay})
		}
	}
	first, over := &lanes[0], r.Now+int64(stands)
	first.Clock = &wire.StallClock{AdvancedAt: r.Now, BacklogUntil: int64(time.Hour)}
	for r.Now < over+int64(time.Minute) {
		if r.Now += period; r.Now > over {
			first.Committed, lanes[1].Progress = gets, 4*lanes[1].Load
		}
		first.Backlog += came - first.Committed
		first.Age, first.Progress = int64(first.Backlog)*period/came, Decay(first.Progress)+SumScale*first.Committed
		if found := r.Judge(lanes)[0].Finding; found >= Queued {
			return found, time.Duration(r.Now - over)
		}
	}
	return OnTime, time.Minute
}

func TestALaneIsAskedBackForLoadOnlyAfterALongWaitBehindItsWorkersOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		gets                      uint64
		afterOutage, seventhRules bool
		want                      Finding
	}{
		"it stands":                                         {0, false, false, Queued},
		"it drips":                                          {1, false, false, Queued},
		"it drips, after an outage":                         {1, true, false, Queued},
		"it stands, under the seventh rules":                {0, false, true, Queued},
		"it drips, under the seventh rules":                 {1, false, true, Queued},
		"it drips, after an outage under the seventh rules": {1, true, true, OnTime},
	} {
		// Whatever the holdup has put on the lane's clock, the owner is asked before it is blamed.
		if found, after := heldUp(3*time.Second, c.gets, c.afterOutage, c.seventhRules); found != c.want || after < 10*time.Second {
			t.Errorf("%s: the finding is %d after %v, and not %d after at least 10 s", name, found, after, c.want)
		}
	}
}
