package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAFinishedLaneHasNoAgeInTheFigures(t *testing.T) {
	f := newFixture(t, 1)
	f.block()
	// This is how a new group dates a backlog that goes on past its end.
	l := f.groups.groups[0].Lanes[0]
	l.Until, l.Marks = new(l.Committed), []*wire.GroupLaneMark{{End: l.Committed + 9, Elapsed: f.env.Elapsed, Date: f.env.Time}}
	f.env.Time += int64(time.Minute)
	if figures := f.groups.Figures(f.env, f.ends.Start)[0]; figures.Oldest != 0 {
		t.Errorf("the figures are %+v", figures)
	}
}
