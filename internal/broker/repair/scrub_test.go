package repair

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// filling is a folder that is written at a steady rate, and keeps so many seconds of that.
type filling struct {
	world                 *simhost.World
	rate, kept, done, all int64
}

func (f *filling) Usage() datadir.Usage {
	return datadir.Usage{Bundles: f.rate * f.kept, Written: f.rate * f.world.Elapsed().Milliseconds() / 1000}
}

func (f *filling) Scrub(budget int64) (passed bool, err error) {
	if f.done, f.all = f.done+budget, f.all+budget; f.done >= f.rate*f.kept {
		f.done = 0
	}
	return f.done == 0, nil
}

func TestTheScrubKeepsUpWithWritesAndGivesWayToLateEvents(t *testing.T) {
	for _, rate := range []int64{5 << 20, 70 << 20, 400 << 20} {
		const kept = 600
		f, delayed := &filling{world: simhost.New(1), rate: rate, kept: kept}, true
		KeepScrubbing(f.world.Machine("store:1").Start(nil, nil).Loop, f, func() bool { return delayed }, nil, func(err error) { t.Fatal(err) })
		f.world.RunFor(100 * time.Second)
		if steps := f.all / minScrubStep; steps < 990 || steps > 1000 {
			t.Errorf("at %d bytes a second, it checked %d beside late events", rate, f.all)
		}
		delayed = false
		if f.world.RunFor((kept - 100) * time.Second); f.all < rate*kept {
			t.Errorf("it checked %d bytes while %d were written", f.all, rate*kept)
		}
	}
}

func TestTheScrubLeavesTheDiskToASweepButNotForEver(t *testing.T) {
	f := &filling{world: simhost.New(1), rate: 70 << 20, kept: 600}
	KeepScrubbing(f.world.Machine("store:1").Start(nil, nil).Loop, f, func() bool { return false }, func() bool { return true }, func(err error) { t.Fatal(err) })
	if f.world.RunFor(maxPause - time.Second); f.all > 0 {
		t.Errorf("it checked %d bytes during a sweep", f.all)
	}
	if f.world.RunFor(time.Duration(f.kept)*time.Second - maxPause); f.all < f.rate*f.kept {
		t.Errorf("beside an endless one, it checked %d bytes while %d were written", f.all, f.rate*f.kept)
	}
}
