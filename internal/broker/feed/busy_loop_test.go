package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// secondsOwed counts, of twenty seconds, those in which a feed tells of debts while its loop can send
// only so many times what is appended. The owner has room for every event.
func secondsOwed(t *testing.T, speed float64) int {
	const kibPerSecond, blocksPerSecond = 2000, 50
	var r *rig
	told := map[time.Duration]bool{}
	r = newRig(t, Config{Owes: func(*wire.Debts) { told[r.Elapsed()/time.Second] = true }})
	r.worker().subscribe(plenty, 0)
	r.machine.Cores = &simhost.Cores{Count: 1, Costs: simhost.Costs{SentKiB: time.Second / time.Duration(speed*kibPerSecond)}}
	for range 20 * blocksPerSecond {
		r.append(kibPerSecond<<10/blocksPerSecond, 0)
		r.RunFor(time.Second / blocksPerSecond)
	}
	return len(told)
}

func TestAFeedOwesWhatItsOwnProcessorIsTooSlowToSend(t *testing.T) {
	if slow, quick := secondsOwed(t, 0.5), secondsOwed(t, 1.25); slow < 10 || quick > 0 {
		t.Errorf("a slow feed told of debts in %d seconds, and a quick one in %d", slow, quick)
	}
}

// See journal/bugs/groups/busy-feed-tells-no-debts.md.
func TestAFeedWhoseTurnsTakeSecondsStillTellsOfItsDebts(t *testing.T) {
	known.Bug(t)
	if told := secondsOwed(t, 0.1); told < 10 {
		t.Errorf("it told of debts in %d seconds", told)
	}
}
